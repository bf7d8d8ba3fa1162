# Large data

[Sizing](sizing.md) has the results of `bench/scale/run`. This is what those runs changed, and what they
left open. All but the bandwidth figures are from a busy machine, and are bytes and counts.

## The store under overwrites

The model in `large-values.md` had values of one size, overwritten uniformly. `steady` has the main job's
sizes and skew: 100,000 documents and a million rows on two real nodes, for 20 minutes.

| Rules | Store over live data: last quarter, peak | Writes of a document byte | Of a table byte |
| --- | --- | --- | --- |
| Repack the oldest small blobs. Drain at 30% dead. | 1.49, 1.64 | 1.63 | 7.2 |
| Repack those with the fewest live bytes for their age | 1.34, 1.54 | 1.10 | 8.3 |
| **That, and drain blobs that are 55% dead without waiting** | 1.22, 1.37 | 1.25 | 5.0 |

The oldest small blobs were those of the load, with about twenty values each. The first repacking copied
4 GiB of them, to remove as many lines from the manifest as the same number of 5 KB values would have.

We had set the 30% so that the store would rest just within 1.5 times its live data. That left no room for
a step of compaction, which holds its input and its output at once. Lowering it would break the other
limit under uniform overwrites, where the emptiest blob is half live. But under skew many blobs are mostly
dead long before the store is 30% dead, and those are cheap at any time. The uniform model has few such
blobs, and its test still passes.

The store is then less often over the mark that starts a purge, so rows are rewritten less as well.

## Memory that crept

In the first of those runs, with the cache full and ingest small, a follower grew from 1,130 to 1,470 MiB
at an even pace. It looked like a leak. jemalloc's statistics, from the second run, showed 1,060 MiB
allocated, as it should be, in 1,363 MiB of pages. A data block ended once it had passed 4 KiB, so nearly
all fell in the 5 KiB class, four to a slab. As the cache's mix shifted to smaller pieces, the hot blocks
kept their slabs, which were a third empty.

A block now ends before it passes a page, and is freed whole. In two runs side by side, the follower's
memory beyond its cache and ingest rose from 100 to 310 MiB with the old blocks, and fell back to 220 in
the last minutes. With the new it stayed between 160 and 220 for the second half. So the gain is about
90 MiB at the peak, on one pair of runs, and tables grew by 4%. Reads and scans in `layers_bench` did not
differ by more than the noise, which was 20%. Caches of over 1 GiB, and runs of over 20 minutes, were not
measured.

## Still open

- **Bandwidth.** Loading documents reached 36% and 60% of the raw bandwidth, and overwrites at about 65%
  overloaded the cluster. `write-path.md` has the causes, and what remains.
- **Three writes of a byte at full size.** In `shape`, 21 GiB of lone uploads led to 18 GiB of repacking,
  before any blob was dead enough to drain. A blob of one value dies with its one pointer, so it need not
  be in the manifest or ever be repacked. But then a sweep could not tell it from an abandoned upload by
  the manifest alone. That has not been built.
- **A join replays up to 256 MiB of log.** That took 1.3 s for 230 MiB from a directory. A store 10 ms
  away would add about 3 s, by extrapolation: 330 records a second for 30 s, fetched 32 at a time.
