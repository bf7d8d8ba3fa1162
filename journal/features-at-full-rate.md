# Clones, followed backups and feeds at the peak's writes

[Clones](clones.md), [followed backups](followed-backups.md) and [the change feed](change-feed.md) had been timed only at small sizes, on a crowded machine.
These runs are of commit b32ed074, on a virtual machine of 32 AMD EPYC cores, with three nodes on a directory and the main job's 25,000 writes a second. The reads were far below the peak's, and the data fitted in the page cache.
The feeds ran on 12 cores while the others ran in turn on 20, over the same disk. The host withheld 0.6 of a core on average.

## Clones and `PURGE`

`VARVE_CACHE_DISK=0 bench/clone_and_purge.py DIR`, with 40 million rows and 20,000 documents, loaded once. For the first and the last clone, a digest of the keys under one prefix equalled the source's.

| Instant | Seconds | Objects linked | Written |
| --- | --- | --- | --- |
| `LATEST` | 1.82 | 14,671, of 14.3 GiB | 34 MiB |
| `LATEST` | 1.67 | 18,000 | 47 MiB |
| `LATEST` | **7.42** | 20,582 | 148 MiB |
| 45 s ago | 2.35 | 14,205 | 17 MiB |

**The target of 5 s was missed in one of four.** That clone wrote the most, which fits the earlier finding that the time follows the log since the last checkpoint. It was not profiled.

`PURGE` of three prefixes of shipments took 12.8, 23.5 and 13.3 s, and of the documents 60.6 s, once each.

## `backup --follow`

`bench/follow_backup.py --seconds 40`, with a million rows, and in turn with `--far`. Each run was ended after the lag, so these backups were not restored.

| The cursor's lag, in seconds | To a directory | To a store 30 ms away |
| --- | --- | --- |
| Median | 2.4, 2.3, 2.3 | 6.0, 4.8, 4.6 |
| Most | 3.7, 3.3, 3.1 | **15.6, 15.1, 15.2** |
| Most in the run's second half | 3.1, 2.8, 2.8 | 6.3, 5.1, 5.0 |

**The target of 10 s is met, except far at the start,** since a follower begins as far behind as its first backup took. It used at most 221 MiB.

## The change feed

`bench/change_feed.py --seconds 600`, with a million rows and 65,000 reads a second. This is one run, which was ended after the first catch-up.

| | Target | Measured |
| --- | --- | --- |
| The lag of each of ten feeds in Python, p99 | 100 ms | 17.9 to 20.7 ms: met. The median was 5 to 6, and the longest 149. |
| A feed that is ten minutes behind | 250,000 changes a second | **133,000: missed.** `varve changes` read 16.3 million in 123 s, once the writes had ended. |

The node spent 6.3 µs on each change and examined 2.3 rows of tables for it, on what amounts to one thread. Reading several ranges of keys at once is the thing to try.
