# The read path

## The problem

At 7107831 Varve missed most of the comparison's targets for reads and scans. The profiles here are of
`bench/compare`'s workloads on 300,000 cached rows. "Busy" figures are from 12 cores of a machine whose other
cores were overloaded, with 2 cores a node, so only ratios within a row mean anything. "Quiet" ones are from an
otherwise idle 32-core machine, with 4 cores a node. Neither has hardware counters. So a cache miss is
inferred, from a function that does little and takes long.

| A pipelined read, busy (3.6 µs in the program and 1.2 in the kernel) | Share |
| --- | --- |
| Finding a block in the cache: the thread's front, then a locked shard | 15% |
| Finding a key in ingest | 10% |
| Copying the value | 7% |
| Comparing keys, filters, searching blocks | 8% |
| The rest of the program: eleven coroutine frames, their allocations, parsing, the reply | 35% |
| The kernel | 25% |

The first four rows are mostly waits for memory, one after another: each pointer is known only when the last has
arrived. In a scan of keys, finding each block in the cache took 31%, and comparing keys took 15%, because each
block was sought from the table's root.

## What went in

**A cache that can be prefetched.** The old one needed a lock before it could say where a piece was, and kept
a second table for each thread to avoid that lock. Now pieces hang from one array of chains, whose slot follows
from the hash alone. A reader locks only a mutex of its own thread, and copies the row out, so it touches no
shared count. An evicted piece is freed once each such mutex has been seen free. The evictor only tries the
locks until the unfreed pieces fill their share, so a preempted reader seldom holds it up.

**Searches in step** (`src/layers/search.h`). Up to 16 searches take each pointer together, and each prefetches
its next one while the others work. A lone search is a group of one, so there is one copy of the logic. Groups
come from three places:

| Source | How |
| --- | --- |
| `MGET`, or a commit of many keys | Its keys |
| A pipeline | Like point reads are gathered, and share a snapshot. A failure is only the first read's. |
| Unpipelined reads | The first read after each arrival waits for the end of the turn, when replies leave anyway. |

The later reads of a pipeline do not wait for the turn's end. Each would get a turn and a send of its own, and
a backlog would drain far more slowly. That was reasoned, not measured.

**One timer for all reads** (`src/base/watchdog.h`). A read that had to wait set a timer for its deadline, and
timers cannot be cancelled. So each cold read woke its thread once more, seconds later. With every unpipelined
read now waiting, that would have been a timer for each. Waiting for a View no longer allocates either.

**Scans** try the next entry of each level before they search, and prefetch three blocks ahead. A page owns its
keys, where each had a reference count. A page gives way to other connections after about 180 rows of 600 bytes,
not 2,000. Its reply leaves in parts of 1,024 rows, so the client parses one while the next is encoded.

**Smaller things.** Replies are composed in place. `std::ranges::copy` of characters became `memcpy`, which it
is not with this library. A connection's state is prefetched during its `recv`. A loop is woken outside its
lock, since the woken thread takes that lock first.

## Measured

Busy, step by step. Thousands a second, with the program's own µs for each read or row. Runs in a row alternated.

| Step | Workload | Before | After |
| --- | --- | --- | --- |
| The cache, gathered pipelines, replies in place | Pipelined | 815, 836 (3.55) | 1,769, 1,612 (1.33) |
| | `RECENT` | 213, 220 (5.39) | 230, 220 (4.96) |
| | Keys only | 1,516, 1,669 (0.53) | 2,156, 2,245 (0.36) |
| Groups across connections, stepping and prefetching in scans | `RECENT` | 230, 220 (4.96) | 239, 258 (3.64) |
| | One scan | 975, 919 (0.71) | 1,262, 1,400 (0.41) |
| | Keys only | 2,156, 2,245 (0.36) | 3,163, 3,234 (0.22) |
| A page owns its keys | Keys only | 4,348, 3,899, 3,619, 3,990 (0.22) | 4,581, 4,788, 4,899, 5,767 (0.16) |

Quiet, in all. The newer program also has that hour's changes to writes and replication.

