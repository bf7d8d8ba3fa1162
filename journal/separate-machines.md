# Separate machines

What only showed with one node on each machine. `docs/machines.md` has the machines and the current figures.
Each figure below is from one run, on 4-core nodes unless it says otherwise.

## Cache fills starved the log

**How it showed.** The first fault run had five small nodes (three of one core) and a 2-core MinIO that
gave 112 MiB/s. All 6.8 million answers were right. But three times all reads stalled for 4 to 9 s, past
ones too, and commits fell to almost nothing. One of the three came when no fault was in force.

The first guess was the leader's CPU, which was indeed full. But past reads do not need the leader. On
six 4-core nodes, one stall of 1.4 s fell in the three seconds in which a follower fetched 360 MB: a
compaction had replaced the large tables, and warming gave up after one second, so readers on every node
fetched the rest at once.

To make it worse on purpose, the store's link was capped at 100 MB/s, with 500,000 rows and a checkpoint
every 10 s. The cluster did not just stall. It collapsed in the warm-up, and stayed down for as long as
the load ran.

**The cause**, from reading the code. A reader gives up after 3.5 s. That cancelled its fill and released
its share of the 64 MiB bound, but the get still ran. Once the queue of gets was 3.5 s long, every 1 MiB
unit arrived for nobody, and was asked for again. The log's creates waited behind them on the store's
link, so leaders lost their leases too.

**The change** has three parts, measured only together.

1. A fill outlives its reader.
2. Clients' gets of 512 KiB or more share eight connections, so that the queue forms in the node, where
   the log can pass it, and not at the store.
3. With a disk cache, a pickup warms two tables at a time for 8 s, not eight for 1 s. The leader keeps
   the older checkpoint for 10 s.

| 6 nodes, 30,000 reads and 5,000 writes a second | Before | After |
| --- | --- | --- |
| Link capped: commits in 90 s, at one of two drivers | 24 | All that did not conflict |
| Link capped: failed requests, changes of leader | Most, 14 by the time it was stopped | 0, 0 |
| Link capped: the reads' p99 in the worst second | Failed | 49 ms |
| No cap, 2 million rows: the same | 1,409 ms | 229 ms |
| No cap: the whole run's p99 of reads, and of writes | 211 ms, 274 ms | 12 ms, 42 ms |

Part 2 limits a node to about 130 MB/s of such gets from a store 60 ms away, and part 3 to a quarter of
that. Neither was tried on a distant store.

## Compressing pushes

A write of the main job is 650 bytes of log, so at the peak a leader would send 15 followers 244 MB/s.
The machines sent 73 to 154 MB/s to one peer, and 254 to 477 MB/s in all.

| 400 real records, mean 69 KB, on a busy machine | Smaller by | Compresses | Decompresses |
| --- | --- | --- | --- |
| LZ4 | 2.6 | 431 MB/s | 2,573 MB/s |
| zstd -1 | 3.2 | 236 MB/s | 820 MB/s |
| **zstd 1** | 4.2 | 205 MB/s | 701 MB/s |
| zstd 3 | 4.1 | 148 MB/s | 712 MB/s |

The leader compresses once for all followers. [Replication](replication.md) tells how that moved into the
stored record, and became a tree. The three ways were then run at 25,000 writes a second:

| Nodes | Push | Leader's pushes, MB/s | Write p50, ms | `LATEST` p99, ms |
| --- | --- | --- | --- | --- |
| 16 | Plain | 235 | 50 | 324 |
| 16 | Compressed (two runs) | 57, 58 | 29, 32 | 63, 58 |
| 64 | Plain | 503, which filled the link | Most failed | Failed |
| 64 | Compressed | 251 | 29 | 77 |
| 64 | Compressed, through relays (two runs) | 62, 69 | 23, 54 | 63, 109 |

The tree saves bytes, and here not CPU or time: the leader used 0.8 cores with it and 0.7 without.

## Why a fifth of the peak missed the read limit

The guess was Varve's own stalls: disk cache hits, documents, scans. Taking documents and scans away only moved
the reads' p99 in the median second from 19 ms to 14. So one client sent each kind of request in turn, under
that load, beside a bare TCP echo:

| From another machine, ms | p50 | p99 |
| --- | --- | --- |
| Bare echo | 1.7 | 4.2 to 6.2 |
| `PING` | 1.7 | 4.7 to 5.8 |
| A cached row | 1.7 | 3.8 to 5.1 |
| Any row | 1.8 | 4.9 to 5.6 |
| `LATEST`, with probes | 5.2 | 21 to 23 |

