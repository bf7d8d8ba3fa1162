# The write path

Three things were too slow: conditional writes beside the peers, bulk loads, and floods of large values.
*Before* is commit 7107831. *Idle* figures are from one 32-core virtual machine that ran nothing else.
*Busy* ones are from 12 cores of a machine whose other cores and disk were overloaded, so trust only
their ratios. No run gave a wrong answer, but the loads here stopped before reading their rows back.

## Conditional writes

`bench/compare --systems varve --workloads writes writes-pipelined --connections 256 --rows 300000
--seconds 1.2`, idle, in three rounds. The variants were temporary switches.

| Thousands a second | Durable, target 74.7 | Pipelined, target 250 |
| --- | --- | --- |
| Before | 76, 57, 54 | 245, 240, 306 |
| The changes below, with records 1 ms apart (six runs) | 77 to 87 | 347 to 467 |
| **Records 0.5 ms apart** | 95, 91, 95 | 399, 486, 461 |
| Records 0.25 ms apart | 93, 96, 97 | 446, 467, 432 |
| 1 ms, and no record sealed in the background | 85, 84, 86 | 427, 495, 410 |
| 1 ms, and verdicts answered one by one | 89, 82, 81 | 449, 348, 432 |

The target of 74.7 is twice Valkey's rate on an earlier machine, and Valkey was not run here.

### Pipelined: one thread's cache misses

The leader's protocol thread was over 90% busy. In its profile, searching ingest's index was 24%, half
to judge and half to apply. The map of writes in flight was 8%, and most of the rest was allocation and
byte-at-a-time encoding. Busy, a write cost that thread 6.7 µs before and 4.2 after, and a follower's
3.5 and 1.8.

- **A batch decodes as views.** A row used to cost every node two allocations and an atomic count.
- **Rows enter ingest sixteen at a time.** The slot, the key, its newest row and that row's jump are
  each prefetched for the whole group, and new keys descend the tree side by side.
- **The judge seldom searches ingest.** Evidence is milliseconds old, so nearly always nothing has been
  written since. A table of hash buckets holds each one's last write time, and chains the rows in
  flight as LZ77 chains its matches, so forgetting them needs no lookup.
- **The codec measures, and then fills.** Ascending keys are checked for repeats without a set.

The profile is now flat, with nothing above 6%. What leads is freeing and reading commands that another
core made. The next step would be for serving threads to encode them, and the judge to read them in place.

### Durable: making a file

At 256 connections the rate is 256 over a write's wait, and most of that is the record's create. Half
of the store threads' time was in `openat`, where ext4 without a journal steps over each inode that was
deleted in the last minute. It holds the folder's lock meanwhile, so the whole cluster could make only
about 600 objects a second.

| Step of a 48 KB create, µs | Open | Write | Sync | Rename | Sync the directory |
| --- | --- | --- | --- | --- | --- |
| Idle | 283 | 33 | 396 | 40 | 209 |
| Busy, with many recent deletes | 1,646 | 120 | 974 | 121 | 291 |

Each process now changes its temporary folder every 512 files, and the folders are placed far apart.
Busy, the store threads went from 31 µs a write to about 11, and durable writes from 32,000 a second to
about 48,000, with the changes above. The old rate's fall from round to round fits this too, since each round deletes its store.

Syncing a spare file ahead of time saved 78 µs more, for 213 µs of other disk time, and was not built.

## Bulk loads

Idle, one run each, of the main job's rows in commits of 1,000. Costs are the leader's, in µs a row.

| Load | | Rows a second | Protocol thread | Flush thread | Log, flushes and compaction in MiB |
| --- | --- | --- | --- | --- | --- |
| 8 million, 3 nodes | Before | 385,000 | 2.5 | 1.5 | 4,753, 2,192, 823 |
| | **After** | 457,000 | 1.4 | 0.7 | 1,632, 2,187, 0 |
| | No compressor threads | 415,000 | 1.5 | 1.5 | 1,634, 2,187, 0 |
| | No sealing in the background | 478,000 | 1.9 | 0.7 | 4,753, 2,186, 0 |
| 6 million, 16 nodes | Before | 161,000 | 5.9 | 1.7 | 3,564, 1,617, 189 |
| | **After** | 242,000 | 3.0 | 0.8 | 1,224, 1,615, 0 |
| | No sealing in the background | 170,000 | 5.5 | 0.8 | 3,565, 1,711, 0 |
| 8 million like them, 3 nodes, random order | Before | 361,000 | 2.7 | 1.4 | Tables: 2,006, 2,062 |
| | **After** | 392,000 | 1.8 | 0.9 | 2,003, 2,900 |
| | No compressor threads | 385,000 | 1.8 | 1.6 | 2,003, 2,060 |

