# Threads and page faults

## The problem

The main job allows a read's p99 to be 5 ms in the worst second. Three things outside the read path broke that:
first touches of memory, a second thread woken for every record, and bulk work that held cores.

Runs are of `varve bench harrowgate` with 6 nodes of one serving thread, on 12 cores of a virtual machine whose other
20 cores were full of builds. Unless a table says otherwise, they have 0.3 of the peak, 1.5 million rows and 256 MiB of
cache, and last 14 s. Waits on that machine vary threefold between equal runs, so trust the counts and the CPU time.
No answer was wrong. A preloaded library logged every turn over 1 ms with its faults, and `/proc` gave each thread's
time on a core and waiting for one.

## First touches

The host backs memory only when it is first used. Touching a fresh huge page took 8.6 ms (p10 8.3, p99 9.8), and a small
page 2.4 µs (p99 11). A node that fills a 1 GiB cache and its ingest does the first some 700 times, and again whenever
the allocator has returned memory and needs it back.

| Option | Verdict |
| --- | --- |
| No huge pages | Measured earlier, and slower: see `main-job-speed.md` |
| Touch the whole heap at the start | On paper: 4 s for each GiB, and an idle node is large |
| A reserve for each structure | On paper: ingest, the cache, replies and whatever comes next would each need one |
| A thread that allocates, touches and frees ballast | On paper: the allocator hands out fresh pages just while the ballast is held |
| **A pool under the allocator** | Built: `src/heap` |

With `retain:false`, jemalloc asks its hooks for exactly the pages that it needs, and gives them back a second after they
are freed. The pool keeps them for all arenas, and its thread keeps an eighth of the heap spare, from 4 to 32 MiB. Only
that thread unmaps, and it touches by writing, so no lock on the mappings is held through a slow fault.

| | Before | With the pool | Before: 0.375 of the peak, 2 million rows, 22 s | With the pool |
| --- | --- | --- | --- | --- |
| Serving and protocol turns over 4 ms | 106 | 12 | 1,310 | 340 |
| Those with a fault of any size | 84 | 4 | 214 | 44 |
| Read p99, ms | 9.9 | 4.2 | 21.0 | 11.0 |
| The worst second | 14.7 | 6.7 | 37.3 | 19.7 |
| A follower's peak memory, MiB | 614 to 713 | 532 to 542 | 673 to 704 | 524 to 538 |

An idle node holds 34 MiB against 44, and starts no slower. The price is memory after a peak. A node that had flushed
300,000 rows fell from 373 MiB to 177 in a minute, and before from 359 to between 100 and 143. The pool returns only
whole huge pages. That second of delay in jemalloc later proved to make [memory grow without bound](level-memory.md), and is gone.

Serving threads still take 60 to 140 small faults a second while the heap grows. Of 4,910 faults that were traced on serving
and protocol threads, all but two were in jemalloc's own tables, which now use small pages. Stacks are not touched ahead
either: they have small pages, and fault once. A request larger than the spare gets untouched memory, and any part of it that is
never written goes back to the pool untouched.

## A follower's protocol on its serving thread

Making the protocol's executor and the serving one the same would have been simplest, but a role changes at run time, and
its links, timers and tasks would all have had to move. So the protocol keeps its own loop, and only the thread that turns
it changes (`src/net/ride.h`). Its epoll descriptor sits in the serving loop's, which costs one more `epoll_wait` for each
packet. It runs before a turn's requests, so that they see the newest lull, and after them, to send their writes. Its events do
not cut the pacer's pause short, since no read is looked at during a pause anyway.

| Runs in turn | Its own thread | Riding |
| --- | --- | --- |
| Five followers' serving and protocol threads, in cores | 3.39, 3.14, 3.31 | 2.84, 2.80, 2.84 |
| Times a second that they went onto a core | 13,500, 13,400, 17,200 | 6,400, 7,400, 8,200 |
| Read p99, ms | 8.2, 18.7, 3.5 | 19.7, 9.5, 3.0 |
| Three nodes with three serving threads each: two followers' cores | 2.39 | 2.29 |
| The same: read p99, ms | 21.2 | 15.6 |

With three serving threads the first has a quarter more to do than the others. Closed loops of `SET` and `GET` through a
saturated follower, with one thread or three, showed no difference beyond their noise of about 25%.

