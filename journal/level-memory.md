# Keeping memory level

## The problem

In an hour of the main job, with 1 GiB caches, followers grew in a straight line to 4.3 GiB and the leader to 7.9. Without
[the page pool](threads-and-page-faults.md) they did not grow.

Runs here are of `varve bench harrowgate` on three nodes of one serving thread, with 2 million rows, 256 MiB of cache, and 20,000
reads and 10,000 writes a second. The 32-core virtual machine had a load average of 50 to 90 from other work. So trust the memory,
the counts and the CPU time of runs that were side by side. Waits mean nothing: they reached seconds, and the generator gave up
0.1% of its requests, with both builds. No answer was wrong.

## The cause

A thread printed jemalloc's statistics and the pool's free ranges every 20 s. This is one follower, in MiB, at the same point of the checkpoint cycle.

| Second | 100 | 160 | 220 | 280 | 340 |
| --- | --- | --- | --- | --- | --- |
| Allocated by the program | 482 | 483 | 485 | 485 | 484 |
| Taken from the pool by jemalloc | 495 | 497 | 502 | 503 | 500 |
| Free in the pool, in holes under 64 KiB | 6 | 29 | 48 | 65 | 87 |
| The whole pool | 560 | 600 | 628 | 644 | 672 |

Nothing leaked. Small holes piled up, although the pool gives each request the smallest hole that fits. That was because it hardly
saw a small request: about ten a second, where the node needed over 500 small runs of pages.

jemalloc kept freed pages for a second (`dirty_decay_ms:1000`), and served requests from those first. So it cut the cache's new blocks
out of whatever large block had just been freed, such as pruned ingest. The blocks that they replaced went to the pool as small holes,
which nobody asked for. The next ingest found its old room in pieces, and took new huge pages, where it all happened again.

## Options

Each cell is the highest resident memory in that minute, in MiB, of a follower and of the leader.
[Every minute](measurements/level-memory.csv) is kept. Faults are those of a follower's serving and protocol threads, after two minutes.

| Option | Minute 3 | 6 | 10 | 15 | 20 | Faults a second |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.2.0 | 648, 956 | 740, 1,259 | 842, 1,534 | 1,029, 1,962 | 1,143, 2,424 | 0.6 |
| No pool: jemalloc with huge pages and a decay of 30 s | 627, 751 | 613, 871 | | | | 280 |
| Limited splitting: `lg_extent_max_active_fit:1` | 608, 806 | 646, 871 | | | | 0.3 |
| **No decay: `dirty_decay_ms:0`** | 593, 743 | 628, 769 | 614, 769 | 664, 875 | 634, 849 | 0.3 |

- **No pool** is the simplest, but puts first touches back on the serving threads, and not only while the heap grows.
- **Limited splitting** only slows the growth. After 140 s the leader had 43 MiB of small holes, against 70 before and 11 with no decay.
- **Returning small holes to the system** was not built. It would break up huge pages, and leave the heap moving through new memory for ever.
- **No decay** was chosen. There is one free list, so the best fit is really the best. It also left no work for jemalloc's background
  thread or for [the purge after a huge read](read-memory.md), and both were removed.

The step after minute 12 came with stalls of the machine, in which ingest peaked about 30 MiB higher. With 1 GiB caches, 4 million rows,
40,000 reads and 25,000 writes a second, a follower had 1,536 MiB in minute 5 and 1,521 in minute 20. The leader had 1,788 and 1,804.

## What it costs

| | Before | After |
| --- | --- | --- |
| Cores of a follower, and of the leader | 0.225, 0.474 | 0.228, 0.475 |
| MiB a minute that the leader got untouched | 557 | 88 |
| A lone node's CPU for a `GET` of 40 KB, in µs; three runs in turn | 76, 79, 91 | 80, 76, 77 |
| The same, of 1 MB | 708, 647, 758 | 858, 765, 777 |
| Times a second that a follower takes the pool's lock, and the leader | 110, 240 | 2,100, 9,000 |
| Waits of over 1 ms for it on their serving and protocol threads, in 2 minutes | 0, 3 | 50, 337 |

The last row is not like for like: that work used to take jemalloc's own locks, whose waits were not counted. And on this machine any
thread that slept could wait long for a core. Trying the lock 1,000 times before sleeping gave 25 and 221, which was too little to keep.
**The effect on the slowest reads has not been measured on an idle machine.** If the lock shows there, try a small cache of exact sizes
for each thread, which would split nothing.

## Wrong guesses

- That the fault was in returning only whole huge pages. That rule let the waste stay, but did not make it, and it is unchanged.
- That growth in a straight line must be a leak, since fragmentation under best fit levels off. Two best-fit allocators, one above the other, are not one.
