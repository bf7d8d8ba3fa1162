# Making the main job faster

The goal was to hold the peak on one machine, and then twice the peak. **Neither was reached** with 40
million rows. `docs/performance.md` has the current figures. The work had two rounds: the first on small
data, and [the second](#the-second-round-40-million-rows) on the real size.

Waits are from a 32-core virtual machine that ran nothing else. Its host had other tenants, and each
batch of trials had a fresh machine, so compare only within a table. Every row is one run. Profiles are
from small clusters on a machine with a load average near 70. No run gave a wrong answer.

## The baseline

The tag `baseline` is commit 8fa2c4a01b6b4d78660be4219e1fbb13d589b24d. With 16 nodes it held no load
that was tried. Waits are in ms.

| Rows | Load | Memory | Reads a second | Read p50 | p99 | Worst second | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 million | The peak | Fresh | 286,758 | 3,998 | 9,830 | 10,212 | Void |
| 10 million | Half | Fresh | 173,250 | 30 | 1,065 | 1,163 | Void |
| 1 million | A quarter | Used by those runs | 86,625 | 1.05 | 9.5 | 39 | Not held |
| 10 million | The peak | Touched first | 346,500 | 21 | 332 | 430 | Void |
| 1 million | A quarter | Touched first | 86,625 | 0.94 | 5.7 | 22 | Not held |

The host was also busier for the first two. At a quarter of the peak, a follower used 0.7 of a core for
5,400 reads a second: 130 µs each, when a cached read takes 2 to 4. At the peak, 45 threads were ready to
run while a fifth of the machine was idle. So the cost was in waking threads, and not in reading.

## First trials

500,000 rows, 6 s at the peak, one serving thread a node. The settings were temporary switches. "Fewer
messages" is a record every 4 ms and a probe every 0.75 ms. A pace is the least time between two polls,
on every loop. Cores are those of all followers' serving and protocol threads.

| Trial | `LATEST` p50 | p99 | Worst second | Cores |
| --- | --- | --- | --- | --- |
| Threads pinned to cores | 2.5 | 13.7 | 19.7 | 10.7 + 3.7 |
| Pinned, fewer messages | 2.6 | 14.3 | 61 | 11.1 + 3.4 |
| Pinned, fewer messages, pace 250 µs | 2.4 | 9.9 | 13.7 | 10.4 + 3.0 |
| The same, with huge pages | 2.2 | 8.3 | 14.7 | 9.9 + 2.9 |
| The same, without documents or scans | 1.9 | 3.4 | 5.1 | 8.9 + 2.6 |
| Pinned, huge pages, serving threads spin | 1.6 | 6.2 | 7.7 | 14.9 + 2.4 |
| Pinned, huge pages, pace 500 µs | 3.0 | 12.7 | 15.1 | 9.0 + 2.1 |
| **Not pinned, huge pages, pace 500 µs** | 3.2 | 5.7 | 6.1 | 9.6 + 2.4 |

## What went in

- **A pacer** (`src/net/pacer.h`). A fixed pace would cap a client that waits for each reply at 2,000
  requests a second. So the pause is 3 µs for each busy connection, and only when it gathers five events.
  Posts and timers cut it short. A handful of such clients that take turns on a large pool of connections
  could still be slowed; that was not measured.
- **One probe for a turn.** The first read of a batch used to ask for the probe, so the rest could miss
  it and need another.
- **Records and probes spaced by the cluster's size.** On ext4 without a journal, creating a file also
  walks past each recently deleted inode: `openat` was 47% of the samples in threads that do the store's I/O.
- **Huge pages, and freed memory kept for 30 s,** so that pruned ingest holds the next generation.
- **64 requests of a connection in a turn,** not 1,000, so that one backlog does not hold up the others.
  The longest read of the past across a leader's death went from 186 ms to 118 ms, on different machines.
  Its cost to deep pipelines was not measured.

## Second trials

With the first four changes, and the machine's memory touched beforehand. 500,000 rows, 7 s at the peak.

| Trial | `LATEST` p50 | p99 | Worst second | |
| --- | --- | --- | --- | --- |
| Probes 25 µs apart for each follower | 1.9 | 4.7 | 5.5 | The leader's protocol thread is 89% busy |
| **50 µs, as in all rows below** | 2.2 | 4.7 | 4.9 | 77% busy. The only run that was held. |
| No pacer | 4.4 | 80 | 113 | Void |
| No huge pages | 2.8 | 16 | 33 | |
| Two serving threads a node | 34 | 410 | 430 | Void. Each has too little to do for the pacer to act. |
| 13 generator threads, not 10, and smaller batches | 2.5 | 12.8 | 15.2 | |
| Records twice as far apart | 2.2 | 6.1 | 6.8 | |
| A short scheduler slice for protocol threads | 2.9 | 8.8 | 10.9 | |
| Reno in place of BBR | 2.4 | 6.7 | 7.7 | |
| 2 million rows, 20 s | 2.3 | 6.7 | 15.4 | |
| 1.5 times the peak | 4.1 | 17.7 | 18.2 | |

On the next machine the held setting gave worst seconds of 14.1 and 9.1. So that run was luck, and
differences under a factor of three in these tables prove little. Four more ways of pinning threads gave
14.5 to 36 there, and a pace of 600 µs gave 65.

## Where the time went after the first round

At the peak, about 25 of the 32 cores are busy: 10.4 in the followers' serving threads, 3.2 in their
protocol threads, 1.8 in the leader and 7.7 in the generator. That is 30 µs of serving for each request.

| A serving thread | Share |
| --- | --- |
| `send`, `recv` and `epoll_wait`. On loopback, a send also runs the receiver's TCP. | 40% |
| Finding a row: ingest, the cache and blocks | 14% |
| Page faults, while the cache is filling | 5% |
| Everything else, with no function above 4% | 41% |

With the machine that full, the tail is mostly threads waiting for a core. Protocol threads wait 2.6 s
for each 3.2 s that they run, and the generator alone is 1 to 3 ms late at its p99. Holding the peak
here needs fewer cycles in the kernel for each request, or the generator on another machine.

With 40 million rows the waits were hundreds of milliseconds, mostly in the generator. The host took more
from that run than from any other, and it was timed from 20 s after the load.

## Wrong guesses of the first round

- **That pinning would end the waits for a core.** It did for the pinned threads, but then a stall could
  not be escaped, and the other threads queued on the cores that were left.
- **That batching would halve the CPU time.** It saved about a tenth on the nodes. Its gain is in the tail.
- **That the coroutines and locks of a cached read mattered.** The session's own code is 2% of the profile.
- **That caching rows would beat caching blocks.** See `row-cache.md`.

## The second round: 40 million rows

At commit 7107831, 55 s at the peak had a read p99 of 762 ms, and the generator was 614 ms late. Each
thread's time on a core and waiting for one came from `/proc`. A temporary patch logged every turn of an
event loop that took over 1 ms, with its CPU time. That told long work from lost cores, and the profile
could be cut down to those turns.

| Cause | How it showed | Remedy |
| --- | --- | --- |
| A generator that fell behind stayed behind | `LATEST` reads, the busiest kind, waited five times as long as reads of the past, and nearly all of that was the generator's delay | A turn sends up to 1,024 requests of a kind, not 128. That is several for each connection, so a backlog shares system calls. |
| The set of open files evicted the first entry of a hash table, so once blobs had filled it, the same tables were closed again and again | The store's threads used 2.5 cores and woke 57,000 times a second, though all data was in the page cache | It evicts the least recently used. The cause was found by reading. In the final run a whole follower uses 0.92 of a core, against 1.07. |
| A page of a scan took one turn | Serving threads spent 2.0 s of each second in turns over 1 ms, and 0.3 s without scans and documents | Pages yield |
| Probes | `latest-reads.md` | Lulls |

With the generator overloaded on purpose (6 nodes, two threads for 123,000 requests a second), three
alternate runs had a read p99 of 934, 283 and 496 ms with 128, and 35, 36 and 39 ms with 1,024. The bad
seconds of the long run in `failover.md` have the same signs. The final five minutes had none like them.

### The profile

From 5 nodes at a quarter of the peak with 40 million rows, on a busy machine, late in the round. It is
flat: no function of Varve's takes 2%. The machine has no hardware counters, but the time falls where
each structure is first touched, which points to misses of the processor's cache.

| A serving thread: about 30 µs a request | Share |
| --- | --- |
| `send`, which on loopback runs the receiver's TCP too | 32% |
| `recv`, `epoll_wait`, sleeping and waking | 14% |
| A cache miss: `preadv2` 8%, LZ4 and the checksum 4%, the store's and the cache's own work 6% | 18% |
| Searching ingest, indexes and blocks | 9% |
| Scans, writes' evidence, parsing, replies and the rest | 27% |

The generator takes about 20 µs a request, two thirds of it in `send`, `recv` and `epoll_wait`. Checking
is about 5%.

### Placing the threads

The peak on the idle machine, with 10 million rows and 256 MiB of cache, which miss about as often as the
full job. Each figure is one run of 9 or 12 s. The two tables are from different machines, and only the
second has yielding scans.

| Generator threads, and placement | Read p99 | p99.9 | Worst second |
| --- | --- | --- | --- |
| 8, each sending to all nodes | 13.7 | 22 | 19 |
| **8, each with two nodes of its own** | 7.0 | 11 | 9.7 |
| 16, one for each node; the host withheld 6.7 and 0.9 cores | 60, 17 | 104, 38 | 90, 32 |
| 16, each pinned to the core of its node's serving thread | 48 | 72 | 68 |
| 16, each sharing two cores with its node | 8.6 | 31 | 32 |
| 16, each pinned with its node's protocol thread; serving threads on the other cores | 7.2 | 43 | 21 |
| The same, with Reno for BBR | 8.7 | 20 | 13 |
| The same, with a pace of 200 µs | 8.6 | 42 | 16 |
| The same, with 100 µs scheduler slices and bulk work at idle priority | 7.0 | 32 | 12 |
| The same, without scans and documents | 4.4 | 7.1 | 5.7 |
| 8; they and the serving threads each pinned alone, and the rest on 8 cores | 5.4 | 32 | 7.6 |

| Generator threads, and placement | Read p99 | p99.9 | Worst second |
| --- | --- | --- | --- |
| 8 | 4.6, 4.0 | 7.4, 8.6 | 5.8, 4.5 |
| **10**; the host withheld 1.7 cores in the first run | 7.4, 4.3 | 12, 10 | 9.1, 6.5 |
| 12 | 4.7 | 8.8 | 5.3 |
| 10, without huge pages | 5.9, 5.2 | 13, 14 | 11, 6.7 |
| 8, pinned as in the last row above | 3.5, 3.5 | 13, 6.1 | 4.1, 4.5 |

Each generator thread now keeps to its own nodes. That also won three alternate runs of three on 6 nodes,
narrowly: 5.6, 4.2 and 4.7 ms against 5.9, 5.8 and 5.0. Ten threads stay, since eight are over 80% busy
and have no room for a slow host.

Pinning is not in the benchmark. Its best layout has the best p99, but a pinned thread lost its core for
up to 97 ms at a time, for a reason that was not found, and the layout fits only 16 nodes on 32 cores.
Sharing a core between a generator thread and its serving thread cut their CPU time by a fifth, but
filled that core.

### Tried on 6 nodes, and not kept

On 12 cores of a busy machine, at 0.3 of the peak. Runs with no change had a read p99 of 4.2 to 5.6 ms.

| Trial | Read p99 | |
| --- | --- | --- |
| Link-time optimization (ThinLTO) | 6.4, 3.9, 4.5 | No less CPU time |
| No pacer on serving threads | 6.1, 5.3 | The median falls by 0.3 ms |
| The generator's tick at 100 µs, with shorter paces | 6.3, 5.4 | The same |
| Its tick at 400 µs | 5.3, 7.2 | |
| Reno | 4.5, 4.4 | No gain on the idle machine |
| The generator and the nodes on separate sets of cores | 5.7, 6.5 | |
| Serving threads on a set of their own too | 10.0, 7.8 | |

Carrying hot blocks over a pickup, caching documents and smaller blocks were not built. Nearly half of
all requests miss the cache anyway, and all misses together are under a fifth of a serving thread's time.

### Why each miss remains

| Miss | Why |
| --- | --- |
| The peak, and 2 ms | 23 of 32 cores are busy, and each serving and generator thread is about 70% busy, so a request queues at both. The median wait is already 1.1 to 1.7 ms. All 15 protocol threads wake for the same records, and wait for a core 1.7 s in each second. Even the best pinned layout gave 3.5 ms. About half of the time is the kernel's, which io_uring did not cut (`event-loop.md`). |
| Twice the peak | At the peak's cost for a request it needs 46 cores. Batching lowers that cost, but 1.5 times already leaves only 4 cores idle. |
| A pickup's second | Flushing, compacting and warming add about one core to a machine whose threads already wait for cores. See the profile below, which is of 10 million rows. The worst second of the run had no pickup, and began four in which the host withheld up to 1.7 cores. |
| The leader's death: 1.27 s, not 1.2 | The election is on time: in the three runs below, a node led 1.01 to 1.07 s after the first refused dial. The other 0.20 to 0.34 s is the dead process closing its sockets, the new leader's first record, and nodes that dial it and clear a backlog of 300,000 requests. |
| The leader's death: a read of the past took 662 ms | Not found. Such a read may name a timestamp that another node has just served and its own has not applied. It then waits for the next leader, and so does its connection. |

### The seconds of a checkpoint

Three runs of commit edaef2f at the peak, with 10 million rows, sampled each thread's time on a core and its
time waiting for one, for 69 s. The sampler took a third of a core. Each cell has the three runs in order. The
host withheld about half a core from the first and nearly three from each of the others.

| Seconds in which | How many | Median read p99, ms | Cores busy | Serving threads waiting, in cores |
| --- | --- | --- | --- | --- |
| Neither of these ran | 61, 57, 61 | 4.1, 35, 39 | 21.5, 22.2, 22.4 | 0.38, 1.53, 1.56 |
| The leader flushed or compacted | 7, 11, 7 | 4.7, 48, 47 | 22.1, 22.8, 23.4 | 0.41, 1.77, 1.88 |
| Warming took over a quarter of a core | 1, 1, 1 | 8.1, 40, 54 | 22.7, 23.3, 23.3 | 0.42, 1.86, 1.91 |

Serving threads did at most 4% more work in those seconds, so cold blocks after a pickup are a small part of it.
The tail follows the wait for a core, and the host moves that far more than a checkpoint does. Running the bulk
threads at a lower priority is already done. Spreading the nodes' pickups over time was not tried.

### Wrong guesses of the second round

- **That a miss paid for thread hops by design.** It was already read in place, with `RWF_NOWAIT`, as
  long as its file was open.
- **That the generator's ledger was too large at 40 million keys.** Its lookups are about 3% of its time.
- **That a thread for each node would be best.** Threads that are half idle sleep more, and on this
  machine the sleeping and waking cost another core.
- **That stalls of 10 ms on the busy machine were Varve's own work.** They were faults of huge pages that
  the host had not yet backed.
