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
the oldest quarter, by the same means that empties mostly dead blobs.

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
whether it needs compaction took 0.9 ms, and applying an empty edit 0.5 ms, on a busy machine. No such
store was loaded.

Listing 140,000 blobs is 140 requests to S3. So a sweep compares the oldest manifest left with its own,
and lists only the tickets that were open then. It lists everything once in 64 checkpoints, for uploads
that landed late.

## Not measured

The threshold of 4 KiB is the size of a table block and of the smallest document. The 32 KiB chunk bounds
what `GETRANGE` fetches beyond its answer. Four uploads in flight is a guess. None was compared with
another value.
