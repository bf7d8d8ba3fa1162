# The disk cache's unit

A store gives few gets, so a node that fills its disk one 4 KiB block at a time is slow to warm.
But where the data does not fit, a large unit is fetched and thrown away at every miss. I measured
both sides with `store_bench STORE CACHE 10ms units`: 1 GiB of tables in a directory delayed by
10 ms, 32 readers of single blocks, a chance in inverse proportion to rank with hot blocks scattered,
and 32 MiB of memory cache. Each row is one run on a very busy machine (load 60 to 110 on 32 cores).

## When the data fits

From empty. The first two columns are seconds 0 to 4, and the others seconds 4 to 8.

| Unit | Reads | Gets | Reads | Gets | p99 |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 29k | 11,785 | 40k | 11,866 | 13 ms |
| 64 KiB | 42k | 10,876 | 147k | 5,248 | 14 ms |
| 256 KiB | 47k | 10,536 | 329k | 7,403 | 11 ms |
| 1 MiB | 427k | 6,012 | 910k | 0 | 0.018 ms |
| 4 MiB | 111k | 10,335 | 771k | 70 | 0.019 ms |

In a second run 4 MiB was warm first, and 1 MiB during the second period. So those two are level, and
far ahead of the rest. Most of their gets are for single blocks, asked for while the 64 MiB allowed
for units on their way to the disk was taken. Against MinIO on loopback, at under 1,000 gets a second
on that machine, no unit finished warming in 8 s, and 4 MiB came nearest.

## When a tenth fits

Seconds 4 to 8. Every row made 26k to 35k reads and 9k to 12k gets, so what differs is the bytes.

| Unit | Fetched at every miss | Fetched at the second miss |
| --- | --- | --- |
| 4 KiB | 41 MiB | 45 MiB |
| 64 KiB | 274 MiB | 53 MiB |
| 256 KiB | 1,005 MiB | 80 MiB |
| 1 MiB | 1,554 MiB | 184 MiB |
| 4 MiB | 3,368 MiB | 795 MiB |

I expected small units to win here on hits, since they hold only hot blocks. In 8 s they had not yet
got ahead of the memory cache, so this run cannot show it, and over hours they should.

## Choice

1 MiB for tables: as quick to warm as 4 MiB, for a quarter of the waste. Once the cache is full, a unit
is fetched only if it is among the recent misses, of which the cache remembers an eighth as many as it
holds units. That cut the waste eightfold, and costs a new table one small get for each unit.

Blobs are kept as the piece that was asked for. A blob's neighbouring values merely arrived together,
and at 3 TB they never fit, so a larger unit could only be waste. I did not measure that.

Each unit is a file, not a slot in one large file. Pieces of blobs come in every size, a name can say
what the file holds so that there is no index to recover, and the file system does the allocating.

## In memory

A hit must return bytes that outlive eviction, and one reference count for the hottest block would be a
cache line that all serving threads write. So each thread keeps hot pieces behind a count of its own,
and eviction clears those copies, which keeps the bound honest. One hot block took 51 ns a find with
one thread, and 62 ns with eight. The threads' tables belong to the cache, not to the thread, because
the simulator runs many caches on one thread.