- **Large records are compressed, off the protocol thread.** With 16 nodes that thread was mostly
  copying each record to 15 sockets. With three it costs 4% instead, and a follower's row goes from 1.0
  to 1.4 µs. We took that for the larger cluster.
- **Records are stored as they are pushed.** Between machines the link to the store was the limit, at
  60 MB/s. A row now costs it 500 bytes, not 1,020. That should about double such a load, which was not
  measured here.
- **Compression of tables is shared.** LZ4 was 77% of a flush. Splitting a flush by key range would have
  been simpler, but handing out blocks serves compaction too. In random order it was 40% further on when
  the load ended, and so left less debt. It applies only to fast writes, so that an ordinary checkpoint
  takes one core.
- **Tables sink.** Several connections deliver sorted keys slightly out of order, so each run's last
  table overlapped the next one's first, and both were rewritten. Now a table moves down as far as it
  overlaps nothing, and such a load ends as two runs and no debt.
- **A throttle.** Writes ran at full speed into the limit on ingest, and were refused there if the flush
  took 3 s. Spreading the room that is left over a fixed time uses it up exponentially. So it is spread
  over twice the flush's age, and halves only when that quadruples. A first version spread it over the age
  alone, and filled ingest in the test of a 10 s flush, though that test then had smaller sizes. It has
  been tried against a slow flush only in simulation.

No thread is now saturated. The one that seals is about 75% busy with three nodes, and our guess is that
four records in flight set the pace. Small writes still queue behind bulk ones.

## Large values

**Loading** reached 36 to 60% of the raw bandwidth because the loader kept only 19 MB in flight, and
each batch waits for a blob and then a record. With 77 MB it reached 69 and 79% (idle, full size). The
old nodes do about as well with the new loader.

**Overwrites** had two causes. The disk takes more than is committed: refused writes upload their values
too, and draining adds 7 to 16%. So committing 70% of the bandwidth takes about 90% of it. And a backlog
fed itself. Half of all CPU time was the kernel clearing pages, which is slow in a virtual machine that
has not touched them lately. Most were page cache for blobs, and the rest were buffers of 8 MiB and
more, which jemalloc gave back at once. Slower uploads meant longer queues, more fresh memory, and more
conflicts. At last the queue outlasted the writes' deadline, and their values were uploaded all the same.

Reusing the buffers was not enough. With only that, at full size on the idle machine, an offer of 72%
collapsed twice, to 16 and 19% committed. So large blobs now leave the page cache as they are written,
and the packer skips a value whose write is about to time out. Busy, offering 900 MiB/s for 6 s:

| Blobs dropped from the cache | Committed, MiB/s | p99, ms | Store threads' CPU, s |
| --- | --- | --- | --- |
| None | 850, 733 | 1,294, 1,507 | 37, 35 |
| From 8 MiB | 828, 941 | 713, 246 | 20, 25 |
| From 2 MiB | 966, 946 | 223, 266 | 20, 19 |

The mark is 4 MiB, so that an ordinary load's documents stay cached. `O_DIRECT` used a tenth of the CPU
or less in a script, for a third more bandwidth, but needs aligned buffers and not every file system has it.

| Busy, two runs each | Before | After |
| --- | --- | --- |
| `bandwidth --size 0.3 --length 0.25`: committed, of raw | 56%, 68% | 78%, 68% |
| Its writes' p99, ms | 1,130, 819 | 174, 279 |
| 900 MiB/s for 20 s with 2 s of history, so with draining: committed, MiB/s | 810, 816 | 844, 922 |

**The target of 70% is not shown to be met.** The raw figure itself ranged from 870 to 1,900 MiB/s on
that disk, the short runs end before draining begins, and the full size was not run again. Skipping
late values has only a unit test.

## Wrong guesses

- That handing verdicts to each serving thread in one batch would help. Answering was 7% of the profile,
  but the rate did not move, and it was taken out again.
- That the flush bounded a load. The protocol thread did.
- That `std::ranges::copy` of characters is `memcpy`. Here it compiled to a loop. The figures above are
  from before that was fixed.

Ingest still takes about 200 bytes a row beyond its value. By arithmetic, narrower index slots and
branches that grow in place would save under a tenth of a main-job row, so they were not built.
