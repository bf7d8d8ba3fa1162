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
| 1 | 1 | 3.09 | 1.35, 1.44 | 55 |
| 1 | 500 | 2.78 | 1.35, 1.42 | 497 |
| 1 | 5,000 | 1.00 | 1.02, 1.06 | 4,200 |
| 400 | | 2.02 | 1.33, 1.40 | 22 |

**So "at most twice" is missed** when lone values far outnumber the limit and are overwritten uniformly,
and by a hair for full blobs. Within 1.5 times the live data, the emptiest blob is about half live, so
freeing space costs about one more write, and packing costs another. Moving the threshold from 28% dead
to 30% changed nothing that we could measure. Skewed overwrites should do better, since hot values die
before they are packed; we have not measured that.

## How a value moves

A table from old places to new ones would grow with the number of values. Instead the rows that point
to a draining blob are rewritten with the same key and timestamp. No index says which tables those are,
since at 40 million values it would have millions of entries. A pass rewrites every table that has
pointers, or, for small blobs, only those with a recent enough ticket. A pass starts only when it frees
3% of the store, and pointers are under a thousandth of the size of 75 KB values.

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
