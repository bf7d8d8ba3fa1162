# Compaction

## The problem

One background thread must keep up with a load of 40 million rows in any order, leave few runs for
reads, stay quiet under flushes of one row every 100 ms, and give space back when history falls below
the horizon, even if nothing is written. The decision to act must come from the manifest alone.

## Levelled or tiered

Both ran on the real flush, merge and sweep code over the simulated store, at about 1/500 of full size:
64 KiB tables, 1 MiB steps, 200,000 rows of 200 random bytes in 100 flushes, and then 400,000 uniform
overwrites with the horizon at the present. These are counts, so the machine's load does not matter.
The levelled planner is `journal/patches/compaction-levelled.patch`, on commit c74b532. It merges a whole level into the
next once it is over a tenth of that one's size; a planner that moves one table at a time was not
built.

| | Tiered | Levelled |
| --- | --- | --- |
| Bytes written per byte, load in key order | 1.00 | 1.00 |
| The same, load in random order | 3.91 | 9.15 |
| The same, overwrites | 6.57 | 12.53 |
| Store over live data under overwrites, mean and peak | 1.12, 1.25 | 1.06, 1.12 |
| Runs at rest in the random load, mean and most | 4.3, 8 | 3.0, 5 |

Tiered writes half as much for one more run, and both are well within 1.5 times the live data. Writes
are what limit a load, and they share a disk with the log, so we chose tiered. In a profile of flushing
and merging 1.6 million rows of 600 bytes, LZ4 compression was the largest cost. On a machine with
several times more work than cores, that run flushed 290,000 rows a second and merged 430,000.

The usual objection to tiered merges is that one takes minutes and doubles the space. Here a step merges
only the lowest keys of the upper runs into the last run, writes back the rest of any table that
straddles the end, and commits. A flag on each upper run is all the state there is, so a new leader
carries on, and merges of fresh runs go between the steps of a long one.

## Knowing what is dead

A tiered tree does not see an overwrite until two runs meet. We considered three ways, and built the last.

- **Merge everything when the upper runs reach a third of the last.** A load that overwrites nothing
  pays for that too, and a million deletes of 20 bytes never trigger it.
- **Estimate from counts and mean sizes.** It misses three huge values overwritten among many small rows.
- **Sample.** Each table lists 32 rows, drawn by priority sampling with weights that include the values
  they point to. A flush hashes its keys anyway, and notes when it overwrote a sampled one. The dead bytes
  at any horizon are then a sum over the manifest, whatever the mix of sizes.

The draw depends on a hash of the key and timestamp, so a rewritten table draws mostly the same rows and
inherits what was known of them. That is how a flush and a compaction can commit in either order.

## Wrong guesses

- We took 32 samples to be enough. One table of pointers can stand for a whole store, and each sample is
  then 3% of it. Dead rows went unnoticed, hid dead values, and the store reached 1.58 times its live
  data. Such tables now have 256 samples, the purge starts at 2% of the store instead of 4%, and the same
  run peaked at 1.42.
- We thought that a purge always ends, since it drops every row marked dead. With the planted bug that
  drops deletes early, a marked row survived, inherited its mark, and purges ran for ever. Two keys with
  one hash could do the same. The newest run now inherits no marks, since nothing is above it.

## Purges

At first a purge rewrote every table that overlapped another. `purging-by-range.md` tells why that ended.

## Checks

The property test overlaps flushes and compactions, commits or abandons them in any order, sweeps after
each, and compares reads at three timestamps with a plain map, under random sizes down to one byte. CI
runs 60 seeds. One run of 4,000 found nothing more.

## In detail, at commit dd5d5e05

### Runs

Each checkpoint adds one *run* of sorted tables. A read crosses the runs from the newest, and indexes
let it skip most. Compaction works in steps of about 512 MiB, and commits a checkpoint after each.

| When | What it does |
| --- | --- |
| Neighbouring runs add up to 3.5 times the largest of them | Merges them. Tables that overlap nothing are not rewritten, and runs that overlap only at their ends become two without any writing. |
| There are more than 8 runs | Merges the neighbours that are most alike in size |
| There are more than 16 runs | Flushes, purges and drains wait for merges, unless those fail or the store is full |
| A table holds only expired tokens, or timers of expiry that have been dealt with | Drops it |

### Purges

A purge merges one range of keys from all the runs into the last, in one step. It takes the range that frees
the most for each byte that it rewrites. Purges go on, whether or not writes do, while any of these holds.

