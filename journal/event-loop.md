# The event loop

## The problem

Most of what a small request costs is spent in the kernel, so the number of system calls decides how
many a core can serve. The goal was one `recv` and one `send` for each request, and no buffer for an
idle connection, since a node may have 20,000 of them.

## What was tried

The plan was Boost.Asio. Each row is `strace -c` of a server while one connection sent 5,000 requests,
one at a time. The two Asio servers only replied, and their client paused for 0.2 ms between requests.
Varve's row is a whole follower answering `GETAT RECENT`, so it includes a little traffic with the
leader. The machine was busy, so only counts were taken, not rates.

| Server | `epoll_wait` | `recv` | `send` | `epoll_ctl` |
| --- | --- | --- | --- | --- |
| Asio 1.81, `async_read_some` | 5,001 | 9,955, of which 4,954 failed | 5,000 | 5 |
| Asio 1.81, `async_wait` and then `recv` | 5,001 | 5,001 | 5,000 | 5,006 |
| Varve's loop, on epoll | 5,251 | 5,045 | 5,031 | 4 |

`async_read_some` tries to read as soon as it is called, which is just after the reply, when nothing
can have arrived. It also needs a buffer for each waiting connection. `async_wait` needs none, but arms
the descriptor again each time. Under load one `epoll_wait` serves many connections, so Asio's extra
call makes three for each request where two will do.

## The choice

The loop calls epoll itself, level-triggered, in about 200 lines. The choice was made from knowing
how Asio's reactor works, and the counts above were taken afterwards, to check it.

- A stream does not read: it is handed bytes, in the loop's own buffer. Writes are queued, and leave
  at the end of the turn. That let the loop on io_uring, below, change only `src/net`.
- TLS works on memory, between the stream and its socket, for the same reason.
- Pausing a reader costs no call unless bytes arrive while it is paused.
- A post from another thread writes to the eventfd only if the loop is asleep.
- Timers are a heap behind one timerfd on `CLOCK_BOOTTIME`, so that leases run out during a suspend.

## What it costs

Connecting, accepting, timers and signals are now our code, and it runs only on Linux. `tests/net`
covers the places where such code breaks: handlers that destroy their own stream or another that is
ready in the same turn, full socket buffers, lost wake-ups, and stopping with work pending.

## epoll against io_uring

Half of the nodes' CPU time on the main job is spent inside system calls, so a loop that batches them
was built behind the same `EventLoop` and `Stream`. It is
[event-loop-io-uring.patch](patches/event-loop-io-uring.patch), which applies to commit `1c76d0f`.

- Each thread has one ring, with a single issuer and deferred task work. A turn enters it once.
- Each stream has one multishot receive, into 256 provided buffers of 32 KiB.
- A turn's sends are submitted by the call that then sleeps. A small send that succeeds posts no
  completion, since that would end the sleep at once.
- Timers are ring timeouts. One loop wakes another with `MSG_RING`, which leaves with its sends.
- It keeps the pacer. A paced turn enters twice: to send before the pause, and to receive after it.

It passed `tests/net` and `tests/e2e` under ASan and UBSan. An earlier version, with eventfd wake-ups and
no pacer, passed both under TSan. Neither went through the fault run. Registered descriptors, kernel
polling threads and zero-copy sends were not tried.

### On a quiet machine

Three runs of each, alternately, on 32 AMD EPYC cores, at `1c76d0f` with and without the patch. The generators
always ran on epoll. The main job had 16 nodes at the peak rate, with 500,000 rows in memory, a directory store
and a checkpoint every 4 s, timed for only 8 s. The closed loops are those of `bench/compare`: 3 nodes, 256
connections, 200,000 rows, 2 s each. No answer was wrong, and neither loop held the peak.

