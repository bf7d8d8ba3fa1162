# Separate machines

What only showed with one node on each machine. [Running on separate machines](running-on-separate-machines.md) has the current figures, and [the last section](#the-runs-that-followed) those of that time.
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

## The runs that followed

These are of builds from before 0.2.0, with trusted clocks. Sixteen nodes
carried the peak on 40 million rows for five minutes with no wrong answer, no failure, and a read p99 of
48 ms. **No run was "held"**: at the peak's rate a bare TCP echo between these machines had a p99 of 21 ms,
and the limit is 7.5.

| Target | Result |
| --- | --- |
| The main job is held | Missed. [The rates are carried](#the-main-job), and so is twice the peak on fewer rows. |
| Read capacity grows at 85% of linear, toward 3.5 million a second | Met: [94% from 4 to 64 nodes](#scale), and 7.2 million |
| Write latency stays level | Missed. Its p50 rose by about half from 4 nodes to 16, and in one run of two again to 64. |
| The leader's CPU and bytes grow by at most 25% from 16 to 64 nodes | Met on the mean of three runs: -5% and +15%. The worst pair's bytes grew 27%. |
| The store serves each piece about once | Met: [12 GB for 16 cold nodes](#cold-nodes) |
| Cold nodes do not swamp the store or starve the log | Met for one node. With all 16 at the peak the log went on, but requests failed for 36 s. |
| No fault makes an answer wrong or loses a write | [Met](#faults-at-the-peak) |

### The machines

Virtual machines on AMD EPYC, with 4 GiB of memory a core, 24 GB of free disk, and Linux's BBR. There were
sixteen nodes of 5 cores, 14 drivers of 3, and one MinIO of 8. The network ran through tunnels, with an MTU
of 60,000, and a tunnel can use only one core. **Speeds vary between such machines and between runs, by up to
a factor of two.** Waits are in milliseconds, and each figure is from one run unless it says otherwise.

| Bare | These machines | A slower set of them |
| --- | --- | --- |
| Round trip, idle: p50 | 1.0 to 1.9 | 2.6 to 4.6 |
| Echo at a fifth of the peak's rate: p50, p99, p99 in the worst second | 1.1, 2.5, 3.6 | 2.0, 7.8, 11 |
| The same at the peak's rate | 2.6, 21, 26 | 6.7, 26, 30 |
| Sending to one host, and to three at once, in MB/s | 262, 574 | 46, 234 |
| Creates of 32 KiB, four at once: p50, and a second | 4.4, 696 | 9.2, 405 |
| Gets of 4 KiB a second, 64 at once | 5,788 | 3,829 |
| Gets of 1 MiB a second, eight at once | 385 | 94 |

The echo's figures are the median driver's, in Python.

### The main job

The nodes had two serving threads, 5 GiB of memory cache and 18 GiB of disk cache, which was filled first. There
were 40 million rows but only 20,000 documents, for want of disk. The run is from commit 644a632.

| The peak, for five minutes | A second | p50 | p99 | p99.9 | Longest | Limit, with the round trips |
| --- | --- | --- | --- | --- | --- | --- |
| `LATEST` reads | 259,875 | 11 | 53 | 154 | 635 | 12.5 for the p99.9 |
| Past reads | 86,625 | 5.3 | 24 | 86 | 402 | The same |
| Writes | 24,750 | 28 | 115 | 260 | 557 | 60.5 for the p99 |
| Documents | 3,750 | 15 | 78 | 188 | 1,326 | The same |

The reads' p99 was 32 in the median second and 283 in the worst, against a limit of 7.5. None of the 63
million answers and scanned rows that were judged was wrong. A driver judges only [its own keys](benchmark-in-full.md#a-running-cluster-from-several-machines)
exactly, and the others' for their bytes and order. Six scans of 10 million rows each kept their pace of 90 s, across 7 to 10 pickups. Varve used
1.4 cores on the leader and 1.0 to 1.3 on a follower, and the tunnels 0.6 to 0.7 more. The store took 430
creates and 390 gets a second.

At a fifth of the peak, over 42 s, the reads' p99 was 11 in the median second and 18 in the worst.

**The next five minutes were much worse.** That run used `--avoid-leader`. Compaction worked much harder, and
the tables grew to 14 GiB, about the most that [these disk caches keep whole](shared-cache.md#the-shared-cache). What each
follower took from its peers rose from 30 MB/s to 50 and then 80. The two slowest machines fell behind, with a read p99 of up
to 6.6 s for spells, while the other thirteen mostly had 20 to 130 ms. Then the store's disk filled, and the run was
abandoned. No answer was wrong. [Sizing](../docs/sizing.md) asks for 30 GiB of disk cache, which these machines lacked.

#### Raising the load

Short runs with 2 million rows. No request failed, and no answer was wrong.

| Times the peak | Machines, commit | Reads, commits a second | `LATEST` p50, p99 | Writes' p50, p99 |
| --- | --- | --- | --- | --- |
| 2 | These, ba3e1f6 | 693,000, 49,300 | 46, 174 | 101, 1,016 |
| 1 | Others, ff2b447 | The full rates | 24, 117 | 63, 182 |
| 1.5 | The same | The full rates | 54, 181 | 131, 295 |
| 2, with `--avoid-leader` | The same | The full rates | 39, 281 | 100, 549 |

The first row is void, since the drivers were themselves 11 ms late. The other rows give the median driver's waits.

**The bottleneck is the leader's link**, which carries every write, the log, and the leader's share of the
reads. In runs at the peak, at commit a53f65b, keeping clients off the leader took its tunnel from
75% busy to 35%. The p99 of `LATEST` fell from 82 or more to 41, and that of writes from 229 or more to 76.
[`/readyz/follower`](../docs/operations.md#monitoring) routes clients that way. `--fan-out 4` gained nothing.

### Scale

Rows in memory, with no documents or scans, in runs of about 10 s. The first three groups have two runs on
4-core nodes, at commit 1c08235. The last has three, with followers of 2 cores, at 0094fbf.

| | 4 nodes | 16 nodes | 64 nodes |
| --- | --- | --- | --- |
| **120,000 reads a second offered to each node, and 2,000 writes in all** | | | |
| Millions of reads answered a second | 0.47, 0.48 | 1.87, 1.86 | 7.13, 7.20 |
| **55,000 reads for each node, and 25,000 writes** | | | |
| Millions of reads answered a second | 0.22, 0.22 | 0.88, 0.88 | 3.50, 3.45 |
| `LATEST` p50 | 11, 10 | 16, 18 | 16, 26 |
| Write p50 | 26, 22 | 31, 40 | 31, 52 |
| **5,000 reads for each node, and 25,000 writes** | | | |
| Write p50 | 23, 16 | 29, 32 | 23, 54 |
| Write p99, on the worst driver | 256, 47 | 672, 135 | 451, 145 |
| **The same load: the leader** | | | |
| Varve's cores | 1.00, 1.19, 1.09 | 1.11, 1.14, 1.14 | 1.01, 1.13, 1.08 |
| Records and replies to followers, MB/s | 11, 11, 11 | 57, 57, 57 | 79, 70, 74 |
| All that it sent, MB/s | 29, 42, 33 | 80, 86, 90 | 99, 94, 101 |

The reads that were not answered were never sent, because 1,024 were already waiting on their connection. The
limit was the drivers and their links, with Varve at about one core a node or less, so these capacities are
lower bounds. They are far past the limit on waits.

Killing and restarting a relay among 64 nodes cost the others no failure. Their longest wait in that run was
0.27 s. [The simulator](simulation.md) runs 256 nodes.

### Cold nodes

The main job's nodes and data, with [the shared cache](shared-cache.md#the-shared-cache), at commits 644a632 and ba3e1f6.
Times run from the nodes' start.

| Starting with an empty disk | Ready after | Then | From the store |
| --- | --- | --- | --- |
| One node, at a fifth of the peak | 0.5 s | No request failed there. Its reads' p99 was about 2 s for 5 s, under 30 ms in most seconds from 22 s, and as before the restart from 81 s, when it held all tables. Like its peers, it never met the limit. | 0.1 GB, and 13 from peers |
| All 16, idle | 0.3 to 0.5 s | Every node held all tables after 68 to 96 s. | 12.1 GB |
| All 16, at the peak | 1.5 to 6.4 s | Most requests failed for 19 s, and some for 36 s. The backlog was gone after 42 s. The reads' p99 then stayed near 115 ms, while the disks filled at about 60 MB/s. | 14.5 GB in 30 s, at up to 7,700 gets a second |

The last run kept one leader throughout, and none of its 48 million judged answers was wrong. Without the shared cache,
4-core nodes did not recover in 90 s, and made 26,000 gets a second.

### Faults at the peak

Sixteen nodes with 2 million rows, 4,000 documents and a 1 s lease, at commit ba3e1f6. **None of 25 million
judged answers was wrong**, and the final scans found every acknowledged write. A power cut dropped the machine's
unsynced writes, MinIO's and the caches' alike. Faults lasted 2 to 8 s.

The waits are the longest that were answered for rows, in seconds, on the nodes that were not struck. Nothing is
retried, so requests to a dead or cut-off node also failed.

| Fault | `LATEST` | Past reads | Writes | Failed on those nodes |
| --- | --- | --- | --- | --- |
| None | 0.1 | Under 0.1 | 0.2 | 0 |
| Power cut: the leader | 1.5 | 0.1 | 1.6 | 0 |
| Power cut: a follower | 0.1 | 0.1 | 0.2 | 0 |
| Power cut: the store | 2.8 | 0.3 | 3.5 | 11,500, over 6 s |
| Power cut: the store and every node | 12 | 12 | 7.4 | Most until 3 s after they started, and some for 17 s |
| A follower cut off from peers and store | 0.2 | 0.3 | 0.2 | 7, on one node |
| The leader cut off from its peers | 1.4 | 0.3 | 1.5 | 0 |
| The same, only in what it sends | 1.4 | 0.2 | 1.5 | 0 |
| The leader cut off from the store | 0.9 | 0.6 | 1.4 | 0 |
| The leader paused, and resumed | 1.5, and 6.4 for one driver at one node | 0.2 | 1.5 | 29, the same |
| `STEPDOWN`, the best and worst of five | 0.2, 0.5 | 0.2, 0.5 | 0.2, 0.4 | 0 |
| The leader's disk at 20 operations a second | 0.2 | 0.1 | 0.3 | 0 |
| The leader's clock an hour ahead, and back | 0.2 | 0.1 | 0.4 | 0 |
| 2% of every node's packets lost | 0.4 | 0.4 | 0.4 | 0 |
| All 16 restarted, 3 s apart (all nodes counted) | 1.0 | 1.0 | 0.9 | 2,600 of 21 million |
| A machine destroyed, and an empty one started 48 s later | 0.4 | 0.3 | 0.3 | 0 |

The cut-off follower refused 138,000 `LATEST` reads, and served over nine in ten of its past reads. The empty
machine was ready 2.9 s after it started. In a worse run, on other machines and at commit 999827f, the faults that change the
leader held writes for up to 3.1 s, a rolling restart held reads for 3.5 s, and the store's power cut failed
133,000 requests. With MinIO's default idle timeout, one power cut of the leader cost 15 s.

### Known limits

- After a change of leader, all the held reads are answered at once. Where that burst overflows the network's queues,
  a connection can lose the same packet several times, and TCP doubles its wait each time. That is the likely cause
  of the 6.4 s above.
- A node that is copying tables answers more slowly, since the copies share its link.
- One MinIO server was the whole store, and no run had the full 400,000 documents.
