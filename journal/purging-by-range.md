# Purging by key range

## The problem

In 20 minutes of the main job on separate machines, followers fetched up to 49 MB/s of rewritten tables for a log of 3.9 MB/s,
and the store never levelled off. A purge merged every run, once the dead bytes, documents included, came to a fifth of the
*tables*. We suspected that dead documents brought all rows due, and that many live ones would hide dead rows.

`bench/shape/peak.cc` runs the real jobs on the main job's writes, at a hundredth of the size, in virtual time. A step is
committed when its bytes would have been written at a given rate: 125 MB/s stands for a directory store, and 29 for what
the leader managed on S3. Its figures are counts. Unless stated, they are for minutes 15 to 60, with 40 million rows.
*Written* is table bytes for each byte flushed, the flush included. *A read* is the runs whose filter it tests.

| Documents, and MB/s | | Written | Busiest minute, MB/s | Tables over live rows, most | Runs, mean and most | A read |
| --- | --- | --- | --- | --- | --- | --- |
| None, 125 | Before | 6.2 | 125 | 1.32 | 5.9, 11 | 3.49 |
| | Now | 4.9 | 64 | 1.34 | 6.1, 10 | 3.43 |
| 20,000, 125 | Before | 12.5 | 125 | 1.16 | 6.5, 11 | 3.66 |
| | Now | 4.9 | 59 | 1.33 | 6.1, 10 | 3.45 |
| 20,000, 29 | Before | 5.1, and never at rest | 29 | 1.52 | 11.4, 19 | 4.62 |
| | Now | 4.9 | 29 | 1.36 | 8.3, 15 | 4.37 |
| 40 million, 125 | Before | 3.9 | 125 | 2.15, and rising | 6.8, 13 | 3.60 |
| | Now | 5.0 | 68 | 1.33 | 6.0, 9 | 3.42 |

So both suspicions were right. Over two hours with another seed, the quarters after the first wrote 4.75 to 5.28, and 4.96
on average: the target of 5 is met with nothing to spare. With 20,000 documents the store stays at 18.1 to 18.6 GB. With 40
million it gains 18 GB in each quarter, since dead documents are left until they are a fifth of 3 TB.

## The design

Tables and blobs each have an account, with the same limit of a fifth. While one is over, a step merges the range with the
best ratio of garbage to bytes read. Nothing is stored but the tree. A range next to the last is cheaper, since fewer tables
straddle its ends, so the steps sweep the keys in order by themselves. Each range is then about twice as dead as the whole when
its turn comes, which is where the saving without documents comes from.

## What each change gave

With 20,000 documents, at 45 MB/s.

| | Written | A read | |
| --- | --- | --- | --- |
| **As built** | 4.88 | 3.90 | |
| Merge at a growth of 2.9, not 3.5 | 5.20 | 3.60 | |
| At 2.5 | 5.54 | 3.39 | |
| At 2.5 for merges that fit one step | 5.15 | 3.70 | |
| And at 5 for those over four steps | 5.04 | 3.72 | |
| At 2.5, but 4.2 for those over four steps | 5.24 | 3.49 | The best for reads, but over the target |

The next rows come from an earlier model, whose tables were 40% too large, and minutes 15 to 45.

| | Written | A read | |
| --- | --- | --- | --- |
| **As built** | 4.94 | 3.85 | |
| Pointers share tables with rows | 5.21 | 3.80 | Each purge of documents rewrites a table of rows in every run. |
| Steps of 256 MiB | 5.34 | 3.84 | More tables straddle a step's end. |
| A growth of 4.5 | 4.88 | 4.03 | |
| A limit of 30% dead, and a growth of 2.7 | 4.78 | 3.63 | Tables reach 1.54, and deleted data stays longer than promised. |

The rules for merging only trade about 0.6 of writing for half a run, so they stay as they were.

Compaction to a directory store still runs at full speed, for 22% of the time where it took 65%. Holding it to 64 MB/s would
cost 0.2 of a run for each read (3.67), and to 45 MB/s 0.45. That is not built: it would be one more pacer, and we have no
measurement of what it gives the reads' tail. The busiest minutes are now merges of upper runs, of up to 2.7 GB.

## On real nodes

One node, `varve bench harrowgate` at 25,000 writes a second, a store on a tmpfs, and both builds side by side on 12 cores. Rows,
documents, retention and interval were scaled down together, but steps and tables were not. One run each, of about a minute,
with no wrong answer.

| Rows | Written, before | Now | |
| --- | --- | --- | --- |
| 2 million | 10.9 | 4.9 | |
| 4 million | 7.6 | 2.6 | It ended before the first purge of rows, so 2.6 is not the steady figure. |

The reads' tail was no better in these runs (the worst second at 4 million rows was 44 ms before, and 54 now), but each shared its cores with the other.
On cores that other work saturated, compaction hardly ran at all, and the run showed nothing.

## What went wrong

- **Purges ran for ever** in the property test. A table's garbage is taken to lie evenly along it, so the end of a table in the last
  run, with nothing above it, looked worth purging, and came out the same. Such an end now gets no share.
- Stopping at the limit leaves a fifth of a mass delete behind, where the old purge left nothing. So a tree with no row above the
  horizon purges every range that is a fifth dead.
- With an account of their own, a few deletes were a fifth of a tiny table of pointers, and were purged at once. A scenario that
  needs garbage to stay found it. We blamed the rule for quiet trees first, wrongly.
- The first model's tables were half the size that we thought, which hid half the cost of straddling. A table that small is cut
  before any of it is compressed. The model now writes noise of the compressed size.

## Still open

A sample's weight includes its large value. Where documents and rows alternate key by key, dead rows go unseen until a merge meets them,
and freeing documents rewrites the rows between them, at up to five bytes for each byte freed.
