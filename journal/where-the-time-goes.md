# Where the time goes

`bench/time_spent/run` samples every machine, process and thread during a run, and sums up the timed part. Waits are in ms.
A thread's figure is the cores that it ran for, plus those that it spent ready and waiting for one.

## The question for separate machines

On one machine the leader borrows idle cores, and the store shares them. On sixteen machines of 4 cores, 0.4.0 refuses a third of the writes.
What fills the leader's machine there, and what does a request wait for? Only separate machines can show that, and only the full job
has the leader's real fan-out: 16 nodes, 14 drivers and one store.

## 0.4.0 on sixteen machines

One run of c50b8c8e with default settings: 40 million rows, the peak for five minutes, and 20,000 documents, since the store's disk held no more.
These were virtual machines: 16 nodes of 4 cores with `--threads 2`, 5 GiB of memory cache and 18 of disk, 14 drivers of 3 cores, and one MinIO of 8.
Their traffic ran through tunnels, which took about 1.4 cores of each node, at a higher priority. Such machines vary twofold.
No answer of 58.9 million was wrong. **2.6 million requests failed, 27% of writes among them.**

| Phase | The limit, and how it is counted | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Loading, by driver | 44 s: each node must receive 11.5 GB of tables, at the 262 MB/s that such a link once carried | 513 s | 532 s | 539 s | No tail. All waited for one log, which took 81 records a second. |
| The peak: each node's read p99 | 38: the floor, on the same machines just before | 2,290 | Failed | Failed | Not traced. Those two nodes had 27 and 28% of their time idle, like the rest. |

| Request | The limit for the p50, and how it is counted | p50 | p99 | Times the limit |
| --- | --- | --- | --- | --- |
| The floor | | 5.2 | 38 | |
| A read of the past | 5.2: the floor | 11 | 1,475 | 2.1 |
| `LATEST` | 9.2: and two round trips of 2 ms between nodes | 63 | 4,653 | 6.8 |
| A write | 20: the floor, one round trip, and three requests of 4.4 ms, as an idle MinIO once took | 696 | Failed | 35 |

| Machine | Computing | Kernel, mostly sending | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Loading: the leader | 27% | 26% | 0% | 8% | 39% |
| Loading: a follower | 11% | 26% | 0% | 20% | 43% |
| Loading: the store | 18% | 21% | 4% | 5% | 52% |
| The peak's first half: the leader | 25% | 47% | 0% | 9% | 19% |
| The peak: the mean follower | 17% | 46% | 0% | 9% | 28% |
| The peak: the store | 19% | 21% | 5% | 32% | 24% |

| The leader, before the lead first moved | Cores |
| --- | --- |
| Serving | 0.50 + 1.13 |
| The store's client and the disk cache | 0.30 + 0.99 |
| Protocol | 0.21 + 0.46 |
| Proofs | 0.11 + 0.41 |
| Flushes, compaction and packing | 0.20 + 0.46 |

**They mostly waited.** No machine was full, and Varve used only 1.3 of the leader's cores, so "the leader's machine is full" was the wrong reading. Its threads waited for a core over twice as long as
they ran, beside the tunnel. Every request to the store pays for that twice, there and at a store that lost a third of its time to its host: a look took 23 ms, and a create 55.
A commit is four of those in a row, and four records fly at once, so the log moved at 26 records a second and writes queued for 0.5 s. `LATEST` took one look, since every write had `NOTAFTER`.
So the cure is in how nodes coordinate: no store request for a read, fewer in a row for a commit, and more records at once.

## With deputies, `MAXTS` and the wider log

Those three changes do that. Do the refusals end on the same kind of machines, and what is waited for next?

One run of 0bfd7546 with default settings, set up as above, but for four minutes, so that the store's disk would last. These were other machines, and slower: the floor had 8.0 and 62, and the host took 1.6 cores of the
worst driver's 3. So the run is void, and is no fair pair with the first. No answer of 56.5 million was wrong. **619,000 requests failed, 5.5% of writes among them.** The lead stayed put, and two panels were named in all.

