# Skipping deletes

## The problem

A queue that is consumed from its head leaves a delete for each job, and those stay for the retention. A
scan stepped over each of them, and over each row that they hide. The first page behind 300,000 took 55 ms,
against under 1 ms behind none. A pinned scan behind a bulk insert did the same with rows that were too new.
Many versions of one key already cost a seek.

The floor is the page behind none, plus one seek in each layer: a few microseconds each in memory.

What makes it hard is that a stretch of deletes in one layer says nothing about other keys between them in
an older one. Somebody has to merge the layers once to know that the range is empty.

## Prior art

- RocksDB's pull request 14448 has an iterator turn a long run of point tombstones into a redundant range
  tombstone in the memtable. The first iterator pays. An earlier one, 10906, proposed it during a flush.
- WiredTiger keeps aggregated times for each page, and a walk skips a page whose rows are all deleted as the
  reader sees it (WT-10807, WT-17907). That is enough there, because a key is in one page of one tree.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Summaries that say from when all the keys under a node are dead | They skip within one layer. The usual case is deletes over rows in an older layer, and the older layer does not know. In ingest, each overwrite would have to walk the tree too. |
| Counting the keys that are present under each node | It needs to know whether each write replaced a row. A blind `PUT` would take a lookup. |
| Comparing sums of key hashes between layers | It is right only with high probability, and overwrites in a third layer spoil it. |
| Gaps that the flush finds and the manifest stores | It does nothing for ingest, where a queue's deletes are newest. The flush would read older runs, and release 0.1.0 could not read the manifest. It would spare a starting node its one pass, and is the next thing to add if that matters. |
| Gaps that the applying thread closes when a write lands in one | Every write would search the gaps. |
| **Gaps in each node's memory, and layers that can skip by time** | |

## The design

A *gap* says that no key in a range is present at any timestamp from *t1* to *t2*. History never changes,
so nothing ever has to correct a gap. A key in it can be present at a later *T* only through a row in
(*t2*, *T*], so a scan there wants only those rows, from every layer. Outside any gap it wants the rows in
(0, *T*]. One move of a cursor, `SkipOutside`, therefore serves deleted rows and too-new rows alike.

- **Ingest.** Each node of the key tree knows between which times its keys *arrived*: got a first row, or a
  value after a delete. A new key walks the tree anyway, and an overwrite does not touch it.
- **Tables.** A summary block has the oldest and newest timestamp of each 512 rows. Lookups never load it, a
  scan only after 64 useless rows in a row, and release 0.1.0 ignores it: its `verify` passes on the new tables.
  A cursor walks the summary entry by entry, so strictly that part is linear, at one comparison for 512 rows.
- **Finding gaps.** Any page that steps over 512 rows for nothing records one. So that the first client does
  not pay, each node scans outward from every 4,096th delete that it applies, on its flush thread, and from
  the last delete of a burst. A node that starts takes its samples from the summaries.
- **Forgetting them.** A node keeps 1,024. A queue leaves a chain of ever longer ones, which serve reads of the
  past, and the chain thins out evenly.

## Figures

`bench/commands/run --groups gaps --seed 1`, on 12 cores of a busy 32-core EPYC. Each cell is the
milliseconds for a page of 1,000 rows: the very first after the last delete was acknowledged, which is one
sample, then the median of later ones. The page behind none took 0.4 to 1.2. The column for 3 million is from
a run of its own, and at that size ingest is flushed by itself on the way.

| Behind | Before, 300,000 | 3,000 | 30,000 | 300,000 | 3 million |
| --- | --- | --- | --- | --- | --- |
| Deletes and rows in ingest | 25, 27 | 1.5, 0.7 | 1.6, 0.7 | 2.2, 0.8 | 1.2, 1.2 |
| Deletes in ingest over a run | 57, 56 | 1.3, 0.8 | 6.3, 1.0 | 2.6, 0.8 | 1.3, 1.3 |
| Deletes in a newer run | 52, 49 | 1.0, 0.8 | 1.1, 1.0 | 1.2, 1.0 | 1.5, 1.2 |
| Deletes and rows in one run | 68, 70 | 1.1, 1.0 | 0.9, 0.6 | 0.7, 1.1 | 1.2, 1.0 |
| Deletes in three layers | 71, 70 | 2.0, 0.7 | 6.5, 0.9 | 13.5, 0.9 | 4.5, 0.8 |
| Newer rows in ingest | 38, 37 | 0.5, 0.4 | 0.5, 0.4 | 0.6, 0.4 | 0.9, 0.5 |
| Newer rows in a run | 45, 46 | 0.8, 0.6 | 0.9, 0.7 | 0.9, 1.1 | 1.1, 0.6 |

