# Indexes

**Problem.** A lookup by customer scanned every row, which took 2.5 s in a trial, and one import left 10,600 entries of a hand-made index wrong. An index had to give the filtered scan's
answer at every timestamp, find 50 rows among 40 million in under 2 ms, be built on those in under five minutes, leave writes 70% of their rate, and cost nothing where it is unused.

## Where entries come from

Only the chosen design was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| The judge logs them, as a model-made design review proposed | Exact, but every indexed `PUT` needs evidence, the log grows by up to two entries for each index, and stale definitions must be refused. All of that falls on the thread that limits writes. A build must then race the writers through the log. |
| A list of terms inside each table | It dies with its rows. But a lookup asks every one of some 700 tables, and each compaction fetches the large values again. |
| Entries that are only added, and a rebuild once they have doubled | Writes need no old row. But `status = held` would find every row that ever was held, and deletes would never trigger the rebuild. |
| Deletes of entries made when compaction drops a row | The old row comes free. But up to a fifth of the rows stay dead for long, and each part of a merge would have to sort. |
| **The flush derives them from each row and the one before it** | Chosen. The judge, the log and the write pipeline do not know of indexes. A write that keeps its term costs no entry. |

Since a lookup checks each row with the filter itself, an entry too many is harmless. That one fact removes several mechanisms:

- A term is a 64-bit hash of the values, so entries have a fixed overhead and hold no value. `1`, `1.0` and `"1.0"` share one, though `=` tells the strings `"1"` and `"1.0"` apart.
- Expiry needs nothing: the entry stays until the leader's delete, and the row says that it is over.
- A lost or damaged value gets an entry that every lookup tries. So it stops no flush, and fails a lookup as it would fail a scan. Such an entry may outlast its row, until the index is dropped.

At first a flush believed a miss after four tries, and 2 of 300 fresh seeds on a failing MinIO ended with an entry too many. A table can be collected under a job's View, and a store can hide one for a while.
Now the job tries again with the newest View for five minutes, or for 10 s once ingest is large, and after one such wait that leader waits no more. The first form of this wait never ended: a leader that shows no progress for 20 s hands over.
And in 1 of 3,000 fresh seeds a build waited in vain, with the pointer of a value that compaction had since moved. It now finds such rows again.

A flush first sorted its entries in a B-tree, on the flush's own thread, where a profile of overwrites put 9% of the three nodes' CPU, and 2.5% more in following its links. They now go to 256 buckets
that are sorted one at a time, on another thread beside the flush of the rows.

## Rows in ingest

| Option | Verdict |
| --- | --- |
| Parse them as the log is applied | Ten lines, but a microsecond or two for each row on the leader's busiest thread, and no way to wait for a large value |
| Have the receiving node put terms in the row's header | It solves large values, but changes the write path and what a token's fingerprint covers. |
| Let lookups parse what is new since the last one | Free for writers, but the first lookup after a quiet half minute parses 750,000 rows. |
| **A background task follows each generation** | Chosen. A lookup tries the few rows that it has not reached, and all of a generation's keys if it is over 4,096 behind. |

The price is that every node fetches each large value under an indexed prefix.

## Building

A build at one fixed timestamp would have to hold the horizon, put its tables beneath newer ones, and stop merges from dropping deletes meanwhile. Instead the tree records a key up to which the index
is kept. Each step writes the next keys' entries as of the newest cut, and flushes keep up only the keys behind that mark. Steps and flushes take turns in one loop, so neither misses the other's work.
The mark is in the checkpoint, so a new leader goes on from it, and a restored cluster starts from none. Entries are true only from the last step's cut on, which is why earlier reads scan.

No message between nodes changed, so there is no new model.

## Dead entries

Merges by size never join a run of deletes with the one run of entries that it ends. So once deletes that the horizon has passed are a tenth of the entries, all runs from theirs down are merged.
A table holds one index, so those of a dropped index go unread.

Until then a lookup steps over its term's deletes. For a queue, in which every row passes through one value, that can be a tenth of the index. Skipping them with the tables' summaries was not tried.

## Figures

`bench/indexes.py` runs three nodes on a directory, all in the page cache. A customer's 50 rows lie as far apart as they can. Each lookup is at a follower, at `LATEST`, and includes Python's parsing of the reply.
For this table the nodes and the client shared three cores of a machine whose load was 40 to 100. Three runs each:

| | Build, s | `RANGE`, median ms | Python client | `varve scan` |
| --- | --- | --- | --- | --- |
| 1,000 rows of 600 bytes | 0.07, 0.03, 0.03 | 0.89, 0.92, 0.65 | 0.78, 0.49, 0.64 | 37, 31, 25 |
| 3 million | 3.9, 3.8, 3.7 | 1.05, 0.78, 0.76 | 0.76, 0.57, 0.73 | 25, 23, 31 |
| 10,000 of 20 KB | 0.40, 0.13, 0.13 | 1.73, 1.74, 1.53 | 1.86, 1.38, 1.47 | 45, 48, 46 |

Its writes are the worst case: each overwrites one of a million rows at random and changes both indexed fields, and the last flush is timed too. On those three cores, in thousands a second:

| | No index | Two indexes | Kept |
| --- | --- | --- | --- |
| A B-tree, on the flush's thread | 96, 106, 116 | 47, 52, 51 | 44 to 49% |
| Buckets, on another thread | 103, 99, 89 | 65, 57, 64 | 57 to 72% |

On a quiet machine of 32 cores, 40 million rows were indexed in 35.2, 32.4 and 35.1 s. Lookups then had medians of 1.13, 1.34 and 1.45 ms, and a p99 of 3.0 to 3.2 ms: under the target at the median, and over it in the tail.
Writes on 2 million rows fell from 195,000 a second to 131,000, and from 157,000 to 115,000, so they lie on both sides of the 70%. The call's time limit cut the third pair off. Writes on 40 million rows, lookups beside writes, and a distant store were not timed.

The buckets and the second thread were not timed apart. With no index, applying a row tests one more pointer, and a flush one empty list. That cost was not measured.

## Tests

Half of the simulator's seeds create and drop indexes, and their lookups are checked against its model as any filtered scan is. At the end every index must get built, hold few dead entries, and leave none once dropped.
Of 150 seeds, the planted bugs failed 19 (numbers hashed as spelled), 4 (the newest rows skipped), 3 (a flush that ignores a build), and 2 (a read from before it was ready). Entries that are never ended failed 24 of 118.
With the first workload, which made one lookup at a time, the first four failed 0, 0, 1 and 1.

## Times on a quiet machine

With an index, `bench/indexes.py` gave these in three runs on the quiet machine, with three nodes on a directory that fitted in the page cache. Rows have 600 bytes, and a lookup finds 50.

| | 2 million rows | 40 million |
| --- | --- | --- |
| Building it | 1.7 to 1.9 s | 32 to 35 s |
| `RANGE` from Python, median | 0.9 to 1.1 ms | 1.1 to 1.5 ms |
| The same, p99 | 1.4 to 3.9 ms | 3.0 to 3.2 ms |
| `varve scan`, median | 26 to 33 ms | 24 to 27 ms |

With two indexes on 2 million rows, overwrites that each changed both fields kept 67% and 74% of their rate, in two runs.
