# Caching blocks, or caching rows

## The problem

A point read that misses brings a 4 KiB block into memory for one 600-byte row, and hot keys are
scattered. A cache of rows should hold about five times as many hot keys in the same memory.

## The two sides

- **Blocks:** roots, index blocks and data blocks are all cached, decoded.
- **Rows** (`journal/patches/row-cache.patch`, on commit 7107831): roots and index blocks are cached as before. In place
  of a data block, the cache keeps only the wanted key's rows from it, under the block's place and the
  key's hash. Tables never change, so nothing needs invalidating.

A cache by key alone would skip the indexes too. It was not built: each entry would have to be checked
against newer tables after every pickup, and compaction may drop the delete that outdates it.

## Measured

The main job at its peak, with 16 nodes on a quiet 32-core machine. 2 million rows and 64 MiB of cache
are near the full job's proportion. One run each, of 12 s after 3 s of warm-up.

| | Gets from the store | Followers' serving cores | `LATEST` p50 | p99 | Worst second |
| --- | --- | --- | --- | --- | --- |
| **Blocks** | 1,819,000 | 10.9 | 2.4 ms | 7.7 ms | 19.5 ms |
| Rows | 1,707,000 | 11.0 | 2.8 ms | 14.5 ms | 16.9 ms |

Neither gave a wrong answer. The difference in waits is within the noise between runs.

## The choice

Blocks. Rows saved 6% of the gets and no CPU time, where I had expected to save far more. The likely
reason is that the hottest keys are also written most, so they are found in ingest or move to a new table
at each pickup, and most other keys were read only once in so short a run.

A longer run should favour rows somewhat more, and so should a store where a get is dear. Against that,
one get of a block warms all its rows, blocks serve short scans too, and there is one path and not two.