The network's own p99 takes most of the limit, and the probe took the rest: the leader's machine sent 23,000
packets a second, and its tunnel queued them. Three ways to answer `LATEST` were then run in turn.

| 16 nodes; p50 / p99 in ms | `LATEST` | Writes |
| --- | --- | --- |
| A fifth of the peak: probes, three runs | 5.4 to 6.1 / 21 to 26 | 14 to 16 / 42 to 63 |
| The same: read leases | 4.2 to 5.7 / 18 to 27 | 18 to 21 / 53 to 193 |
| A follower paused for 0.5 s in every 2: probes | 4.6 / 13 | 13 / 26 |
| The same: read leases | 3.6 / 22 | 16 / 67 |
| A follower 20 ms away: probes | 5.5 / 31 | 16 / 75 |
| The same: read leases, which that follower mostly did not get | 3.8 / 21 | 17 / 64 |
| The peak: probes | 23 / 94 | 42 / 150 |
| The peak: read leases | 44 / 242 | 133 / 549 |
| A later build, a fifth of the peak: probes | 4.7 / 15 | 13 / 27 |
| The same: lulls of 4 ms | 2.5 / 9.6 | 13 / 24 |
| The same: lulls of 8 ms | 2.0 / 12 | 17 / 32 |

Leases had won on one machine, and lost here. [Lulls](latest-reads.md) of 4 ms stayed.

## Cold nodes, 40 million rows

Sixteen nodes started with empty caches. The drivers scanned all rows, which took 30 to 50 s, and then offered
the peak.

| Build | Reads that failed | Commits a second | The store |
| --- | --- | --- | --- |
| Each node its own cache | Nearly all, for the whole 90 s | 158 | 26,000 gets a second of 16 KB, on 5.3 cores |
| A shared cache | 35%, mostly by second 32 | 16,400 | 14,000 gets a second of 30 KB until then |
| Homes fetch only whole units, from the start | 0.3% in 130 s | 24,900 | 1,100 gets a second for 26 s, then 220 |

The store could send all the data in 12 s as 1 MiB units. It was swamped only because busy nodes fell back to
single blocks, each of which cost it an eighth as much CPU for a thirtieth of the bytes.

## Reads at different timestamps took turns

In that last run, reads of the past waited 9 s on three nodes, where `LATEST` reads never passed 2 s. Pipelined
reads were fetched together only if they named the same timestamp. A third of misses went to a peer, at 10 ms or
more, so 175 reads a second were too many for one connection.

Giving each read of a group its own snapshot would have changed the path that every read takes. Instead
`ReadAhead` only brings the next 16 rows into the cache, and decides no answer. With a store 10 ms away, 100
such reads fell from 1.05 s to 0.067 s. In the same cold run, past reads' p99 fell to 0.7 s and failures to
0.02%, but `LATEST` reads then waited 5 s on four nodes: the machines were full either way.

## A dead leader kept its slot locked

One power cut at the peak left no leader for 14.8 s, where another had taken 1.1 s. Every follower's get of
the next slot had timed out, while their other requests to the store were answered. The guess was that the
leader had died halfway through sending that record, and that MinIO locks a name for the whole of a
conditional create. With curl alone, stopped in the middle of such a create, a get of the name waited 29 s,
and a get of another 2 ms. With `MINIO_IDLE_TIMEOUT=2s` it waited 1.2 s. Varve cannot go around the slot,
since the record may yet appear, so the cure is that setting. With it, seven more power cuts each had a leader
within 3.1 s. On loopback a killed process closes its connections, which is why no earlier test saw it.

## Uploads of tables delay the log

After a `STEPDOWN`, the new leader's flush and compaction sent 70 to 100 MB/s to the store, with 200
retransmissions a second, and the log took no record for 2 s. Lanes keep requests apart in the node, but not
on the link. A send buffer of 128 KiB for bulk uploads was tried, alternately, on six nodes at 25,000 writes a
second.

| | Without | With |
| --- | --- | --- |
| Writes' p99, ms | 164, 108 | 109, 598 |
| The longest write, ms | 368, 174 | 194, 841 |

Retransmissions and the dip in records were no smaller, so it was left out. [Pacing](pacing.md) cured it.