| | epoll | io_uring |
| --- | --- | --- |
| Main job, nodes' CPU for each request (µs) | 42.4, 42.0, 42.1 | 42.4, 42.3, 41.5 |
| Main job, read p99 (ms) | 6.9, 5.6, 6.1 | 5.1, 6.3, 11.0 |
| Main job, read p99 in the worst second (ms) | 13.8, 7.6, 7.9 | 5.9, 7.9, 30.5 |
| `RECENT`, thousands a second | 456, 511, 510 | 519, 548, 568 |
| `RECENT`, CPU (µs) | 17.3, 15.6, 15.6 | 15.2, 14.4, 14.0 |
| `RECENT`, p99 (ms) | 1.29, 1.17, 1.18 | 0.78, 0.79, 0.76 |
| `LATEST`, thousands a second | 258, 309, 285 | 300, 293, 278 |
| `LATEST`, CPU (µs) | 26.0, 22.8, 25.2 | 21.8, 22.8, 23.9 |
| `LATEST`, p99 (ms) | 3.55, 4.80, 5.12 | 2.11, 2.37, 2.53 |
| Reads with 7% writes, thousands a second | 396, 411, 435 | 473, 447, 488 |
| Reads with 7% writes, CPU (µs) | 23.7, 24.3, 23.1 | 20.9, 22.0, 20.3 |
| Reads with 7% writes, p99 (ms) | 1.60, 1.55, 1.47 | 1.10, 1.20, 1.10 |

The main job is a tie. In io_uring's third run the virtual CPUs waited 11 s for their host, against at most 3 s
in the others, which may explain its p99. In a closed loop io_uring wins: by medians it serves 7% more `RECENT`
reads and 15% more of the mix, and p99 falls by 29% to 51%. A few nodes with saturated cores would gain from it.

### On a busy machine

These runs alternated on 32 cores with a load average of 50 to 115, so only CPU time and counts are given.
The figures are the nodes' CPU time for each request, in microseconds, in the order run. The generator
fell behind in every run of the main job, which makes them void as verdicts. No answer was wrong.

| Load, on 200,000 rows | epoll | io_uring |
| --- | --- | --- |
| Before the pacer, with eventfd wake-ups: | | |
| 3 nodes, 256 connections, closed loop, `RECENT` | 19.9, 19.6, 20.5 | 21.6, 17.9, 15.8 |
| The same, `LATEST` | 32.8, 38.1, 31.0 | 42.8, 35.1, 30.9 |
| The same, reads with 7% writes | 40.5, 30.6, 23.5 | 34.4, 32.0, 22.7 |
| The same, writes | 102, 80, 110 | 105, 117, 105 |
| Main job, 16 nodes, a tenth of the peak | 75, 73, 102 | 85, 82, 103 |
| With the pacer: | | |
| Main job, a quarter of the peak | 60, 66, 83 | 55, 70, 87 |
| The same, with eventfd wake-ups | | 65, 86, 59 |

At a twentieth of the peak, before the pacer, `perf stat` counted 4.8 and 6.0 system calls for each
request with epoll, and 3.1 and 3.2 with io_uring. Those include the store's file calls. The profiles show
why fewer calls saved so little:

| Share of the nodes' CPU time | epoll | io_uring |
| --- | --- | --- |
| Inside system calls | 50% | 54% |
| In the scheduler | 17% | 17% |
| In `tcp_sendmsg`, with delivery over loopback | 15% | 14% |

### Again, once a read was cheaper

After [the read path](read-path.md) was cut down, four fifths of a read was the kernel's, so the patch was
tried again. It needed two edits to compile, and still cannot move a connection to another loop, as the shared
cache now does. These runs were on 12 cores of a different machine from the quiet one, whose other cores were
busy: 2 cores a node, 256 connections, 300,000 rows, 1.5 s each, alternately.

| Thousands a second | epoll | io_uring |
| --- | --- | --- |
| Reads with 7% writes | 263, 297, 290, 279 | 199, 185, 186, 187 |
| `RECENT` | 311, 398, 342, 341 | 272, 264, 252, 235 |
| At a timestamp | 337, 377, 296, 321 | 265, 262, 257, 234 |