| Thousands a second | Connections | 7107831 | After |
| --- | --- | --- | --- |
| Reads with 7% writes | 512 | 431, 439, 444 | 465, 433, 459 |
| `RECENT` | 512 | 478, 474, 519 | 526, 516, 526 |
| `RECENT` | 128 | 461, 460, 484 | 466, 457, 471 |
| Pipelined | 128 | 2,508, 2,332, 2,469 | 3,740, 3,430, 3,751 |
| One scan | 1 | 1,441, 1,330, 1,396 | 1,864, 1,621, 1,765 |
| Keys only | 1 | 2,711, 3,087, 3,038 | 5,846, 4,604, 5,609 |

On the main job the gain is small. It ran busy, with 4 nodes at a fifth of the peak and caches far smaller than
the data. The waits in these runs were mostly the generator's own delay, so only CPU time is given. What the
shorter turns of a scan do for the tail was not measured.

| The three followers' cores, in alternating pairs | Before | After |
| --- | --- | --- |
| Commit baa774e: the cache, groups and one timer | 2.91, 2.86, 2.92, 2.01, 2.00 | 2.83, 2.84, 2.94, 1.92, 1.78 |
| Prefetching the connection, and waking outside the lock | 2.35, 2.14, 2.12 | 2.15, 2.05, 1.86 |

The second change made no difference beyond the noise in the closed loops.

## Tried and dropped

| Design | Result |
| --- | --- |
| Sending a page in parts of 128 KiB, values included | Quiet, a scan gave 1,864, 1,621 and 1,765, against 2,038, 1,792 and 1,935 in one part. Keys alone were faster in parts (5,846, 4,604, 5,609 against 5,034, 4,627, 5,024). So parts are counted in rows. |
| 32 events for each poll, not 128 | Quiet, `RECENT` gave 524, 502 and 537, which is no change. Its p99 fell from 2.1 to 1.4 ms. It would change when the pacer acts, and was not run on the main job. |
| io_uring | 25% slower, busy, and 7 to 15% faster in an earlier quiet run. See [event-loop.md](event-loop.md). |
| A path with no coroutines for cached reads | Not built. It would repeat the choice of a View, and the tests' pause points could not stop it. A pipeline now pays for its frames once in 16 reads. |

## What is still missed

Reads with 7% writes reach 82% of their target, and reads at a timestamp 96 to 97% of theirs.

| CPU time for each request, quiet, 512 connections | In the program | In the kernel |
| --- | --- | --- |
| The server that only replies | 0.7 µs | 11.6 µs |
| `RECENT` at 7107831 | 3.5 | 12.7 |
| `RECENT` now | 3.0 | 12.1 |
| Reads with 7% writes, the leader included | 4.9 | 15.2 |

The mix needs 542,000 a second, which is 82% of what a server does that stores nothing and takes no writes.
In its profile the largest entries are the kernel's: 16% in the unlock that ends the waking of another thread,
and 6% in switching threads. No function of Varve's is among the first fifteen, which end at 0.9%. On
loopback a send also runs the client's side of TCP, and sends were 44% of a serving thread's time on the busy
machine. The followers apply every write too, on the same four cores. So most of what is left is the kernel's.

A read at a timestamp cannot use the newer rows in ingest, where the hottest keys are found, and so it descends
three blocks. That is the likely reason that it is 8% behind `RECENT`. It was not profiled alone, and the gap to
the target is within the spread between runs.

## Wrong guesses

- **That what doubled pipelined reads would help lone ones.** The first step left `RECENT` where it was. A
  lone search has nothing to overlap its misses with, which led to groups across connections.
- **That the busy machine would predict the quiet one.** On the busy one a lone read lost a third of its
  time in the program, and pipelines doubled. On the quiet one it lost a sixth, and pipelines gained half.
  Misses probably cost more when other cores fight for the cache.
- **That the 41% of a serving thread that was spread thinly would be easy to cut.** What was looked at
  closely was the first touch of a connection's state, and the main job's CPU time fell by only 0 to 12% in each step.
