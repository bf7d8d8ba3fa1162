# The runs behind the sizes

[Sizing](../docs/sizing.md) gives the advice. These are the derivations and runs that it rests on, as they stood at commit dd5d5e05.
Each run names its own commit. The bill below left out machines and traffic between zones, and [a later one](the-bill.md) replaces it. Nothing here ran against Amazon's S3.

## A cluster for 3 TB

For 16 nodes at the main job's peak. *Extrapolated* means worked out from the runs below.

| | Size | From |
| --- | --- | --- |
| A node's memory | `--cache-memory` + 1 GiB, up to an eighth of the cache again for scans, and up to `--client-buffers` more under [crowds of large requests](#memory-for-clients) | Measured, with a cache of 1 GiB |
| A node's disk cache, on S3 | At least 30 GiB, so that it holds the tables. Any more holds documents, for which the nodes' disks add up. | Extrapolated |
| Tables | 11.5 GiB of rows, and 0.8 GiB of pointers to documents | Loaded |
| Tables at the peak | A third more, and 37 MB written a second | [Measured](#the-3-tb) |
| The store | 3 to 4.5 TB, and 25 MB for each second of history that is retained | Extrapolated |
| Objects | Up to 600,000 after a load in commits of 5 MB, and 50,000 more under writes | Loaded |
| The list of those objects | 20 bytes each, of which a checkpoint writes under 100 KB. A node holds it in 40 bytes for each blob. | Measured. By extrapolation, a checkpoint writes the same at 30 TB. |

Do not run on S3 without disk caches that, together, hold the tables. With only 1 GiB of memory, the main
job sent the store about one get for every two reads. With a shared cache
on smaller disks than the above, some of those go to peers instead.

### Memory for indexes

A table's hash index lets a point read go straight to its block. It takes 5 bytes for each
key and 4 for each block, in the store and in each node's `--cache-memory`. For 40 million rows of 600 bytes, that is
2% of the tables and about 230 MB (extrapolated from 4 million). Tables of rows that are stored in under 32 bytes,
as the pointers to documents are, have none.

A node loads indexes at each pickup, and in the background after a start, with two gets for each table. It takes the
newest runs first, and stops at one row for each 10 bytes of `--cache-memory`, counting every version: about 100 million
rows in 1 GiB. A table whose index is not loaded is read by its tree, which takes up to three blocks.

### Memory for clients

At the defaults a node takes up to 2.3 GiB for the main job. Allow 3 GiB if clients may send many large requests at once.

| Holder | At most | By default |
| --- | --- | --- |
| Requests, queued commands and unread replies | Large requests are refused past three quarters of `--client-buffers`, and connections are closed past all of it | 768 MiB, and 1 GiB |
| Reads under way, which wait for room | A quarter of `--client-buffers` | 256 MiB |
| A read that needs over three sixteenths, which runs alone | Twice its reply, in place of those three sixteenths | About 512 MiB, for 256 MiB of values |
| Small reads, and the lookups of small writes, which never wait | 64 KiB each, while under way | |

A client that takes a large reply slowly holds up only the reads that cannot fit beside that reply, and only
while over half of `--client-buffers` is in use. If such reads wait or get `OVERLOADED`, raise that option.

The heap rounds sizes up, which adds a tenth to a half to queued commands. It keeps freed memory for up to a minute,
and up to 32 MiB ready for use, so clients that keep filling and dropping transactions add about 100 MiB more. Below is the peak resident
memory of one new node with `--threads 4` and otherwise the defaults, on a busy machine. Each client sends
one request for checkpointed rows, all at once, and every one is answered without an error.

| Clients | Request | Peak | Of which cache |
| --- | --- | --- | --- |
| 2,000 | `RANGE LATEST LIMIT 10000`, of 3 MB | 474 MiB | None |
| 2,000 | `DIGEST`, of 17 MB | 474 MiB | None |
| 24 | `MGET` of 60,000 keys, of 210 MB | 841 MiB | 216 MiB |
| 24 | `HISTORY`, of 210 MB | 613 MiB | None |
| 200 | `GET`, of 16 MiB | 784 MiB | None |

`tests/e2e/limits/test_read_memory.py` runs the same at a smaller size.

### Requests and the bill

The prices are S3 Standard's in `us-east-1`: $5 for a million creates or listings, $0.40 for a million
gets or looks (which ask whether an object exists), and $0.023 for a GiB a month. Deletes are free, as is traffic within the region. Only the idle
rates were measured, for 30 s on 16 nodes with a directory and no disk caches. The peak's rates and every cost are calculated.

| | Idle (measured) | A month | Peak (calculated) | A month of it |
| --- | --- | --- | --- | --- |
| Creates | 5.3 a second | $69 | 290 a second | $3,810 |
| Listings | 1 a second | $13 | 2 a second | $26 |
| Gets | 21 a second | $22 | 4,340 a second | $4,560 |
| Looks | 44 a second | $46 | 790 a second | $830 |
| Storage (extrapolated) | 3 to 4.5 TB | $64 to $96 | 4.5 TB | $96 |
| **In all** | | **$215 to $245** | | **About $9,300**, or $13 an hour |

The table leaves out the leader's watch on its log: up to one create and two listings a second, and a few looks and gets, for under $50 a month.

The peak's creates are 250 documents and 40 log records, for a store that takes 30 ms. Its gets are
3,500 documents, with none found in a cache, 250 values being repacked, 300 slices of new tables, and the store's id for each create.
Its looks are three for each record and, without deputies, two in each 3 ms for fresh reads, however many those are.

Homes fetch each new table once for the whole cluster, in gets of 128 KiB: 8 for each MiB.
At the peak on separate machines, flushes and compaction wrote 36 MB a second, which makes about 300 gets a
second, or $315 a month. Without disk caches, every node makes gets of its own.

### The lease

Use ten times the store's p99 for a create, and at least the default of 1 s. A longer lease costs only
a longer wait when a leader falls silent or loses the store. With trusted clocks, it also lengthens the wait after a crash.

| Store delay | Lease | Elections | Writes, p50 and p99 | Document writes | Cached reads, p99 | All reads, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1 s | 0 | 3.1, 7.1 ms | 5.6, 13 ms | 2.1 ms | 1.8 ms |
| 10 ms | 1 s | 0 | 22, 27 ms | 25, 39 ms | 1.3 ms | 11 ms |
| 60 ms | 1 s | 0 | 125, 188 ms | 133, 201 ms | 1.4 ms | 121 ms |

That is `delay --length 0.65`: three nodes, 900 MB of data, 90 MB of cache, no disk cache, and 3,500 reads
and 2,500 writes a second, for 46 s. The delay is constant, which a real store's is not.

## Measurements

```
make
bench/scale/run memory growth join      # about 15 minutes and 25 GB
bench/scale/run --help
```

Each prints its figures beside their targets, and exits with 1 if one is missed. `--size`, `--length` and
`--rate` scale it down. They need Debian's `python3-redis`.

All ran on a virtual machine with 32 AMD EPYC cores and 125 GiB of memory, with the store in a directory
on ext4, all of it in the page cache. Each is one run. In those marked *busy*, other work had the load
average at 25 to 100. `bandwidth` and the loading below are from commit 2ddea38 or earlier. The rest, and the
figures for the lease, are from commit 7107831 or earlier. So all predate the
windows on writes.

| Benchmark | Target | Measured |
| --- | --- | --- |
| `memory --length 0.6`: 40 million rows and 40,000 documents, 14 GiB, on three nodes. 25,000 writes and 66,000 reads a second, and two scans. | No wrong answer, and 2,048 MiB with a cache of 1 GiB | **Met.** None wrong in 80 million. The leader peaked at 1,607 MiB, and followers at 1,454. A full-length run (busy, 23,300 commits a second) peaked at 1,728 and 1,539. |
| `growth --length 0.6`: 4 and 40 million rows | At most double | **Met.** Start-up 41 and 42 ms. A pickup 3.1 and 5.1 ms, or 12 and 14 under traffic. A checkpoint of 50,000 writes 38 and 38 ms, and 1.8 and 2.3 MiB. |
| `tiny`: 40 and 400 million tiny rows (busy) | At most double | **Met.** Start-up 118 and 85 ms. A pickup 2.2 and 1.9 ms. A checkpoint 79 and 73 ms, and 1.3 and 1.5 MiB. |
| `join --length 0.6`: an empty node, under the traffic of `memory` | `LATEST` within 2 s | **Met.** 0.4 to 1.3 s in four joins, with 49 to 230 MiB of ingest to rebuild. The reads' p99 was within 5 ms again by 1.8 s. |
| `steady`: 20 minutes that overwrite 7.3 GiB three times (busy) | The store, less history, within 1.5 times the live data. Each document byte written at most twice. | **Met.** 1.21 times, and 1.38 at most. Documents were written 1.25 times, and rows 5.2. |
| `bandwidth`: every value a document, on four nodes | 70% of the raw bandwidth. Under 1% of the bytes through the leader. | **Not shown.** At `--size 0.3 --length 0.25` (busy), which ends before any blob is drained, overwrites committed 78% and 68% of a raw 1,244 and 1,928 MiB/s, with a p99 of 174 and 279 ms. Loading reached 110% and 75%. The leader received 0.15%. The full size has run only on an older write path, which it overloaded. |
| `delay`: above | Cached reads keep their p99, and no false election | **Met.** |

At the full 3 TB, expect a document's bytes to be written two to three times, not 1.25: nearly all are
then repacked once, as compaction describes.

`separation` compares values in rows with values in blobs, and `idle` counts an idle cluster's requests.

### The 3 TB

```
bench/scale/run terabytes      # about 50 minutes, 32 cores, 50 GB of memory and 22 GiB of disk
```

This loads 40 million rows and 40 million documents through six nodes, each with 1 GiB of memory cache and 3.5 GiB of disk cache. It then runs the peak's
writes and 35,000 reads a second for 30 minutes, and says whether tables, objects and memory stayed level. The store is `blob_server`. For the writes it has a median delay of
30 ms, a p99 of 120 ms, 90 MB/s for each connection, and an error or a stall in 10,000 requests.

These are the last 30 minutes of one run of 58 with that load and traffic, on a virtual machine of 32 cores whose nodes shared one disk. [The journal](three-terabytes.md#the-run-on-a-machine-of-its-own) names the build.

| The mean of each ten minutes | First | Second | Third | |
| --- | --- | --- | --- | --- |
| Tables, GB | 18.0 | 18.0 | 18.0 | Level |
| Objects | 638,000 | 625,000 | 628,000 | Level |
| Of those, blobs under 1 MiB | 80,000 | 66,000 | 69,000 | Level |
| The largest node's memory, GiB | 2.1 | 2.2 | 2.4 | **Not level.** It peaked at 2.7, and ended at 2.3. |
| Requests that failed, of 36 million | 0 | 199,000 | 2,570 | **Missed** |

The first failures came in 14 seconds in which the host withheld over a third of the machine, and the rest while the disk stalled. None of the run's 261 million answers was wrong.
The load took 15 minutes. Flushes wrote 8 MB a second, compaction 29 and repacking 19, and a checkpoint's lists took 94 KB.

### A carrier's load

```
bench/scale/run carrier      # 100 million rows, which need about 80 GB of memory and 46 GB of disk
```

Sixteen nodes each cache a tenth of the rows on disk, over the same store. **The target of a million reads and 100,000 writes a second is missed, and the full size has not been run.**
This is one run of `--size 0.3`, or 30 million rows, at commit 8473f81c, with 45 s for each step. The nodes, the store and the generator shared a virtual machine of 32 cores. No answer was wrong.

| Reads and writes offered a second | Reads answered | Commits | Both, for each core that the nodes used | Failed | Reads' p50 and p99, ms |
| --- | --- | --- | --- | --- | --- |
| 250,000 and 25,000 | All | 24,700 | 18,500 | None | 8.5, 114 |
| 500,000 and 50,000 | All | 49,000 | 29,900 | None | 28, 1,769 |
| 100,000 and 100,000 | All | 68,700 | 8,500 | 29% of writes | 15, 174 |
| A million and 100,000 | 586,000 | 66,900 | 30,300 | 2.6 million, and more were never sent | 11,800, failed |

The leader's own readers [fall behind first](where-the-time-goes.md#a-carriers-load-on-one-machine), and then one thread of the leader limits the commits.

### A store and links for tests

`build/blob_server` is an S3 server that keeps objects in memory, less their runs of zeros. It checks no key and keeps nothing when it ends. With
`varve bench harrowgate --sparse-documents`, a document takes about 170 bytes there, and each of its bytes is still checked. `--audit-share` has the final check read only part of the documents.

| To | Use |
| --- | --- |
| Start it | `build/blob_server --delay-ms 30 --tail 4`, which prints the `AWS_ENDPOINT_URL`. Give Varve any keys, and `VARVE_S3_SYNCS=yes`. |
| Change its delays, errors or capacity as it runs | `curl 'URL/_settings?delay_ms=20&error_share=0.001'`. `bench/blob_server/conditions.h` lists the settings. |
| Count objects, bytes and requests | `curl URL/_counts` |
| Put each node behind a narrow link, and see what the links carry | `bench/narrow_link.py --nodes 8 --link 60` |

### Loading

`varve bench harrowgate` loads rows of about 600 bytes, nearly in key order, in commits of 1,000. These
are one run each on that machine, idle, with all nodes and the loader (`--threads 8`) on it.

| Nodes | Rows | Rows a second | Sent to the store for each row |
| --- | --- | --- | --- |
| 3 | 8 million | 457,000 | 500 bytes: 215 of log and 285 of tables |
| 16 | 6 million | 242,000 | The same |

Such a load needs no compaction. Over a network, expect the leader's bandwidth to the store to be the
limit. Compaction says how heavy writers are slowed.
