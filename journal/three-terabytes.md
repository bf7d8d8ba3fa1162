# Loading the 3 TB

## The rig

The old `shape` benchmark ran compaction over imagined blobs, with no nodes and no delay. It met all its targets, and missed all that is below.
`bench/blob_server` replaces it: an S3 server that keeps objects in memory without their runs of zeros. A sparse document has a word of noise in each 32 KiB, and
its seal still covers every byte. One takes 172 bytes there. LZ4 was no option, since it compresses at most 255 times, which is 300 bytes.

`bench/narrow_link.py` now puts every node behind a link of its own, and counts each link's bytes by peers, store and clients.

## The run

40 million rows and 40 million documents went through three nodes in 1,777 s, on about five cores. They made 275,000 blobs and 13.2 GB of tables, in 21 GB of the
server's memory. The peak's writes then ran for 41 minutes on a log-normal store with a median of 30 ms. All nodes were killed twice for a new build. One
broken build left them down for 170 s. None of 92.7 million answers was wrong, the final check of all rows and 1% of the documents included.

**It gives no verdict on staying level.** Other work held the load average at 60 to 310, and the compaction thread waited for a core for 30% to 81% of the time. Writes were
refused for much of the run, and the mean was 14,400 commits a second. Tables stayed between 17 and 19.5 GB, small blobs rose from 50,000 to 160,000, and a node's memory to
2.8 GiB. [The samples](measurements/three-terabytes.csv) name the builds: A has deltas, B adds the budget and the first two changes below, and C the rest.

## Repacking rewrote every table of pointers

A table notes only the newest small blob that it points to. A pass chose the cheapest blobs of any age, so one old blob made every table due. An index from blobs to tables
would be as large as the pointers. But new pointers are still in the small tables of young runs, so a pass now keeps to the newest blobs, and to older ones only while
their tables are under an eighth of the values. At one moment of the run, the leader worked out each rule's choice:

| Rule | Blobs | Values to move | Tables due |
| --- | --- | --- | --- |
| As before: all under 8 MiB, cheapest first | 161,572 | 520 GB | 904 MB |
| Only those under 1 MiB | 15,792 | 150 MB | 837 MB |
| **And only those that young tables point to** | 15,756 | 318 MB | **90 MB** |

The first row was a surprise. A bulk load leaves blobs of a few MiB, and the old rule copied 299 GB of them during the load, only to shorten the manifest. With
[deltas](checkpoint-deltas.md) that is not worth it, so a million of them may stay.

The next pass cost 566 MB for 310 MB, since a merge had just taken young pointers into the large run. Such a pass now goes on until it moves eight times its tables,
or has no blobs left. The two after that moved 2,147 MB each, for 264 and 257 MB. A step still takes one large table at a time, which no longer matters now that a checkpoint is cheap.

A limit of 150,000 small blobs would spare a store of 100,000 documents all repacking. It was not tried: it fits one size, and a directory's listings would triple.

## One step took three minutes

[The bug](bugs/step-fetches-for-minutes.md): a step was bounded in bytes, and small values cost a request each. A step now stops moving values after 3 s of fetching. A
limit of 2,048 values in a new blob was also built, and dropped as a second rule for one purpose. With it, a scenario's scan, which holds no pin under a retention of 1 s, got
a correct `TOOOLD` in 2 of 24 seeds, and in none without.

## What breaks next

- **Merges read a far store one window at a time.** Three disk caches of 6 GiB held about a third of the tables on the leader. A 4 MiB get takes about 80 ms, which allows 50 MB/s
  before any work, and the peak needs 28 MB/s and time to drain. At a load average of 77, the thread ran for 28% of the time, waited for a core for 30% and was blocked for 42%, and wrote 25 MB/s.
  With [read-ahead](patches/compaction-read-ahead.patch) it was blocked for 13%, but the machine was busier and nothing got faster. The patch also takes room from scans, so it is not in.
- **Refused writes still upload their documents,** so small blobs rise fastest while compaction is behind.
- **A node's memory** reached 2.9 GiB with a cache of 1 GiB, while ingest was full at 640 MiB.

Disk caches of a tenth of the tables, and more than 40 million rows, were not run.

## The question for a machine that runs nothing else

Do tables, objects and memory stay level on the 3 TB under 30 minutes of the peak's writes, with no refusal? The run above was starved of CPU, and so would another be on a shared machine.
The 3 TB must cross loopback, so the smallest rig that answers this is one machine of 32 cores.