| Phase | The limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Loading, by driver | 44 s | 436 s | 443 s | 443 s | No tail |
| The peak: each node's read p99 | 62 | 496 | Failed | Failed | A slower machine. The last lost 41% of its time to its host, and had 42% of all failures. The next had a disk that stalled for over 0.5 s, as five others did. |

| Request | The limit for the p50 | p50 | p99 | Times the limit |
| --- | --- | --- | --- | --- |
| A read of the past | 8.0 | 23 | 3,867 | 2.8 |
| `LATEST` | 12 | 73 | 6,488 | 6.1 |
| A write | 23 | 438 | Failed | 19 |

| Machine | Computing | Kernel, mostly sending | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| The leader | 28% | 47% | 0% | 9% | 16% |
| The mean follower | 20% | 46% | 1% | 12% | 21% |
| The store | 30% | 25% | 4% | 17% | 23% |

**The refusals fell fivefold, and reads gained nothing.** In one look at three followers, a round trip to a peer took 8 ms, and to a client or the store 17 to 21, against 2 when idle. Each node sent 63 MB/s through its tunnel, and 30 of that was tables and documents for its peers.
The leader's threads still waited for a core two to four times as long as they ran. So over half of the vouches were late, 809 a second, and each sent a look to the store after all. A create of the log took 67 ms.

What stands in the way, in order: the peers' copies of tables and documents, which fill the tunnels that proofs must cross; the leader's own clients, which take 0.59 of a core ahead of its log; and one slow machine, whose clients have nowhere else to go.

## The question for one quiet machine

With disk caches the reads' p99 is two to four times as long, and nobody had traced why. It shows only at the peak, with all 32 cores to the job.

## The tail on one machine

Sixteen nodes at the peak for 32 s, with 2 million rows, 20,000 documents and 1 GiB of disk cache each. There are two causes, and neither is the one that was suspected.

**Near, the caches and the log share one disk.** These are single runs of 0.4.0, on a host that took 1.2 to 1.5 cores.

| | Disk writes, MB/s | Time waiting for the disk | A create of the log | Reads' p99 |
| --- | --- | --- | --- | --- |
| No disk caches | 62 | 2% | 1.6 | 6.3 |
| Disk caches | 156, which seems to be all that it could take | 28% | 489 | Failed |

Sixteen copies of each table are written to the disk that must sync the log. Real nodes have a disk each. It ends when a node copies only its own ranges.

**Far, records come in bursts.** The log moves 35 records a second, of 700 rows each, and confirms them in order, so one slow request releases several at once.
A node spends 1.25 µs on each write of a record, and by estimate 15 on each reply to a writer. Its serving thread is already 74% busy, so a pile of requests drains at a quarter of its speed.
Turns of over 2 ms took 1,450 to 1,660 ms a second on all nodes together, against 106 near, and a run with no documents had no fewer. This fits the bursts, but no trace of single turns was got.

| Far, with deputies and `MAXTS`, in three runs | Cores |
| --- | --- |
| The machine | 77% busy: 31% computing, 46% in the kernel |
| A follower | 0.97: serving 0.74, sharing 0.13, the store's client and the disk 0.06, vouching 0.03 |
| The leader | 2.4: proofs 0.88, serving 0.64, protocol 0.55, the store's client 0.16, flushes 0.08 |
| The generator | About 6 |

Two cures were tried against it, each in three alternating runs on a quiet machine, where the floor's p99 was 1.3. Neither was kept.

| Change | Reads' p50 | Reads' p99 | Verdict |
| --- | --- | --- | --- |
| None, with no deadlines | 2.8, 2.6, 3.5 | 17, 14, 20 | |
| [Apply records on a thread of their own](patches/no-ride.patch) | 3.0, 4.4, 4.5 | 16, 22, 23 | Worse. The serving thread falls to 0.60, but the other takes 0.19, and both then wait for cores. |
| None, with `MAXTS` | 2.8, 2.6, 2.7 | 17, 14, 13 | |
| [Ask for proofs every 1.2 ms, and vouch every 0.4](patches/spaced-proofs.patch) | 3.3, 3.0, 2.9 | 16, 13, 13 | The leader saves 0.15 of a core. That is not worth 0.35 ms on every fresh read, or a quarter of the rate for a client that waits for each reply. |

