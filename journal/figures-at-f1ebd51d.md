# The page of figures, as it stood at f1ebd51d

[The manual](../docs/performance.md) has the current ones.

**With default settings, 16 nodes with 40 million rows on one 32-core machine serve Harrowgate's peak with every answer right and no failure, but do not hold it.**
[The benchmark](benchmark-in-full.md) allows the reads a p99 of 5 ms in every second. With [a store 25 ms away](#a-store-25-ms-away), in three runs, it was 13 to 15 ms overall, and 42 to 117 ms in the worst second.
On [a directory](#a-directory), in one run of five minutes, it was 8.2 ms overall, and 17 in the worst second.

| Other figures, mostly from before 0.2.0 and with trusted clocks | Page |
| --- | --- |
| Beside Valkey, Kvrocks, PostgreSQL, MongoDB and etcd | [Comparison](comparison-before-0.2.0.md) |
| With a machine for each node, and under power cuts | [Separate machines](running-on-separate-machines.md) |
| Every other command and tool | [Command speed](command-speed.md) |

## Method

The next two sections are of commit f1ebd51d, with default settings. Where a cell has three figures, they are three runs, in order. Waits are in ms, and include the generator's own delay.
**In no run was an answer wrong, did a request fail, or did the leader change.** 99% of writes committed, or more. [The journal](where-the-time-goes.md#near-and-far-at-full-size-at-f1ebd51d) shows where the time goes.

| | |
| --- | --- |
| Machine | A virtual one with 32 AMD EPYC cores and 126 GiB, which runs nothing else. Its host has other tenants. It carries all 16 nodes, the generator and the store. |
| Nodes | One serving thread and 1 GiB of memory cache each, and a 1 s lease |
| Data | 40 million rows of about 600 bytes and 20,000 documents of about 75 KB, 23.7 GiB in all. Each run loaded them afresh, in 113 to 147 s. |
| [The floor](benchmark-in-full.md#the-floor) | `varve bench harrowgate --floor --rows 2000000 --warm-up 2s --length 5s`, before each pair of far runs |

`bench/main_job/run --help` lists the other loads, and faults.

## A directory

```
varve bench harrowgate --seed 104 --documents 20000
```

This is **one run,** of five minutes, with 238 million answers checked. The nodes had no disk cache, and the data fits in the page cache.
The host withheld 0.23 of a core on average, and up to 4.8 in the first 20 s. It withheld almost none in the worst second.

| Not held | Varve | The limit | The floor |
| --- | --- | --- | --- |
| Reads: p50 | 1.9 | | 1.1, 1.1, 1.0 |
| Reads: p99 | 8.2 | | 1.7, 1.7, 1.6 |
| Reads: p99.9 | 15 | 10 | 3.0, 1.9, 1.8 |
| Reads: p99 in the worst second | 17 | 5 | 1.7, 1.7, 1.6 |
| Seconds within 5 ms | 78 of 300 | All | All |
| Writes: p50 | 6.7 | | 1.2, 1.1, 1.1 |
| Writes: p99 | 25 | 50 | 1.8, 1.7, 1.7 |
| Documents: p99 | 14 | 50 | |
| A follower's CPU time for a request, µs | 36.4 | | 13.8, 12.6, 11.8 |
| Cores of all nodes | 15.9 | | |
| The largest node, GiB | 2.1 | | |

## A store 25 ms away

```
cmake --build build --target varve blob_server
export AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_ENDPOINT_URL=http://127.0.0.1:10100 VARVE_S3_SYNCS=yes
build/blob_server --port 10100 &
build/varve bench harrowgate --store s3://b/r --store-round-trip 25ms --seed 101 --documents 20000 --cache-disk 2GiB --warm-up 15s --length 75s    # then 102 and 103
curl "$AWS_ENDPOINT_URL/_settings?delay_ms=25&tail=4"    # from another shell, when the load ends and the warm-up begins
```

| | |
| --- | --- |
| Store | The blob server, which stands in for S3 and keeps its objects in memory. Its delay has a median of 25 ms and a p99 of 100. It had none for the load and for the final check. |
| Caches | The data fits neither a node's 1 GiB of memory nor its 2 GiB of disk, so ranges have owners, and 82% of reads were routed. The 16 disk caches have 32 GiB together, which fits in the page cache. |

These runs last 75 s, not five minutes, and each checked 94 million answers. They took turns with an earlier build, which has no previews.

| | f1ebd51d | The earlier d3e9ee37 |
| --- | --- | --- |
| Verdict | Not held in any | Void in all |
| The generator's lateness, which voids a run above 5: p99 | 1.9, 1.7, 1.8 | 6.9, 5.6, 5.1 |
| Cores that the host withheld | 0.01, 0.00, 0.02 | 0.03, 0.01, 0.01 |
| Reads: p50 | 2.9, 2.9, 3.1 | 5.2, 3.6, 3.3 |
| Reads: p99 | 13, 13, 15 | 36, 25, 22 |
| Reads: p99.9 | 43, 30, 30 | 65, 48, 186 |
| Reads: p99 in the worst second | 117, 50, 42 | 86, 166, 688 |
| Seconds within 5 ms | None | None |
| `LATEST`: p50 | 3.2, 3.2, 3.4 | 6.0, 4.0, 3.7 |
| Reads of the past: p50 | 1.7, 1.7, 1.8 | 2.7, 1.8, 1.7 |
| Writes: p50 | 143, 145, 145 | 143, 141, 139 |
| Writes: p99, whose limit is 75 | 307, 250, 266 | 252, 238, 256 |
| Reads of documents: p99 | 68, 65, 75 | 97, 93, 74 |
| A follower's CPU time for a request, µs | 44.0, 44.5, 45.1 | 47.4, 46.2, 45.9 |

The reads' median is 2.8 times the floor's, their p99 8 times, and a follower's CPU time 3.5 times. [0.4.0 overloaded the machine](where-the-time-goes.md#far-at-full-size), with a p99 of 3 to 8 s and many failures.

`durability deputies` has not been timed at this size on this build. At 35d57a81, in three void runs, the median write took 35 to 46 ms, its p99 was up to 1 s, and the reads' was 45 to 57 ms.
[Later trials](far-writes.md) with 5 million rows gave writes a median of 10 to 13 ms within a node, and a p99 of 38 to 54.

At a tenth of the peak, with default settings and `--store-delay 20ms`, development builds of 0.3.0 had medians of
[23 ms for a `LATEST` read](fresh-reads.md#a-distant-store-and-valkey) and [46 to 49 ms for a write](a-writes-wait.md#a-distant-store).
Their p99s were 30 to 108 ms, and 52 to 145. There a fresh read waited for one request to the store, and a write for two.

## Two million rows

The earlier commit 35d57a81, on the same kind of machine at the peak, with `--rows 2000000 --documents 20000 --warm-up 5s --length 32s`. Nothing failed, and no answer was wrong.

| Default settings | A directory | The store 25 ms away, with `--cache-disk 1GiB` |
| --- | --- | --- |
| Verdict | Held, not held, not held | Not held in any |
| Cores that the host withheld | 0.01, 0.01, 0.04 | 0.02, 0.03, 0.31 |
| Reads: p50 | 1.5, 1.5, 1.6 | 2.7, 2.7, 3.3 |
| Reads: p99 | 3.0, 3.3, 4.7 | 14, 15, 20 |
| Reads: p99 in the worst second | 4.9, 5.3, 11 | 23, 24, 31 |
| Writes: p50 | 5.4, 5.5, 6.1 | 130, 135, 139 |
| Writes: p99 | 12, 12, 14 | 215, 225, 229 |
| A follower's CPU time for a request, µs | 34.7, 34.6, 36.5 | 42.4, 42.4, 43.5 |

## Other loads

These runs are of builds from before 0.2.0, with trusted clocks. They last 6 to 16 s, with 1 or 2 million rows. They show where the limits lie, and not that a load would be held for long. The uneven
ones had no scans, and the host withheld up to 1.9 cores from them.

| Load | Reads: p99 | Worst second | Failures |
| --- | --- | --- | --- |
| The peak, with rows that fit in the caches | 3.0, 2.9, 2.9 | 6.0, 4.5, 3.1 | None |
| 1.5 times the peak | 6.0, 5.4, 5.8 | 9.1, 7.9, 7.9 | None |
| Twice the peak | 11, 11, 11 | 14, 12, 13 | None |
| One key takes 30% | 4.9, 5.3, 4.7 | 7.2, 7.1, 5.9 | None |
| Half the peak, in bursts of three times that | 6.0, 6.2, 4.5 | 6.7, 7.0, 8.2 | None |
| One node takes a double share | 14, 8.4, 3.2 | 17, 16, 3.5 | None |
| Reads share connections with writes and documents | 10, 5.7, 5.2 | 13, 27, 5.4 | None |
| The same, on one connection for each node | 21, 8.7, 37 | 35, 27, failed | 933, 606 and 6,059 were not sent, since 1,024 were unanswered |

Above the peak, scans that were paced to take 4.5 s ended over a tenth late in five runs of six.

## Faults at the peak

| Fault | Effect |
| --- | --- |
| A follower is paused for 2 s | Its reads are back to normal 0.4, 0.4 and 0.5 s later |
| The leader is killed | Writes resume after 0.47, 0.50 and 0.52 s. The longest read of the past takes 73 to 277 ms. |
| The leader is paused | After 0.79, 0.80 and 0.83 s, and 501 to 542 ms |
| `STEPDOWN` | No wait is over 55 ms |
| A follower is killed | No wait on another node is over 76 ms |

The leader's faults are of 0.3.0 at commit 0427560, with default settings and 1 million rows. The other rows are from before 0.2.0, with trusted clocks, and the last two are single runs at 22c4296.
On an idle cluster, `bench/failover.py kill` and `pause` give medians of 42 and 275 ms with 3 nodes, and about 0.3 and 0.55 s with 16.

## Reads from a far store

`cmake --build build --target far_reads && bench/far_reads/run`, with 0.3.0 on an idle 32-core virtual machine. One node reads from the blob server, which
holds 2 million rows and 60,000 sparse documents in memory. Each range is of three runs.

| | |
| --- | --- |
| Documents a second, 20 ms away | 23,500 to 23,900 |
| The same, 30 ms away with a long tail | 15,800 |
| Uploads of documents | 1.2 to 1.4 GB/s |
| One scan, with no delay | 770 to 1,060 MB/s |
| 16 scans, and 256, 20 ms away | 1,500 to 1,750 MB/s, and 1,050 to 1,120 |
| Five times the reads that the store can serve | 80 to 85% of its rate, and usual waits within a second of the end |

## What to expect from a busy node

- A serving thread with 50 or more busy connections, and over about 12,000 requests a second, may take
  them in batches. That adds up to 0.8 ms to a request. Records and proofs do not wait for it. With fewer, it answers each at once.
  The shared cache does the same once 20 of its links are busy, which adds about 1 ms to a read from a peer.
- Leave transparent huge pages on `madvise` or `always`. The heap asks for them, unless `MALLOC_CONF=thp:never` is set.
  On a virtual machine the first touch of one can take 10 ms, so a background thread keeps 4 to 32 MiB touched
  ahead of demand. Only a burst that outruns it, such as one very large value, pays for its own pages.
  `varve_heap_untouched_bytes` counts those, a flush's large buffers among them.
- Where nodes share a machine, give them few serving threads. Two for each of 16 nodes were far slower
  than one.

[The journal](holding-the-peak.md) has the profiles, what was tried, and why each miss remains.
