# One probe for each run

## The problem

A follower in the main job spent 8 to 9 µs of each request finding its row: half in walking two or three runs' roots,
index blocks and filters, and half on blocks that missed the memory cache. For a request to cost at most 1.6 times
a bare echo, this part could have about 3 µs. **It now takes about 5.2.**

All figures are from 12 cores of a 32-core AMD EPYC virtual machine, whose other cores had a load average of 50 to 80.
The store was a directory on ext4, all in the page cache. Compare only within a table.

## The limit

From a loop of random reads over 1.4 GB of tables, in ns. One run.

| | 1 byte | 320, a stored row | 2,000, a stored block | 6,000 |
| --- | --- | --- | --- | --- |
| `preadv2` with `RWF_NOWAIT` | 1,063 | 1,157 | 1,620 | 2,536 |
| A copy from a mapping | 518 | 595 | 629 | 1,228 |
| XXH3 | 5 | 37 | 146 | 528 |

A load that misses the processor's cache and depends on the last took 257 ns. So what counts is how many misses follow
one another. The tree has about five for each block, and a read took five to seven blocks.

About 0.4 reads of a file remain for each request. In the loop each costs 1.6 µs, its checksum 0.15 and LZ4 about 1,
which is 1.1 µs a request. One wait each for ingest, the slots, the block's bounds, the cache's chain, its entry, the
block and the row adds up to 1.8 µs, less what a group overlaps. That makes about 3 µs. But in a serving thread
`preadv2` takes about 4 µs, since the kernel's own structures are cold too. With that the limit is about 4.

## What went in

**A hash index in each table** (`src/table/hash_index.h`). A slot of 4 bytes holds a block's number and some bits of
the key's hash. An absent key costs one or two cache lines, and a present one then goes to its block. A search
prefetches the slots of all its runs before it reads any. The table is chosen from an array of the last keys' first 16
bytes, and not from the manifest's strings.

- **The tree stays, and the index is only a shortcut.** So there is no new format: the index lies in a gap before the
  root, which the root's last extent locates. Release 0.1.0 verified such a table. The tree answers until the index is
  loaded, and when it is damaged or does not fit.
- **A key has one candidate.** Two keys that look alike share a slot that says "ask the tree". So a lookup never tries a
  second block, and even equal hashes are harmless.
- **A long history** has a bit in its slot. A read of the newest row goes straight to its block, and a read of the past
  goes by the tree, without first wasting a block.
- **An index is held whole, outside the eviction policy,** and charged to the cache's budget. As an ordinary piece it
  would thrash in halves of a megabyte once the indexes outgrew the cache. In pages it would cost three misses, not one.
  Neither was built.
- **Rows under 32 stored bytes get none.** For 400,000 rows of 14 bytes the index made the table a third larger,
  which a test of warming caught. Pointers to documents take 19 bytes, so 80 million keys need the 230 MB that
  40 million do.

**Resident blocks are read inside `Search::Advance`,** onto the stack, checked, and decompressed as far as the row. Only
a second miss keeps the block, and only that allocates. The last miss is noted beside the head of the cache's chain, in a
line that the search has just read. Bytes that fail their check go to the usual load, so there is one place that
replaces a damaged copy and one that reports it.

For the disk cache this reads only the block, whose own checksum makes the pages' unnecessary. Its files now stay open:
one that had never been cold was opened and closed for every read. Open files no longer note times of access, which took
0.16 µs a request.

## Each change by itself

Seven nodes of one cluster each ran a variant (`journal/patches/one-probe-variants.patch`), so all met the same noise. The second run
moved the variants to other nodes. A figure is a serving thread's time in searches and their loads, from `perf`, in µs
for each request. A star marks the leader, whose serving thread does the same work.

```
varve bench harrowgate --nodes 7 --rate 0.28 --rows 4000000 --documents 5000 --cache-memory 100MiB \
  --warm-up 15s --length 20s --checkpoint-interval 15s --node-threads 1 --seed 1
```