**Wrong guesses.** That documents hold up the serving thread: see above. That the host's first touch of the page cache stalls it: `host` turns took under 6 ms a second in quiet runs.
That the leader's proofs thread scans every write with a deadline: it keeps one entry for a batch, and its time is system calls.

**What stands in the way.** A follower's serving thread takes 26 µs a request, of which 14 are the floor's, and one thread has no room for a burst. Next:
confirm small batches as they come, which a panel that syncs the log would do, or else release a burst one record at a time. Then copy less, through owners of ranges.

## Far, at full size

0.4.0 and f13b6b73 ran in turn on a quiet machine, three times each, with 40 million rows and 2 GiB of disk cache a node, for 75 s. [Performance](figures-at-f1ebd51d.md#a-store-25-ms-away) has the commands.
Each had its own defaults: `NOTAFTER` and no deputies, against `MAXTS` and two. No answer was wrong. **Both overloaded the machine, and the newer build failed more:** 1.0 to 1.4 million requests, against 0.02 to 0.4 million.
Its leader changed 2, 3 and 3 times, and that of 0.4.0 never. All six runs are void, since 1% of requests left the generator 0.9 to 3.2 s late or more. The waits include that.

| Request | Build | The limit for the p50, and how it is counted | p50 | p99 | Times the limit, in the median run |
| --- | --- | --- | --- | --- | --- |
| The floor | Both | | 0.76 to 0.81 | 1.2 to 1.3 | |
| A read of the past | 0.4.0 | 0.78: the floor, if most are cached | 17, 24, 16 | 3,408, 6,029, 2,654 | 22 |
| | f13b6b73 | The same | 32, 24, 21 | Failed, 8,913, failed | 31 |
| `LATEST` | 0.4.0 | 26: the floor, and one request to the store | 55, 62, 52 | 3,932, failed, 3,211 | 2.1 |
| | f13b6b73 | 0.78: the floor, counting nothing for round trips within one machine | 44, 32, 28 | Failed in all | 41 |
| A write | 0.4.0 | 26: the floor, and one request to the store | 252, 299, 254 | 4,981, failed, 2,294 | 9.8 |
| | f13b6b73 | The same | 236, 197, 193 | Failed in all | 7.6 |

| Each node's read p99 | The limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.2: the floor | 3,640, 6,420, 3,080 | 4,520, failed, 3,700 | 4,780, failed, 4,260 | Not traced. Where the last has a figure, it is within 1.4 times the median node's. |
| f13b6b73 | The same | 10,200, failed, failed | Failed in all | Failed in all | Not traced |

| The machine | Computing | Kernel | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 49 to 52% | 40 to 42% | 1% | 0% | 8 to 9% |
| f13b6b73 | 50 to 51% | 40 to 41% | 0 to 1% | 0% | 8 to 9% |

Each figure below is the median of three runs. The leader is the node that led at the end, so for f13b6b73 its figures include some time as a follower.

| Cores | A follower, 0.4.0 | A follower, f13b6b73 | The leader, 0.4.0 | The leader, f13b6b73 |
| --- | --- | --- | --- | --- |
| Serving | 0.70 + 0.24 | 0.67 + 0.29 | 0.68 + 0.24 | 0.63 + 0.32 |
| Sharing | 0.47 + 0.42 | 0.44 + 0.48 | 0.26 + 0.44 | 0.26 + 0.47 |
| The store's client and the disk cache | 0.10 + 0.20 | 0.15 + 0.34 | 0.36 + 0.52 | 0.25 + 0.51 |
| Protocol | 0.05 + 0.09 | 0.06 + 0.11 | 0.33 + 0.39 | 0.32 + 0.38 |
| Proofs | | 0.02 + 0.03 | 0.20 + 0.36 | 0.38 + 0.33 |
| All that it ran | 1.35 | 1.34 | 2.02 | 1.96 |

**The shared cache takes the cores that were spare.** With 2 million rows a follower used 0.97 of a core, 0.13 of it for sharing, and 23% of the machine was idle. Here each follower fetches over 40 MB/s from its peers,
and sharing takes 0.44, or nearly 5 cores more in all. A serving thread is then running or waiting for a core about 95% of the time, so it has almost nothing with which to clear a queue.

**Deputies did take the store out of most fresh reads.** The leader's looks fell from 471 to 506 a second, to 103 to 118, and `LATEST` is now 7 to 12 ms behind a read of the past, where it was 37 to 38.

**Those runs do not show why the newer build loses its leader.** Deputies, `MAXTS` and the wider log all differ, and no run parted them. Neither the nodes' logs nor the failures' error words were kept.
A follower's mean read of the store took 113 to 129 ms, against 31, 90 and 40, but that may be the effect as well as the cause. The worst run of 0.4.0 failed 432,000 requests with no change of leader, so failovers need not explain all.

## Why does the lead move there?

That is a question for a quiet machine of 32 cores, with the nodes' logs kept, with deputies and without.

These are single runs of 40 s, far, with 5 million rows, 192 MiB of memory cache and 256 of disk, which share about as much as the full job. The host took 0.4 to 3 cores. No answer was wrong.

| Build | Deputies | Changes of leader | Requests that failed | Gets that were dropped unsent |
| --- | --- | --- | --- | --- |
| 2bb57ee3 | 2 | 2, 2 | 895,000, 786,000 | 291,000, 330,000 |
| The same, with `NOTAFTER` | 2 | 1 | 653,000 | 98,000 |
| 2bb57ee3 | 0 | 0, 0 | 5,000, 0 | 7,000, 0 |
| 0.4.0 | 2 | 1 | 219 | 44,000 |
| 0.4.0 | 0 | 0 | 0 | 0 |

**The store's queue of new connections overflows.** The kernel counted 156,000 overflows in the first two runs. In the three with deputies of 2bb57ee3, the log stood still for seconds, followers stood for that reason, and their own claims could not reach the store either.
It came in all four runs with deputies and in none of three without, and costs the newer build far more.

The first guess was that a get which loses to a late peer is dropped with its connection. That was wrong: the dropped gets in the table were never sent. [The cause and the fix](overload-and-waking.md#the-flood-of-connections) lie in the copies of slow requests.

## Far, at full size, at 35d57a81

Since 3d1d9db4, the flood is fixed, the log and proofs have short slices, and ranges have [owners](owners.md). The two ran in turn on a quiet machine, three times each, with 40 million rows and default settings, for 75 s.
[Performance](figures-at-f1ebd51d.md#a-store-25-ms-away) has the commands. The newer build's reads had a p99 of 23, 19 and 51, and 55, 63 and 115 in the worst second. No answer was wrong. **Nothing fails now, and the lead stays put, but the peak is not held.**
No run parted the changes, so the gain is of all together. Where a cell has three figures, they are the runs in order. A thread's figure is the median run's.

| | The limit, and how it is counted | 3d1d9db4 | 35d57a81 | Times the limit, in the median run |
| --- | --- | --- | --- | --- |
| Verdict | | Void, void, void | Not held, not held, void | |
| Failures, in millions | 0 | 2.9, 1.1, 3.3 | 0, 0, 0 | |
| Changes of leader | 0 | 3, 2, 4 | 0, 0, 0 | |
| Loading, in s | Not counted | 157, 150, 149 | 142, 139, 147 | |
| A read of the past: p50 | 0.80: the floor, if most are cached | 55, 30, 145 | 1.8, 1.6, 4.4 | 2.2 |
| Its p99 | 1.3: the floor | Failed in all | 18, 12, 40 | 14 |
| `LATEST`: p50 | 0.80: the floor, with nothing for round trips within one machine | 78, 41, 532 | 4.0, 3.5, 8.3 | 5.0 |
| Its p99 | 1.3: the floor | Failed in all | 24, 20, 54 | 19 |
| A write: p50 | 26: the floor, and one request to the store | 295, 231, 1,360 | 141, 139, 156 | 5.4 |
| Its p99 | 101: the same, at their p99s | Failed in all | 311, 252, 274 | 2.7 |
| Each node's read p99: half | 1.3: the floor | Failed in all | 22, 18, 49 | 18 |
| 90% | The same | Failed in all | 26, 22, 58 | 21 |
| The last | The same | Failed in all | 27, 32, 78 | 26 |
| The machine: computing | | 51 to 53% | 36 to 38% | |
| In the kernel, mostly sending | | 36 to 40% | 44 to 47% | |
| Waiting for the disk | | 1% | 0% | |
| Idle | | 7 to 9% | 15 to 18% | |
| Cores that the host took | | 0.28, 0.01, 0.23 | 0.01, 0.01, 0.66 | |
| A follower: µs a request | 13.6: the floor | 57.0, 58.3, 55.6 | 47.0, 46.5, 45.5 | 3.4 |
| Serving | | 0.63 + 0.33 | 0.76 + 0.13 | |
| Sharing | | 0.42 + 0.51 | 0.23 + 0.24 | |
| MB/s from its peers | | 39, 43, 38 | 8, 5, 7 | |
| Gets from the store a second | | 477, 494, 1,408 | 44, 53, 41 | |
| The leader: all that it ran | | 1.90 | 2.65 | |
| Serving | | 0.62 + 0.34 | 0.79 + 0.11 | |
| Proofs | | 0.31 + 0.33 | 0.66 + 0.18 | |
| Protocol | | 0.32 + 0.37 | 0.47 + 0.28 | |
| Sharing | | 0.27 + 0.48 | 0.37 + 0.36 | |
| Late vouches a second | | 64, 54, 33 | 7, 5, 12 | |
| The generator's cores | | 5.0, 5.1, 4.2 | 7.3, 7.3, 7.0 | |

The old build's leader is the node that led at the end. That build failed early in each run, and in the last 25 s the worst p99 of each five seconds was 141 to 451. So a longer warm-up would flatter it.

**Reads wait for busy threads.** A serving thread runs or waits for a core 89% of the time, so it clears a burst slowly. Turns of over 2 ms took 2.5 to 4.2 s of work a second on all nodes together, and 0.3 to 1.4 of waiting for a core.
The margin is thin: in the third run the host took 0.66 of a core, and the reads' p50 and p99 doubled. Size now matters little, since 2 million rows give a p99 of 14 to 20. With 82% of reads routed, a read makes 0.075 fetches from peers.

**Writes wait for the store.** The log moves 38 records a second, and a create or a look takes 31 ms. So the median write waits for as long as four or five requests in a row.

**Why the last were last.** In two runs it was the leader, which has more work: it runs 2.4 times a follower's cores, and its even share of the reads is not routed. In the first it was a follower with the mean load, 4% behind the 90% mark. There is no long tail of nodes.
Seconds with a pickup had a median p99 of 31, 18 and 52, against 17, 17 and 37 for the others. Each run's worst second came in its first ten, soon after the load, and was not traced.

**With `durability deputies`** the median write takes 38, 35 and 46 ms, but the p99 is no better, at 252, 1,008 and 258. The reads' p99 is worse, at 45, 51 and 57, and all three runs are void.
The panel confirmed 143 to 173 batches a second, and the leader's protocol thread rose to 0.59 + 0.22. These runs began with new caches, and one disk took the seats' syncs and 310 to 388 MB/s of writes, so they do not show what a disk for each node would give.

**Features that are not used cost nothing that these runs can show.** With 2 million rows, a follower's request took 34.7, 34.6 and 36.5 µs near, against 35.8, 35.2 and 35.0.
Far it took 42.4, 42.4 and 43.5, against 42.0 and 42.9 in two runs. That is within 2% by the medians, but it is the sum of users, the feed, expiry and filters with every other change, and runs differ by up to 5%.

**What to do next,** in order:

1. Give the serving threads room, which is what stands in the way. A request takes them about 32 µs, against the floor's 14. Try releasing a burst of records one at a time, and routing conditional writes, whose lookups go to peers.
2. Trace a write's 140 ms, request by request, and the 1 s tail with `durability deputies`.
3. Give the leader no clients, as Varve's own clients already do, and find what its sharing thread does with 0.37 of a core.
4. Repeat on separate machines, where the generator's 7 cores and the shared disk drop out. Near, at full size, was not run either.

## Sixteen machines again, with owners

The last run on separate machines failed 5.5% of writes, with the tunnels full of peers' copies. Ranges now have owners, who also compact them, and reads are routed.
Do the failures end, and is `LATEST` within 2 and 3 times the floor? And does `durability deputies` keep every acknowledged write through real power cuts, which one machine cannot make?
It takes the same 31 machines to compare with the last run.

One run each of 8473f81c. Unlike the last, it had the nodes' default caches and threads: 1 GiB of memory, 10 of disk, and four serving threads. One node on the store's machine loaded the rows, and the sixteen then filled their disks, which showed [a bug](bugs/ranges-begin-behind-a-stale-queue.md).
**These machines were the worst yet.** The floor had a p50 of 13 and a p99 of 250. Replacing the four nodes from which their hosts took most gave 10 and 254, since the crowding moved about. So this is no fair pair with the last run, and **it cannot say whether the build is worse or only the machines.**

**Both targets are missed, and more writes failed than ever: 60%.** No answer of 52 million was wrong, and the lead stayed put.

| Request | The limit for the p50 | p50 | p99 | Times the floor: p50, p99 |
| --- | --- | --- | --- | --- |
| A read of the past | 11: the floor | 21 | 3,539 | 2.0, 14 |
| `LATEST` | 14: and two round trips of 2 ms | 78 | 4,325 | 7.5, 17 |
| A write | 26: the floor, one round trip, and three idle requests to the store | Failed | Failed | |

Half of the nodes had a read p99 within 2,360. It failed on the leader and one follower.

| Machine | Computing | Kernel, mostly sending | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| The leader | 27% | 44% | 0% | 12% | 17% |
| The mean follower | 22% | 41% | 0% | 12% | 25% |
| The store | 30% | 23% | 4% | 21% | 21% |

A second run of 150 s sent the leader no clients. Its first minute shows what they cost, on the same machine:

| The leader | With its sixteenth of the clients | With none, in the first minute |
| --- | --- | --- |
| Serving | 0.64 + 2.43 | 0.05 + 0.09 |
| Protocol | 0.17 + 0.55 | 0.37 + 0.27 |
| The log's requests to the store | 0.11 + 0.46 | 0.26 + 0.28 |
| Proofs | 0.14 + 0.56 | 0.23 + 0.31 |
| MB/s from its peers | 13 | 1 |
| A create of the log, and a look | 146, 47 | 51, 15 |
| Commits a second | 10,000 | 22,600 |
| Writes that failed | 60% | 3% |

**Writes waited for the log, and the log for a core.** The leader owns no range, so its 20,000 reads a second are not routed, and in one sample made 3,600 fetches from peers. Its tunnel took 1.3 cores at a higher priority.
The log's threads got half the time that they take without clients, and moved 11 records a second in that sample, against 33. Followers shed the writes that did not fit.

**Owners did cut the copies.** A follower took 13 MB/s from its peers, or 8 in the second run, where the last run had 30. It still sent 50 MB/s, mostly replies, and its serving threads waited twice as long as they ran.

**A starved leader keeps the lead.** After that first minute its host took 62 to 68% of its machine. It went on answering, so it was replaced only 80 s later. In the last 90 s, 56% of writes failed, and 35% in the whole run.

**What to do next,** in order:

1. Have a leader whose log waits for a core refuse or slow its own readers, or run its serving threads at a lower priority. Short slices for the log were not enough.
2. Have a leader step down when it has long been short of CPU and a follower is not.
3. Run the last build and this one in turn, on machines whose floor is steady, and with two serving threads beside four.

**Power cuts.** With `durability deputies`, at half the peak, the leader, then all seats, then all nodes lost their unsynced writes. [Separate machines](running-on-separate-machines.md#power-cuts) has the times. Each time the seats held one or two records that the store lacked, and none was lost.
No machine rebooted, so the wait of 32 s after a reboot was not tried, and the store was not cut. Requests failed between the cuts too: 3.3 million in all, 1.5 million of them on the starved machine above.

## A carrier's load on one machine

How much of a million reads and 100,000 writes a second do 32 cores carry, when each of 16 nodes caches a tenth, and what breaks first? That needs a machine with nothing else on it.

**The 100 million rows were not run.** They need 46 GB of disk and about 80 of memory, and the machine had 24 and 64. So this is `bench/scale/run carrier --size 0.3`, once, at 8473f81c: 30 million rows, loaded in 113 s, and 0.9 GB of disk cache for each node.
A node's 1 GiB of memory is then as large as its disk, which flatters it. Each step was timed for 45 s, which cannot show that tables stay level. No answer was wrong. [Sizing](sizing.md#a-carriers-load) has the rates and waits.

| Reads and writes offered, in thousands | 250, 25 | 500, 50 | 100, 100 | 1,000, 100 |
| --- | --- | --- | --- | --- |
| The machine: computing, kernel, withheld, idle, in % | 27, 32, 16, 25 | 42, 33, 6, 20 | 45, 26, 1, 27 | 57, 24, 0, 18 |
| A follower's serving thread | 0.62 + 0.11 | 0.78 + 0.08 | 0.60 + 0.22 | 0.76 + 0.12 |
| The leader's serving thread | 0.62 + 0.20 | 0.75 + 0.21 | 0.54 + 0.34 | 0.63 + 0.35 |
| Its protocol thread | 0.42 + 0.26 | 0.48 + 0.37 | 0.55 + 0.42 | 0.52 + 0.45 |
| The generator | 5.1 + 4.1 | 5.6 + 5.2 | 3.5 + 6.9 | 4.1 + 5.9 |
| A `LATEST` read's mean wait within a follower, and within the leader | 5.6, 10 | 6.6, 268 | 12, 15 | 18, 2,241 |
| Nodes' read p99: half, 90%, last | 108, 113, 168 | 471, 520, 2,750 | 164, 221, 227 | 29,400, failed, failed |
| Peer fetches for a read, with the lookups of writes | 0.10 | 0.09 | 0.75 | 0.14 |
| Table bytes that a node copied for a write | 22 | 23 | 32 | 103 |

**The leader's own readers break first,** as on separate machines. At half the carrier's load its serving thread was running or ready 96% of the time, and it fetched 26 MB/s from its peers.
**Then its protocol thread,** which ran or was ready 97% of the time, stopped commits at 67,000 to 69,000 a second. Compaction had no backlog left after those steps' checks.
The generator waited for cores about as long as it ran, or longer, so most of the reads' tail is outside the nodes. In the last step it could not send all that was due, so that step shows only that the machine is too small.

## Near and far, at full size, at f1ebd51d

d3e9ee37 and f1ebd51d ran far in turn on a quiet machine, three times each, with 40 million rows and default settings, for 75 s. Then the newer ran near, once, for five minutes.
[Performance](figures-at-f1ebd51d.md#method) has the commands and each run's waits. No answer was wrong, nothing failed, and the lead stayed put. **Far, the reads' p99 fell from 22 to 36 ms to 13 to 15, but the peak is held neither far nor near.**
No run parted the changes, so the gain is of all together. [Previews](previews.md#what-each-change-gains) has each by itself. There was no time for `durability deputies`. A thread's figure is the median of its runs.

| | The limit, and how it is counted | Far, d3e9ee37 | Far, f1ebd51d | Near, f1ebd51d | Times the limit: far, near |
| --- | --- | --- | --- | --- | --- |
| A read of the past: p50 | 1.05: the floor | 2.7, 1.8, 1.7 | 1.7, 1.7, 1.8 | 1.5 | 1.6, 1.4 |
| Its p99 | 1.65: the floor | 30, 21, 17 | 10, 9.6, 11 | 6.5 | 6.2, 4.0 |
| `LATEST`: p50 | 1.05: the floor | 6.0, 4.0, 3.7 | 3.2, 3.2, 3.4 | 2.1 | 3.1, 2.0 |
| Its p99 | 1.65: the floor | 37, 26, 23 | 14, 14, 16 | 8.7 | 8.6, 5.3 |
| A write: p50 | 26 far and 3.0 near: the floor, and one create | 143, 141, 139 | 143, 145, 145 | 6.7 | 5.6, 2.3 |
| Each node's read p99: half | 1.65: the floor | 35, 25, 21 | 13, 13, 15 | 7.9 | 7.8, 4.8 |
| 90% | The same | 40, 31, 24 | 15, 16, 18 | 9.2 | 9.7, 5.6 |
| The last | The same | 49, 45, 319 | 45, 22, 20 | 9.5 | 13, 5.7 |
| The median second's p99, with a pickup | | 40, 36, 21 | 17, 14, 20 | 7.5 | |
| Without | | 26, 17, 17 | 9.6, 10, 12 | 6.1 | |
| A follower: µs a request | 12.6: the floor | 47.4, 46.2, 45.9 | 44.0, 44.5, 45.1 | 36.4 | 3.5, 2.9 |
| Serving | | 0.75 + 0.13 | 0.77 + 0.09 | 0.81 + 0.01 | |
| Sharing | | 0.23 + 0.24 | 0.17 + 0.12 | | |
| The leader: serving | | 0.78 + 0.11 | 0.80 + 0.10 | 0.61 + 0.07 | |
| Protocol | | 0.47 + 0.26 | 0.51 + 0.19 | 0.94 + 0.02 | |
| Proofs | | 0.66 + 0.18 | 0.71 + 0.13 | 0.72 + 0.05 | |
| Sharing | | 0.37 + 0.36 | 0.33 + 0.29 | | |
| Work in turns of over 2 ms, in s a second on all nodes | | 3.3, 2.7, 2.5 | 1.3, 1.4, 1.9 | 0.46 | |
| The machine: computing, kernel, idle, in % | | 37, 46, 17 | 36, 45, 18 | 29, 43, 25 | |
| Loading, in s | | 147, 139, 137 | 128, 131, 133 | 113 | |

The floor is the newer build's. Its p50 was 0.80 before, and probably rose because it shares the serving thread's longer pause. So these ratios are about a quarter kinder than those at 35d57a81.

**Far, pickups make the worst seconds.** Of each run's five worst, 13 of the 15 had a pickup or came straight after one. The host withheld at most 0.04 of a core in them.
In the worst of all, the leader alone stalled, with a p99 of 303 against 12 on the next node. The old build's 688 was the leader alone too, so previews did not bring that. In the other two runs' worst seconds all nodes had just picked up, and the median node had 45 and 21.
**The leader was last in all six runs.** It owns no range, and fetches about 30 MB/s from its peers for its own readers, where a follower fetches 5. What it waits for in a stall was not traced.

**Without pickups the limit would still be missed twofold.** A follower's serving thread runs or waits for a core 86% of the time, and its request is only 4% cheaper.

**Far writes did not gain.** They [wait for the store](far-writes.md#the-trace), and their p99 was worse in each pair, by 10 to 55 ms. A follower's creates took 52 to 54 ms on average, against 31, which was not traced.

**Near, the misses are spread over the whole run.** Of 300 seconds, 222 were over 5 ms and 45 over 10. Only 74 of the 222 had or followed a pickup, and the host withheld 0.15 of a core or more in 23.
The worst, second 208, had neither. One follower had a p99 of 26 in it, and the median node 4.5. Seconds 196 and 211 were much the same, on other followers, and none was traced.
Followers hardly wait for a core, and reads of the past miss the limit too, so the wait is probably in the serving threads' own long turns. The leader's protocol thread is nearly full, with 777 creates of the log a second.

**What to do next,** in order:

1. Trace the long turns of single followers near, in a run of full length, since near is the closest to being held.
2. Trace the leader's stall after a far pickup, and run the far job with `--avoid-leader`, which is how Varve's own clients behave.
3. Cut the serving thread's work, by routing conditional writes for a start. Find what fills the leader's protocol thread near.
4. Repeat the near run twice, and time `durability deputies` at this size.