Behind 3 million, the second and third rows took 407 and 474 before. `REV KEYSONLY` took 0.3 to 2.3, and
19 to 104 before. The first pages of 4 to 14 ms are those that raced the background scan over the last
deletes. The worst was 15 times the page behind none.

These are single runs with 300,000 deletes, in milliseconds.

| Case | Before | First | Later |
| --- | --- | --- | --- |
| A consumer that reads 100 and deletes 500, near its end | 36 | 0.8 | |
| `SCAN` with a prefix | 59 | 1.2 | 0.7 |
| Pinned halfway through the deletes, at a pause | 27 | 0.9 | 0.5 |
| Deleted in random order, read 0.2 s later | 84 | 1.1 | 0.6 |
| The same, read at once | 86 | **63** | 1.0 |
| A new node, 1 s after it answers | 51 | 1.1 | 0.8 |
| The same, at once | 57 | **60** | 1.2 |
| The same with a store 10 ms away and no disk cache, where a page behind none takes 12 | 2,284, then 740 | **2,261** | 43 |

So a page is logarithmic at first touch behind too-new rows, and behind deletes once the node's background
scan has caught up, which for deletes in key order is within milliseconds. It is logarithmic after one pass
by a client for gaps of 512 to 4,096 rows, for tables from 0.1.0, and for a timestamp in the middle of a burst
of deletes. It stays linear, at the old cost, where present keys are fewer than 512 rows apart.

## What it costs

Instructions in `layers_bench` with 200,000 rows, under callgrind. Timings of the two builds overlapped.

| Work | Change |
| --- | --- |
| Adding rows to ingest | +3.2%, and 10 bytes on a row of 811 |
| Point reads | +0.04% |
| Scans of rows that are present | +1.0% |
| Stored bytes a row | 306 before and after |

Every node, the leader too, reads the rows under a bulk delete once, keys only, whether or not anyone
will scan there. That is never more than it once received through the log. Scattered deletes cost three
short scans for each 4,096.

## What was wrong at first

- The first plan had a scan work out how far all the layers together could jump, and then seek each there.
  A sparse layer with one recent row would have held all the others back. Letting each layer skip by itself
  is simpler, but the scan must then ignore *every* old row in the gap, because the delete that hid it may
  have been skipped. For the same reason it cannot drop a gap when it meets a better one.
- A gap that a compacted View shows must not begin below that View's horizon. An older View of the same node
  can still be read there, and has rows that the newer one has lost.
- In reverse, a cursor that left one of the tables that share a key lost the key's older rows. The cursor's
  property test found it once its runs had such tables.
- The background scanner's first name was also that of a class in the command line, and the linker mixed
  their destructors. Only the end-to-end tests link both, and there a node crashed as it stopped.

The planted bugs `gap_never_ends` and `gap_used_before_it_began` each fail three unit tests, and the
simulator caught them at seeds 4 and 13.

## What a page costs

A deleted row stays for the retention, but a queue can still be read from its head. Each node remembers
up to 1,024 *gaps*: ranges in which no key is present. It looks for them in the background as it applies
deletes and when it starts, and every scan adds those that it crosses. This holds for `RANGE` in either
direction, `SCAN` and `DIGEST`.

| A page lies behind | It costs |
| --- | --- |
| Many versions of one key | A seek |
| Rows that are newer than its timestamp | A seek, and up to about 1,000 steps for each row that it returns |
| 4,096 or more deleted keys in a row | A seek in each layer. Deletes from the last few milliseconds may cost a step each. |
| Deletes in no order that ended moments ago, or any on a node that has just started | A step each, until the node has crossed them once |
| Fewer deletes; those in tables from release 0.1.0; those up to a timestamp in the middle of a bulk delete | The same, but it takes a client's scan to cross them |
| Fewer than 512 deleted rows between two that are present | A step each |

A step takes 0.1 to 0.2 µs in memory. `varve_scan_passed_rows` counts them. To find a gap, every node reads
the keys under it once.
