# Large values

## The problem

At 250 documents a second over 16 nodes, most uploads hold one value. Left alone, 40 million documents
would be 40 million objects, each a line in every manifest. Packing them copies them, and so does
freeing the dead ones among them. The aims were a small manifest, a store within 1.5 times its live
data, and each byte written at most twice.

## When to repack

The first plan was to repack small blobs during each flush. That spends the second write on every value,
even one that dies a minute later, and makes checkpoints wait on reading blobs. But a value in a blob of
its own costs nothing to free. So small blobs stay until there are 50,000, and then compaction repacks
a quarter, by the same means that empties mostly dead blobs. `large-data.md` says which quarter.

Measured on the real jobs over the simulated store: 4,000 values of 5,000 bytes, full blobs of 400
values, and 40,000 uniform overwrites with no history. A limit of 1 stands for repacking at once.

| Values in an upload | Limit on small blobs | Writes per byte | Store over live data, mean and peak | Most blobs |
| --- | --- | --- | --- | --- |
| 1 | 1 | 2.97 | 1.39, 1.47 | 58 |
| 1 | 500 | 2.71 | 1.39, 1.46 | 509 |
| 1 | 5,000 | 1.06 | 1.26, 1.38 | 4,966 |
| 400 | | 1.92 | 1.36, 1.43 | 17 |

**So "at most twice" is missed** when lone values far outnumber the limit and are overwritten uniformly.
Within 1.5 times the live data, the emptiest blob is about half live, so freeing space costs about one
more write, and packing costs another. Draining at 28% dead instead of 30% gave 2.02 for full blobs.
Skewed overwrites should do better, since hot values die before they are packed. On two real nodes, with
4,000 documents under skewed overwrites for 90 s, uploads came to 1,660 MB and copies to 25 MB, but that
run stayed under the limit.

## How a value moves

A table from old places to new ones would grow with the number of values. Instead the rows that point
to a draining blob are rewritten with the same key and timestamp. No index says which tables those are,
since at 40 million values it would have millions of entries. A pass rewrites every table that has
pointers, or, for small blobs, only those with a recent enough ticket. A pass starts only when it frees
3% of the blobs, and pointers are under a thousandth of the size of 75 KB values.

A value that cannot be read stays where it is, and its blob is not chosen again. Failing the job instead
would let one damaged blob stop compaction.

## At the size of 3 TB

A made-up manifest of 90,000 full blobs, 50,000 small ones and 560 tables encodes to 4.5 MB. Deciding
whether it needs compaction took 0.9 ms, and applying an empty edit 0.5 ms, on a busy machine. With
40 million pointers really flushed, over simulated blobs, the manifest came to 2.9 MiB.

Listing 140,000 blobs is 140 requests to S3. So a sweep compares the oldest manifest left with its own,
and lists only the tickets that were open then. It lists everything once in 64 checkpoints, for uploads
that landed late.

## The size above which values are separated

`bench/scale/run separation`, on two builds that differed only in `large_value_bytes`, so that every size
went to rows in one and to blobs in the other. Three nodes, 128 MiB of incompressible values overwritten
three times in commits of 256 KiB, and no history. Each cell is in rows, then in blobs. The machine was
busy, so trust the counts more than the times.

| Value | 1 KiB | 4 KiB | 16 KiB | 64 KiB |
| --- | --- | --- | --- | --- |
| Bytes to the store, for each byte | 6.1, 2.5 | 5.8, 1.8 | 5.9, 1.6 | 5.7, 1.3 |
| Bytes between nodes, for each byte | 3.1, 0.13 | 3.0, 0.03 | 3.0, 0.01 | 3.0, 0.003 |
| CPU ms to write a MiB | 59, 57 | 44, 28 | 39, 29 | 31, 20 |
| Gets to scan a MiB | 4.4, 1,021 | 1.4, 252 | 1.1, 60 | 1.1, 16 |
| CPU ms to scan a MiB | 1.6, 8.2 | 1.9, 3.0 | 1.6, 2.1 | 1.8, 0.8 |
| A lone write in ms, with the store 10 ms away | 22, 44 | 17, 30 | 16, 37 | 16, 33 |

A blob always saves bytes, and always doubles a lone write's wait. At 1 KiB it saves no CPU and makes
scans five times dearer. At 4 KiB it saves a third of the CPU, two thirds of the store's bytes and nearly
all of the leader's traffic, which grows with the number of nodes. So 4 KiB stays. Its price is a get for
each value in a scan, once overwrites have scattered them. Someone who scans values of 4 to 16 KiB on S3
would want it higher, and there is no setting for that.

## Not measured

The 32 KiB chunk bounds what `GETRANGE` fetches beyond its answer. Four uploads in flight is a guess.
Neither was compared with another value.
