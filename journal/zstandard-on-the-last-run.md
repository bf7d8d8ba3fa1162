# Zstandard on the last run

**Tried, and not kept.** Tables stay in LZ4. The trial is [a patch](patches/zstandard-dictionary.patch).

## The problem

The last run is three quarters of the tables, and is rewritten least. If it were half the size, owners would cache half as much, and compaction would move half as much. But nearly every read that misses memory decodes one of its blocks.

## The trial

The tails of blocks are compressed by Zstandard at level 3, with one dictionary of 32 KiB that was trained on 4 MiB of the benchmark's rows. The trial does that in every table, and takes the dictionary from a file. In these runs almost all rows are in the last run,
so that changes little. A real design would keep dictionaries in the manifest, and carry them through backups and clones.

Each pair ran side by side, three times, on four cores of a busy machine. The figures are CPU time.

| `layers_bench DIR 2000000 4096 64` | LZ4 | Zstandard |
| --- | --- | --- |
| Bytes stored for a row | 312 | **166** |
| A read that hits memory, ns | 478, 463, 498 | 467, 453, 489 |
| A read, Zipf 0.99 | **1,928, 1,788, 1,905** | 3,364, 3,407, 3,628 |
| A read, uniform | **3,438, 3,351, 3,485** | 7,551, 7,566, 7,813 |
| A scanned row | **553, 563, 625** | 1,317, 1,316, 1,317 |
| A scanned key, without its value | 262, 279, 323 | 202, 205, 200 |

| Through a node | LZ4 | Zstandard |
| --- | --- | --- |
| A follower's µs for a request | **17.8, 16.8, 18.5** | 18.5, 17.8, 19.3 |
| Loading, s | 17, 14, 15 | 19, 17, 15 |

```
varve bench harrowgate --nodes 2 --node-threads 1 --rows 1500000 --documents 0 --cache-memory 48MiB --reads 22000 --writes 1500 \
  --scan-rows 375000 --scan-length 54s --connections 125 --warm-up 5s --length 15s --checkpoint-interval 10s
```

No answer was wrong. A first round through nodes showed no difference at all. The nodes had not been passed the trial's variable, so both sides were LZ4.

## The choice

Tables shrink by 47%. A follower pays 4 to 6% more CPU for the main job's requests, and scans and reads of cold blocks take over twice as long. LZ4 can also stop at the row that is wanted, and Zstandard cannot.

The main job is short of CPU and not of disk: its tables are 13 GB. So LZ4 stays. The benchmark's rows come from a few short lists of words, which flatters a dictionary.

It would win where the tables are up to twice what a zone's disks hold together, since each miss there is a get of 30 ms. More disk cures that too, with no new format.