| While | It frees |
| --- | --- |
| Dead rows are over 20% of the tables, and come to a table's worth or 2% of the store | Rows. Large values, dead or alive, do not count. |
| Over 20% of the store is dead, and the large values of dead rows are over 2% of it | Rows and large values, if they come to 20% of the tables that it rewrites |
| No row is newer than the horizon | Any range that is over 20% dead |

So under steady overwrites a step or two follows each flush, and the store stays level. The amount of dead rows
is an estimate, from a few sampled rows of each table. A large value weighs in that sample by its size, so
dead rows that lie among many large values may wait for an ordinary merge.

Give large values a key prefix of their own if you can. Their pointers then get tables of their own, and freeing
or moving the values rewrites no other rows.

### Long histories

A key whose retained versions in a run come to 8 MiB gets tables of its own, as many as it needs. Merges move
those without rewriting them, and purges drop them without reading them, unless they point to large values.
So a key's history, however long, costs the leader no more memory than other writes do.

### Heavy writes

A generation of ingest is sealed at 256 MiB, and all of ingest is limited to 896 MiB.

| When | What the leader does |
| --- | --- |
| A generation fills at over 64 MiB a second | Shares the compression of tables among four more threads |
| Ingest is over 576 MiB | Slows commits, the more the longer the flush has taken. `varve_throttled_microseconds` counts the pauses. |
| Ingest is full | Holds commits, and refuses with `OVERLOADED` those that wait about 3 s |

A follower with over 576 MiB of ingest, or a leader with over 416, picks a checkpoint up without waiting for its caches to warm.

Commits then wait in their nodes, so a small write waits behind the bulk ones sent
to its node. A loader should keep about 20 MB in flight, or 40 on a distant store, and send its keys in order if it can. Reads and the
lease are not throttled.

### Large values

A value of 4 KiB or more goes into a blob, which the node that received it uploads. It sizes blobs by its link to the store,
so that they land within their writes' time. Compaction copies
only the pointer. A blob is deleted when no row points to it.

| When | What it does |
| --- | --- |
| Dead values in blobs are over 30% of all blobs | Moves the live values out of the emptiest blobs, until that is 27% |
| Blobs that are at least 55% dead would free 3% of all blobs | Moves the live values out of those |
| Over 50,000 blobs are smaller than 1 MiB, or a million smaller than 8 MiB | Repacks a quarter of them into blobs of 32 MiB, about 2 GiB at a time. It takes those whose pointers are in young, small tables, and of those the small and the old. |

A pass over the emptiest blobs moves up to 2 GiB, or eight times the tables that point to blobs. A move changes no key's version. A value that is damaged, or that the store withholds for a minute, is
left where it is, with a warning in the leader's log. The leader tries again within 2 s, and then after
pauses that double, up to a day. A new leader starts again from 2 s, and a backup store gets one try with each backup.

### What to expect

`peak_model` takes the main job's writes through the real flushes and compactions, at a hundredth of the
size and in virtual time. These are minutes 15 to 60, with 40 million rows, scaled back to full size. Flushes write 7 MB a second.

```
cmake --preset check && cmake --build build/check --target peak_model
build/check/peak_model 20000 500      # documents, and the most MB a second that the store takes
```

| Documents | Table bytes written for each byte flushed | All writes in MB/s: mean, and busiest second | Tables over live rows | Runs, mean and most | Runs that a read tests |
| --- | --- | --- | --- | --- | --- |
| None | 4.9 | 35, 68 | 1.33, at most 1.35 | 8.0, 14 | 4.3 |
| 20,000 | 4.9 | 37, 90 | 1.32, at most 1.35 | 8.0, 14 | 4.3 |
| 40 million | 4.8 | 55, 92 | 1.32, at most 1.35 | 8.4, 14 | 4.3 |

The next are from a model at about 1/500 of full size, with uniform overwrites and no history retained.

| Workload | Bytes written for each byte stored | Store over live data |
| --- | --- | --- |
| Loading rows in key order, or nearly so | 1.0 | 1.0 |
| Loading rows in random order | 3.9 | 1.0 |
| Overwriting rows | 6.1 | 1.16, at most 1.24 |
| Overwriting large values, each in its own blob, up to about the limit on small blobs | 1.2 | 1.15, at most 1.26 |
| Overwriting large values that arrive fast enough to fill blobs | 1.9 | 1.36, at most 1.41 |
| Overwriting large values, each in its own blob, far past that limit | 2.8 | 1.36, at most 1.43 |

While a step runs, and until every node has adopted its checkpoint, the store holds both its input and
its output. That is about 512 MiB more, which matters only to a small store.

`INFO` counts the bytes in `varve_flush_written_bytes`, `varve_compaction_written_bytes`,
`varve_blob_written_bytes` and `varve_blob_rewritten_bytes`.