## The peak: from 1 s to 50 ms

The first five-minute run at the peak carried the rates, with a `LATEST` p99 of 1,032 ms and writes' of 1,491. At 1.5
times the peak half the writes failed. The leader's tunnel was 90% busy, so the first guess was its steady load of pushes and
reads.

| Tried, with 2 million rows; the median driver's p50 / p99 in ms | `LATEST` | Writes |
| --- | --- | --- |
| As it was | 20 / 133 | 49 / 827 |
| No clients on the leader | | p99 893 |
| `--fan-out 4` | No better | No better |
| [Uploads paced](pacing.md) | 18 to 21 / 82 to 315 | 49 to 71 / 229 to 901 |
| The same, with `--fan-out 4` | 21 / 91 to 104 | 49 to 52 / 188 to 475 |
| The same, with followers not spacing their writes | 18 / 87 | 45 / 434 |
| Uploads paced, and no clients on the leader | 12 / 41 | 27 / 76 |

So that guess was only half right. Taking load off the leader did nothing until the bursts had gone: in each flush the log
fell to between 9 and 35 records a second, with 100 to 600 retransmissions. Without Varve, one upload at line rate cut bare creates
from 130 a second to 80, three cut them to 33, and one paced at 20 MB/s did no harm.

The same held for every other burst: [copies of new tables](shared-cache.md#copies-on-a-narrow-link), scans that asked one
node for large pages, and [writes that nothing held back](overload.md). With all of those paced, the five-minute run gave
53 and 115 ms, and twice the peak was carried. The two runs had different machines, and the later one reads its scans as
many ranges, so the ratio is not all Varve's.

Holding a follower's writes until the next lull saved an eighth of the leader's packets and no time, and was taken out.
Two more ideas were dropped on paper. Lulls that slide with each record gain nothing at the median once the clocks'
uncertainty is counted. Pushing records before they are durable would need a second message to confirm each.

**What is left is mostly the network.** An echo in Python, at the same rate and with as many connections, has a p99 of
21 ms. Cubic was no better than BBR. That should have been measured first: an idle round trip of 1 ms had suggested that
the limit was within reach.

**A longer run is worse.** The second five minutes met heavy compaction, and two slow machines could not carry its copies
beside their reads. Compaction's pace grows while it runs without a break, and takes no account of followers. Then the
store's 24 GB filled, so this was seen only once.

## The 6 s waits

After some losses of a leader, `LATEST` reads waited 6.1 to 6.5 s, always on a few connections. The wait ended close to
when the driver stops sending, at 1,024 unanswered, which suggested that the server held replies until its input paused.
Reading the code showed no such path, and a read that is held for 3.5 s fails, which none had.

So a leader was paused 50 times for 1.4 s, with 250 connections to one follower from another machine, and `ss` watched
the sockets. The follower answered 46,000 held reads at once, in packets of 60 KB. In 92 samples a socket had lost the same
packet three or four times, many in step with each other, and the longest wait was 2.6 s. Six losses would explain the rest,
but were not seen. `TCP_RTO_MAX_MS` could cap the doubling at 1 s, but would also end a connection after seconds of silence,
not minutes. It was not tried.

## Mistakes of the experiments

- Three runs reported wrong answers because the next experiment had put a new, empty cluster at the same
  addresses during their final scan. None had counted any before that. For the last two, the first keys reported
  missing were then found in the old stores. The benchmark now checks the cluster's id.
- One driver reported 949 wrong answers in a `--rerun` at twice the peak. [The same was then reproduced](main-job.md):
  the previous run's closed sockets delivered its writes in doubt up to 13 s late.
- The first comparison with a slow follower sent it no reads, so it held no lease and showed nothing.
- Sixteen drivers each kept 32 batches in flight and scanned every key. They now share one bound and scan their
  own, and one load serves many runs.
- Ten drivers that load side by side drift apart, so their tables overlap and are compacted. With every node
  fetching each table too, that loaded 80,000 rows a second and was filling the store's disk. One driver and one
  node, on the store's machine, loaded 325,000.

## What is left

- Packets cost more than bytes here, and each tunnel had one core. A network without tunnels is needed to learn what
  Varve itself can hold.
- Let followers that fall behind with their copies slow compaction, and run the peak for an hour.
- Write latency at 4, 16 and 64 nodes was last measured before uploads were paced.
- Not tried: 400,000 documents, and MinIO on several machines.
