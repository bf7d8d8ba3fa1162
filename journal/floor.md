# The floor, and the roofline of a request

## The problem

The same echo had a p99 of 14 ms on one set of machines and 59 on another. So a wait of Varve's says little
until it stands beside what the machine allows. That echo also had no documents, scans or writes, so it could
not say whether the main job can be held at all. And the generator took 7.5 of 32 cores, with its own
lateness in every wait.

All figures here are from 12 cores of a virtual machine with 32 AMD EPYC cores, Linux 7.3 and loopback TCP. The
other 20 cores were busy, and the same run's CPU time moved by up to a fifth within minutes. So runs alternated,
and only figures within a table can be compared. "The peak" is three eighths of the job on three eighths of
the cores: 6 nodes, 140,625 requests a second, 750 reading connections and one scan. **The whole job was not run
for this page, and figures for 32 cores are extrapolations.**

## The floor's design

| Choice | Why |
| --- | --- |
| The benchmark's own generator, with a flag | A second generator would measure itself |
| Varve's event loop, pacer included | The ratio should show what Varve adds. A gain in the loop lowers both. |
| 1,024 sizes at even steps of the real spread, all from one buffer | Making each real value would put formatting and noise into the floor |
| The generator still hashes each value and looks its key up | Its cost and lateness are in every wait. On the floor its share of time outside the kernel was 23%, and on Varve 26%. |
| `LATEST` moves in steps of 1 ms | Otherwise every reply would write the one cache line that all the generator's threads read |
| Drivers meet by holding a connection open | A server that stores nothing has no keys to meet at, and a count of arrivals would outlive a killed run |

The peers' ceiling had a loop of its own. It now supplies only the answer to `GET`. A slower ceiling would
flatter Varve, so both were timed on 4 cores, three times each, for 1 s:

| Thousands of reads a second | 32 connections | 85 | 340 |
| --- | --- | --- | --- |
| Its own loop | 310, 316, 344 | 342, 332, 389 | 362, 344, 413 |
| The floor's server | 313, 336, 361 | 347, 378, 393 | 371, 431, 401 |

## The roofline

The machine has no hardware counters, so each of these was timed by a small loop.

| The machine | Time | Cycles, at the measured 3.0 GHz |
| --- | --- | --- |
| A system call that does nothing | 0.21 µs | 640 |
| A load from memory, at random in 512 MiB of huge pages | 0.27 µs | 820 |
| A cache line that another core wrote, for each of 11 pairs | 0.25 to 0.28 µs | 780 |
| The first touch of a huge page, in a run with no 10 ms outlier | 84 µs; at most 657 | |

A read is 52 bytes in and about 660 out. Each end must receive once and send once, since a connection's
requests are 5.7 ms apart. On loopback a send also runs the receiver's TCP. Each row below adds one cost.

| µs a read | The server | The client | What the row adds |
| --- | --- | --- | --- |
| Two empty system calls | 0.4 | 0.4 | |
| `recv` and `send`: one core, 8 connections | 5.9 to 6.0 | 5.7 | TCP's instructions, and two copies |
| 200 connections | 6.7 to 6.8 | 8.7 to 8.9 | Sockets that have left the core's cache |
| The two ends on different cores, spinning | 7.5 to 10.7 | 10.5 to 11.4 | Lines that move between cores: the time of about 10 at each end |
| **The floor at the peak** | **14.8 to 19.0** | **15.8 to 24.4** | epoll, sleeping and waking, parsing, and each request's share of documents and scans |
| The floor at twice the peak | 13.1 to 14.2 | 14.8 to 19.4 | Larger batches |

So a read costs a server at least 18,000 cycles, and the floor's about 50,000. The generator makes 2.3 system
calls for a request: one `send`, one `recv`, and 0.3 to poll and sleep. It sleeps once in 12 requests.

| At the whole peak | |
| --- | --- |
| Bytes | 690 MB/s: 260 of documents read, 230 of rows read, 145 of scans, and 55 of requests and writes. Each is copied twice, which is far from any limit. |
| Cores, at the floor | About 6 for the servers and 7 for the generator. At twice the peak, 10 and 12. |
| Left for Varve's own work, at 1.6 times the floor | 9 to 11 µs a request: the time of about 35 misses of the cache, or of one more send and receive |
| The floor's waits | p50 0.7 to 0.9 ms; p99 1.1 to 1.3 ms in the quietest runs, and up to 5.2 in others. The generator's tick and the pacer's pause are most of the median. |

