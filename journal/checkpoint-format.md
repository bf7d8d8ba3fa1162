# The checkpoint format

## The problem

The main job is point reads of 600-byte JSON rows: 40 million of them, under a cache that holds a few
percent. So a miss must be cheap, not only a hit. Scans take a fresh View for each 1,000 rows and must
not evict the hot set. A pickup must not read much, a long history must cost a seek, and damaged bytes
must never become an answer. `docs/formats.md` has the bytes.

All times are from a 32-core AMD EPYC virtual machine that was busy with other work.

## One block format, three levels

A table is a root, index blocks and data blocks, all read by one decoder with one set of checks.

- An index block carries the filter for its own keys. A run that lacks the key costs two small cached
  pieces, and nothing is loaded for key ranges that nobody reads.
- An index entry is a block's exact last key and timestamp. A key's versions can then span blocks and
  still be found with one block from each level, and a reverse scan learns the previous key without
  reading the block before.
- Keys and timestamps are in fixed-width columns, apart from the values. A block can be searched and
  walked in either direction, and a scan of keys decompresses nothing. The price, against LevelDB's
  deltas between neighbours, is that only the prefix of a whole block is shared.

## Compression

100,000 of the benchmark's shipments, on one thread, at a load average of about 15. The dictionaries are
16 KiB. Each cell is the ratio, and the time to decompress one block.

| Block | LZ4 | zstd 1 | LZ4, dictionary | zstd 1, dictionary |
| --- | --- | --- | --- | --- |
| One row | 1.46, 0.2 µs | 1.81, 2.7 µs | 2.63, 0.5 µs | 3.81, 1.1 µs |
| 2 KiB | 2.01, 0.7 µs | 2.87, 6.0 µs | 2.68, 1.9 µs | 4.30, 4.5 µs |
| 4 KiB | **2.23, 1.4 µs** | 3.35, 8.8 µs | 2.69, 2.9 µs | 4.38, 6.9 µs |
| 8 KiB | 2.40, 2.5 µs | 3.80, 13.3 µs | 2.70, 3.9 µs | 4.45, 10.0 µs |
| 16 KiB | 2.52, 3.9 µs | 4.10, 16.9 µs | 2.71, 6.1 µs | 4.54, 18.4 µs |

zstd would save a third of the rows' bytes, add 7 µs to each miss, and hold a scan under a million rows
a second. Rows are under 1% of Harrowgate's 3 TB, so LZ4 wins.

The first line was a surprise: single rows under a dictionary compress better than 4 KiB blocks without
one, and a read would decompress only its own row. The cache could then hold blocks compressed. It needs
a dictionary for each table, and would slow scans. It has not been built, and is the first thing to try
if the cache's hit rate is the limit.

## Block size

`build/layers_bench DIR 1000000 BLOCK_BYTES 32`: a million keys in four runs under one generation, a
32 MiB cache, and a directory store in the page cache. CPU time on one thread, one run each, side by
side. The load average was about 100, and the same cached read varied from 1.7 to 3.4 µs, so only large
gaps mean anything.

| Block | Stored bytes a row | Read, Zipf 0.99 | Read, uniform | Scanned row | Keys only | Reverse |
| --- | --- | --- | --- | --- | --- | --- |
| 2 KiB | 334 | 5.5 µs | 11.8 µs | 0.93 µs | 0.49 µs | 1.21 µs |
| **4 KiB** | 294 | 5.2 µs | 11.2 µs | 0.96 µs | 0.45 µs | 0.97 µs |
| 8 KiB | 268 | 4.9 µs | 14.0 µs | 0.75 µs | 0.36 µs | 0.91 µs |
| 16 KiB | 252 | 7.7 µs | 19.4 µs | 0.83 µs | 0.32 µs | 0.85 µs |

4 and 8 KiB are close. 4 KiB has the cheaper miss, and misses set the tail.

The aims were about 1 µs for a cached read, a few for a miss, and several million scanned rows a second.
On this machine at that load, all three are missed by a factor of two or more. A cached read makes nine
cache lookups over four runs, and those are about 30% of its profile; a cache of rows would avoid most.
A scan's largest costs are LZ4 (28%) and the copies out of the page cache and into the page.

## Reading ahead for pages

A page keeps nothing for the next, so read-ahead cannot learn as it goes. The first read of each run is
an estimate instead: the page's share of the largest run's rows, applied to this run's bytes, plus a
tenth. That is about one get for each run and page. Later reads are half of what has been read so far,
which bounds the waste when the estimate was just short. Those bytes bypass the memory cache. A range of
a block or two goes through it, like a point read.

## Warming at a pickup

A pickup loads new tables' roots and index blocks for at most a second. With a disk cache it has 8 s
(`separate-machines.md` says why), and touches one data block under each index block, which brings the
table to the disk. Carrying hot data blocks over
from retired tables was rejected on paper: asking the cache about a block marks it as used, and a miss
that the disk serves costs no more than loading it ahead.

## What was wrong at first

- Each column had its base and width, as varints, just before its data. Opening a block then hopped
  through it, and reading varints was 4.5% of the benchmark's whole profile. A fixed header costs 5 more
  stored bytes a row.
- A page took a reference to its buffer after copying each row, and that function was 15% of a scan's
  profile. Rows now go into an arena, and the references are taken at the end. The gain was lost in the
  noise.