| Variant | Searching | Of which `preadv2` | LZ4 | The whole thread |
| --- | --- | --- | --- | --- |
| Neither, but with the new choice of table | 8.60, 8.18 | 1.83, 1.53 | 0.75, 0.78 | 34.0, 33.5 |
| Hash indexes only | 6.70, 6.72 | 1.65, 1.68 | 0.76, 0.81 | 32.4, 31.7 |
| Resident reads only | 7.13\*, 6.60 | 1.78, 1.60 | 0.50, 0.56 | 31.5, 31.2 |
| **Both** | 5.32, 5.02\* | 1.80, 1.66 | 0.52, 0.51 | 30.2, 28.9 |
| Both, keeping a block on its first miss | 5.99, 5.82 | 1.69, 1.68 | 0.76, 0.82 | 31.7, 30.5 |
| Both, never keeping one | 5.89, 5.90 | 2.38, 2.46 | 0.64, 0.71 | 31.0, 30.6 |
| Both, decompressing the whole block | 5.21, 5.19 | 1.62, 1.61 | 0.71, 0.72 | 30.6, 29.4 |

Stopping at the row saves 0.2 µs of LZ4, which the totals are too noisy to show.

Before (8aa7cf3, with a reused buffer for the row) and after, one run each:

| | Before | After |
| --- | --- | --- |
| The same job on 3 nodes at `--rate 0.19`: searching, µs a request | 8.99 | 5.07 |
| Its gets from the store | 601,000 | 619,000 |
| With disk caches, 2 million rows and 50 MiB | 7.83 | 5.60 |
| `layers_bench DIR 4000000 4096 100`, µs a read, alone: cached | 1.99 | 1.16 |
| Zipf 0.99 | 5.33 | 3.19 |
| Uniform | 11.2 | 5.76 |
| In groups of 8: cached | 1.10 | 0.71 |
| Zipf 0.99 | 3.63 | 2.48 |
| Uniform | 9.99 | 4.79 |
| Bytes stored for a row | 306 | 312 |

## Pickups and cold nodes

A pickup passes on the indexes of the tables that stay. It loads those of new tables on the flush thread, with two
gets each, before their index blocks, of which a table has about 125. A starting node loads them while it serves. For
350 tables, eight at a time from a 20 ms store, that should take 2 s and the time to move 230 MB. It was not run.

Hot blocks are not carried over a pickup. Where the page cache has the new table, a hot key costs two reads of it, and no
wait. With a distant store and no disk cache it costs one get, as before. Three pairs of runs with `--store-delay 20ms`
(3 nodes, 1 million rows, 25 MiB, 6,900 reads a second, three pickups) made the same number of gets, within 4%. The reads'
p99 was 137, 38 and 34 ms before, and 623, 35 and 33 after. The first pair ran on overloaded cores, with the generator
late too. Its worst seconds were not those of a pickup, and their cause was not found.

Loading indexes is an unlikely cause. A node of 2 million rows was started on a 20 ms store, and read by 24 clients for
its first 2 s, while all its indexes loaded. In three pairs of runs the p99 was 62 ms before, and 23 to 26 after. On S3,
which was not run, the loads share the few places for large gets with scans, and not those of point reads.

## Not chosen

| Design | Why |
| --- | --- |
| Mapping the tables (`journal/patches/read-path-trials.patch`) | It would save most of `preadv2`'s 1.7 µs, and nothing else can. But a file that is cut short is a signal, and a page may leave memory between any test and its use. Locking 24 GB would cure only the second. |
| A checksum and compression for each row | Reading 320 bytes saves only 0.5 µs of 1.6, and rows would probably compress little alone. Not built. |
| Caching rows | See `row-cache.md`. Even keeping no block at all adds only 0.7 µs, so a better cache has little to win. |
| A binary fuse filter that stores the block's number | About 3.4 bytes a key and not 5, but three cache lines for each run. Not built. |

## Wrong guesses

- **That smaller reads were the way to cheaper misses.** Two thirds of the call is the same for one byte.
- **That a prefetch is free.** The slots' prefetches are the largest entry after `preadv2`, at 0.4 µs, probably for
  their walks of the page tables.
- **That the first figures of `layers_bench` were of the page cache.** It wrote its tables in the clients' lane, which
  drops large objects from there, and so measured 31 µs for a read of the disk.