## The generator

Three quarters of its time is the kernel's, and `send` alone is 54%. The rest is flat: no function takes
over 2%. It took 13 page faults a second.

### What a generator must cost

A [bare generator](patches/floor-bare-generator.patch) sends one thread's reads over 200 connections, and parses
nothing. Three ran at once against six floor servers, five times for 1 s each. The real one's threads for rows
took about 17 µs on the floor, so all of its own code is worth a tenth or two.

| The bare generator | µs a read |
| --- | --- |
| epoll, with the real one's tick of 200 µs | 15.3 to 16.3 |
| Edge-triggered | 14.8 to 15.9 |
| io_uring: registered descriptors, multishot receives, provided buffers, one submit a tick | 15.4 to 16.1 |
| Reno for BBR | 15.1 to 15.8 |
| A tick of 100 µs | 16.5 to 17.4 |
| A tick of 400 µs | 13.7 to 15.1 |

Only the tick matters. It stays, since a longer one delays both the request and its reply.

### Each change

Total CPU time is too noisy to show these, so the measure is a share of the generator's profile. Rows with
three figures are three runs on the floor, and the others one run on Varve with 2 million rows.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Prefetch the next connection, its stream and its oldest request | % outside the kernel | 22.6, 22.9, 22.3 | 21.3, 20.8, 21.3 | Yes |
| [A lock in each key's history](patches/floor-ledger.patch), and none for an unwritten key | % in the ledger and locks | 4.6 | 4.3 | No |
| And prefetch the history when the read is sent | The same | 4.3 | 4.8 | No |
| Find the ends of lines without `memchr` | % in parsing, one run on the floor | 2.4 | 2.1 | No |

So a request costs the generator about 2% less. **The aim of a much cheaper generator was missed.**

### Threads

At twice the peak the generator was late, but not for lack of CPU time. One thread for each 40,000 requests
made 15 busy threads on 12 cores, and a thread that shares a core waits for a whole slice. Three runs of 2 s each,
on the floor; the last two rows are from a later batch.

| Threads for rows | Waiting for a core, in cores | Its p99 delay, ms | Read p99, ms |
| --- | --- | --- | --- |
| 7, by the rate | 1.04, 0.90, 0.95 | 2.7, 2.6, 2.0 | 8.3, 6.9, 6.0 |
| 7, with slices of 200 µs | 0.68, 0.74, 0.85 | 2.1, 2.0, 2.1 | 6.1, 6.1, 5.6 |
| 6 | 0.33, 0.37, 0.44 | 1.1, 1.4, 1.6 | 3.2, 5.1, 5.1 |
| 5, with slices of 200 µs | 0.11, 0.12, 0.15 | 2.5, 0.8, 1.1 | 6.6, 3.3, 3.6 |
| **5** | 0.09, 0.14, 0.15 | 1.0, 1.0, 1.1 | 3.8, 4.3, 4.0 |
| **5** | 0.17, 0.20, 0.22 | 0.9, 1.0, 1.2 | 3.9, 3.4, 3.8 |
| 4 | 0.02, 0.02, 0.04 | 2.9, 0.5, 2.8 | 8.7, 1.7, 8.3 |

Beside its own nodes the generator now takes at most 40% of the cores: 5 of 12, or 13 of 32. Four threads have
no room for a slow moment of the host. In the noisiest batch, seven threads were 4.7 to 5.4 ms late and six 3.5 to
4.3. Five were not run in it.

At the peak itself, three threads in place of four saved 7 to 13% of the CPU time. But they were later in five
pairs of six, so the peak keeps its threads.

### Wrong guesses

- **That the ledger's misses could be hidden.** After the change the time had moved into the prefetches and the
  new locks. A guess is that the kernel's work between a request and its reply evicts what was fetched.
- **That io_uring would help a client,** whose sends come in bunches. A system call's entry is 2% of a request.
- **That a late generator needs more threads.**