The limits of a ride (20 ms, a quarter of the time, 1 s of rest) were chosen and not tuned. At the peak on the busy machine
about 4% of the protocol's work was done on its own thread. A stall cannot cause an election either way, since a candidate
first reads the store.

### What is left

With 16 nodes and 25,000 writes a second, riding takes 0.055 of a follower's core. Half is decoding records and adding their
rows, a seventh is forwarding, and most of the rest is the kernel's. Copies of the View, timers and allocations are each
under 1.5% of the thread, and were left alone. A paced loop now polls before it sets its alarm, which was not timed by itself.

The leader's protocol thread used 0.52 of a core at 25,000 writes a second and 0.61 at 50,000, with 15 followers. So it does
not saturate, and nothing was changed. Over half is system calls, nearly all for TCP, and Varve's largest part is applying
records, at 8%. Pushing a record before applying it would let followers start sooner, but one of them could then show a write
that the leader's own `LATEST` did not yet.

No long turn of Varve's own making was found on these threads. Ingest's hash tables grow by 64ths, and pruned layers are freed
elsewhere. The longest turns, up to 14 ms, were of a serving thread on the one core that takes the disk's interrupts.

## Bulk work

A model came first, because the benchmark is too noisy: 10 or 11 threads that each work 300 µs in every 500, on 12 cores,
beside threads that spin. Lateness is the p99 in ms, of two runs. The last column has all 12 cores full of ordinary work.

| The spinning threads | 2 of them, beside 10 | 4, beside 11 | Cores that 4 get when full |
| --- | --- | --- | --- |
| None | 0.5, 0.5 | 1.0, 0.5 | |
| Nice 5, as flushes were | 4.8, 4.2 | 145, 98 | 0.90 |
| Nice 19 | | 156, 158 | 0.08 |
| `SCHED_BATCH`, at nice 10 | | 93, 79 | 0.41 |
| A long slice for them; a short one for the others | | 126, 99; 147, 139 | 0.75; 0.89 |
| `sched_yield` every 200 µs | | 138, 102 | 0.18 |
| A sleep of 200 µs after every 200 | 1.1, 5.9 | | |
| **`SCHED_IDLE`** | 0.6, 0.5 | 9.9, 5.1 | 0.02 |

A nice thread kept a whole core, and the others doubled up on the rest: a waking thread is placed with no regard to weight.
Only `SCHED_IDLE` counts as an idle core, and it starves on a full machine, perhaps with a lock held. So a watcher takes a
thread out of it within about 20 ms, for 1 s (`src/net/spare_time.h`). That needs a right which an ordinary process lacks. Without
it the threads stay nice, since nothing else can rescue a thread in the middle of a turn.

| 7 nodes, 90,000 reads and 20,000 writes a second, 25 s; runs in turn | Nice | Giving way |
| --- | --- | --- |
| Median p99 of the seconds with a pickup, ms | 19.2, 7.6 | 7.7, 10.4 |
| The worst second | 36.8, 17.6 | 14.0, 23.5 |
| Checkpointing 200,000 rows on 2 cores beside 4 spinning processes, ms | 811, 765 | 727, 880 |

**The benchmark on this machine does not show the gain.** The choice rests on the model, and on one earlier trial on 16 cores
in which the p99 of such seconds fell from 21-27 ms to 8-13. In these runs the background thread gave way too. Its many short jobs
woke the watcher 140 times a second, and writes wait for them, so pickups moved to the flush thread and it no longer does. The store's
bulk threads keep their priority, since they hold file system locks that the log needs.

## Seconds with 29 to 44 ms of lag

Lag runs from the last answered probe, and a follower probes for a read only when no lull covers it. While no write is under
way, each lull is renewed 2 ms before it ends, and a twentieth of the time since the last probe comes off it. So reads first
wait, and ask for a probe, after 40 ms. With 20 writes a second, lag was 18 to 69 ms, and 17 to 81 at 28b78c3, whose rules are the same.
Reads were current all the while. A short gap in the writes would therefore show as such a second. Crowded runs of 16 nodes had some
at the full rate of writes too, and those were not traced.

## Wrong guesses

- That a lower priority makes a thread yield its core. It only lowers its share of a core that it has to share.
- That sleeping now and then would be a safe stand-in for `SCHED_IDLE`. It halved the work done, and helped in one run of two.
- That the count of faults would fall. It rose, since the allocator's tables moved to small pages. Their cost fell.
