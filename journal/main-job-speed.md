# Making the main job faster

The goal was to hold the peak on one machine, and then twice the peak. **Neither was reached.** The
reads' p99 at the peak fell about thirtyfold, but their worst second is still four times the limit. `docs/performance.md` has the
current figures.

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

## Where the time goes now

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
from that run than from any other, and it was timed from 20 s after the load. It was not profiled, so
how much is due to the size is not known.

## Wrong guesses

- **That pinning would end the waits for a core.** It did for the pinned threads, but then a stall could
  not be escaped, and the other threads queued on the cores that were left.
- **That batching would halve the CPU time.** It saved about a tenth on the nodes. Its gain is in the tail.
- **That the coroutines and locks of a cached read mattered.** The session's own code is 2% of the profile.
- **That caching rows would beat caching blocks.** See `row-cache.md`.

Link-time optimization, carrying hot blocks over a pickup and a faster bulk load were not tried.
