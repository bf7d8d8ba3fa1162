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

## The run on a machine of its own

Six nodes with 3.5 GiB of disk cache each, so ranges had owners, on a virtual machine of 32 cores and 64 GiB. The load took 912 s: 177 for the rows, and 735 for the documents, at 4.1 GB/s.
The peak's writes and 35,000 reads a second then ran for 58 minutes, and the nodes were restarted in turn on each new build. None of 261 million answers was wrong, with all rows and 1% of the documents read at the end.
[The samples](measurements/three-terabytes-level.csv) name the builds. Each was timed once, straight after the last, so they met different backlogs and a host that took 5 to 43% of the machine.

| Build | Seconds timed | Blobs under 1 MiB, for each second | Repacked, of 19 MB/s | Failed |
| --- | --- | --- | --- | --- |
| A: d3e9ee37, straight after the load | 120 | About +200 | | 567,000, all in the first minute |
| B: compaction in parts, 373ded83 | 500 | +75 | 12 | 0 |
| C: a drain takes only tables with pointers | 230 | +30, and up to +140 | 9 | 34, at a restart |
| D: larger steps, and the whole backlog counts | 270 | -68 | 17 | 207,000, in two stalls of the disk |
| E: a late disk still serves the page cache | 2,100 | -23, from 110,000 to between 54,000 and 86,000 | 19 | 202,000 |

E is 373ded83 with the changes of 6a8b6483 and af1dca64. So it lacks what landed later, such as the ingest limit of 896 MiB.

**Repacking broke first.** The leader's counters, read every 50 ms, showed what each step wrote.

| Seen | Cause | Change |
| --- | --- | --- |
| Steps of 3 s that wrote 105 MB of tables for 34 MB of values | With ranges, all of a young run's tables are small, and a drain took its small neighbours. That made about 96 pieces, which shared the step's allowance for values, so each stopped after one blob. | C. Only small tables with pointers join, and only pieces with pointers share. |
| Then steps of 2 s for 8 to 30 MB of tables and 20 to 80 of values, of which 1.2 s was fixed cost | A slice counted all the values that a table points to, so it held one table. | D. It counts the share that may move, with each blob as at least a 3,000th of a step. |
| A budget of 42 MB/s, while 80,000 blobs too many waited | The backlog counted only the pass under way. | D. It counts the surplus too, and the budget was then mostly 100 to 170. |

C alone did not stop the rise, and the two parts of D were not timed apart. The note above that one table for each step "no longer matters" was a wrong guess: on a far store, a commit still costs a second.

**Then the disk.** The six caches wrote 150 MB/s to one disk, and a read sometimes took over 0.5 s. Each node then did without its disk for 5 s, page cache included, which had served most of those reads.
They all went to the store, and writes, whose conditions need them, were refused. With E, a late disk still gives what is in memory.

| | Times that a node set its disk aside | Failed in them |
| --- | --- | --- |
| D | 23 | 207,000 |
| E | 51 | 2,570 |

Starting each unit's writeback at once might prevent the stalls. It was not tried, since it would also write the units that die within 30 s.

**Who waited for what,** in E. The machine was 27% computing, 25% in the kernel, 11% withheld and 34% idle. The leader used 3.4 cores and a follower 2.0, of which 1.2 was its four serving threads: 120 µs a request, probably much of it in waking.
A write took 200 ms in its node, and a create of the log 40. No commit was throttled. All but 2,570 of the failures came in 14 seconds, with 34 to 43% of the machine withheld and threads queueing for cores.

**What is left.**

- The largest node's memory was 2.1, 2.2 and 2.4 GiB in the last three tens of minutes, and 2.3 at the end. That was not traced.
- The first minute after the load was the worst. The host took a third of the machine, the disk stalled, and owners were still copying tables: one copied 6 GB into 3.5 GiB, since each stray read brought a whole unit.
- Refused writes still upload their documents. Few were refused, so it did not matter here.
- The peak's reads were not offered, since six caches on one disk could not have taken their documents. No clone of the 3 TB was timed.
