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