Here io_uring lost every pair, with 12.0 µs of system time for a `RECENT` read against 9.3. That is the opposite
of the quiet machine's result, and the cause was not found. It was not run on the quiet machine again.

### The decision

epoll stays. io_uring had to be over 10% better on the main job to pay for its costs, and it
tied. Containers often forbid it, and Varve has no second loop to fall back on. It needs Linux 6.1, and
about 420 more lines. It also takes bytes from the socket before a stream can refuse them, so a paused
stream may hold up to 8 MiB that the memory budget does not see.

### Wrong guesses

- That the number of system calls decides the cost, as this page begins by saying. TCP and putting threads
  to sleep cost the same through either interface. Sleeping less often, as the pacer does, needs no ring.
- That `MSG_RING` would cut the count further. It removed 98% of the `write` calls, but that run also had
  more context switches, and its total was the same.
- The first runs of the main job changed the generator's loop along with the nodes', since they are one
  program. The runs with the pacer use the epoll generator for both.

## In detail, at commit dd5d5e05

### Threads

| Thread | Work |
| --- | --- |
| Main | Signals, and the HTTP port |
| Serving, `--threads` of them | Client connections and reads. Never blocks. |
| Scans, one for each of those | The later pages of long scans, so that point reads do not wait for them |
| Protocol | The log, links to the leader and relays, elections, judging, and applying records to ingest. On a follower it mostly sleeps: see below. |
| Proofs | On the leader, answers all nodes' requests for proof that their reads are fresh |
| Sharing | The links of the shared cache, and serving peers from the disk |
| Background | Packing blobs, and sealing large records |
| Flush, compaction, four compressors | Pickups, freeing what they prune, looking for gaps, indexing ingest, the leader's bulk work, and an owner's parts of compactions. They [give way](#priorities) to all other threads. |
| Spare time | Gives those threads their usual priority back when they starve |
| Pages | Touches fresh memory before the allocator hands it out, and returns unused memory to the system |
| Output | Writes the lines that the other threads log |
| Store and disk cache | File I/O and S3 requests, with a separate lane for the log |

All but the last four run coroutines on an `Executor`, which is their only source of time and chance. With
the `Store` and `Transport` interfaces, that lets the simulator run the same code in one thread.

While a follower only applies the records that are pushed to it, its protocol executor *rides* on the first serving
thread, so that a record, a proof or a forwarded write wakes no second thread. It goes back to its own thread before
it reads the log in the store or stands for election. It also goes back, for 1 s, when it takes over a quarter of
the serving thread's time, or when that thread has kept it waiting for 20 ms.

### Priorities

Flushes, compaction and pickups run under `SCHED_IDLE`, and so take only the time that clients leave. One that gets
under a quarter of a core for 10 ms returns to its usual priority for 1 s, and `varve_bulk_work_starved` counts that.
Linux allows the return only with `CAP_SYS_NICE` or `ulimit -e 20`. The package's service has the limit, and
`docker run --ulimit nice=20` sets it. Without either, that work never uses `SCHED_IDLE`, and on a nearly full machine
it delays reads by milliseconds.

The threads for the protocol, for proofs and vouches, and for the log's requests to S3 ask Linux for short time slices.
From 6.12 on, they then need not wait for a busy thread's turn to end. That takes no privilege, and gives them no larger share.

#### Slow turns

A serving or protocol thread works in turns, which usually take well under 1 ms. All of its clients wait for a slow one. `varve_slow_turns` counts those
over 2 ms, and `--log-level debug` logs each. Their time goes to the counter of the largest cause.

| `varve_slow_turn_..._microseconds` | The thread | What helps |
| --- | --- | --- |
| `work` | Ran, perhaps in page faults or interrupts | Smaller requests, or more `--threads` |
| `no_core` | Was ready, while others had the cores | More cores, or fewer neighbours |
| `blocked` | Waited for a lock or a disk | No swap, and enough memory to keep the program's pages |
| `host` | Did none of those, so its virtual machine was not running | Dedicated cores |
