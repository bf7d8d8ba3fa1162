# Uncached reads: overload, and the store's whole rate

## The problem

Offered five times what its store could serve, a node served the newest get first. But replies leave in order, so each connection's first
read starved, and nothing was answered for three seconds. The rest waited in sockets. After 10 s of that, waits reached 15 s and recovery took 16.

## Whom to refuse

| Option | Verdict |
| --- | --- |
| The store's client refuses gets when its line is long | On paper. A read of two gets wastes its first: 47% of the best rate at five times. Fills would be refused too. |
| Refuse any read that would wait a second | On paper. It fails ten healthy bulk pipelines, and never trips for two connections, whose excess is in their sockets. |
| **Hold reads in their connections while the line is long, and refuse those of clients that keep sending** | Built. It shares the test of depth with [writes](overload.md#whom-to-refuse). |

The line may be 100 ms long, plus 300 ms divided among a connection's open reads, so a lone read passes a bulk reader. Refusals begin when
it has stood for 2 s, counted in answers, so a burst or a stall refuses nothing. The word is `UNAVAILABLE`, as it was for such reads.
These times were reasoned, and no others were tried.

Newest-first was to go, and stayed, from 750 ms. The lookups of writes are not held back, and in order they would all just miss their deadlines.

**A wrong guess:** that only the reads beyond a connection's chosen depth need be refused. With four connections, the backlog came out of
the socket in bursts that looked like bulk loads, and waits passed 6 s. A client that has once gone deeper now counts as such until the overload ends.

## The window

The number of gets at once fell when a first byte took three times the quickest of the last minute, plus 20 ms. So a step from 0 to 20 ms closed
it for minutes, and [a long tail](bugs/long-tail-closes-the-window.md) closed it for good. One node cannot tell distance from other nodes' queue, so
any cure also lets a shared queue creep up. A model gave these gets at once, with a least of 2 for each window. The shared store has 64 windows.

| Rule | Shared store, at 5 and 150 s | 4 s after a step to 25 ms | Long tail |
| --- | --- | --- | --- |
| Old | 463, 453 | 8 | 8 |
| At the least size, accept any delay | 589, 2,015 | 511 | 24 |
| The same, by eighths | 470, 985 | 511 | 13 |
| Judge the mean, not each answer | 455, 354, but swinging threefold | 512 | 512 |
| **Judge each answer against twice the least mean plus 40 ms. After 5 s at the least size, accept the delay.** | 673, 2,148 | 512 | 511 |

The price is that creep: about threefold in 150 s of overload by many nodes. It was not measured on real nodes.

## Threads

`curl_multi_perform` asks the kernel about every transfer at every turn, so the client now uses epoll. Small gets spread over four threads, each
only once the one before has a window of 32. Spreading them from the start sent a throttling store 667 requests for 400 gets, where a test allows 600.
Large bodies are hashed on other threads, and a document is charged once, not twice. These were not timed apart.

## Results

`bench/far_reads/run` on an idle 32-core virtual machine: one node, and the blob server with 60,000 sparse documents in memory. Three runs of each,
in turn. Every answer was checked. Documents are the third second's, from 512 connections.

| | Before | After |
| --- | --- | --- |
| Documents a second, no delay | 10,042, 10,747, 12,360 | 24,648, 26,878, 26,722 |
| After a step to 20 ms | 419, 413, 424 | 23,517, 23,935, 23,927 |
| 30 ms with a long tail, and a 64 MiB disk cache | 275, 287, 220 | 15,769, 15,785, 15,830 |
| Uploads, GB/s | 0.71, 0.75, 0.75 | 1.27, 1.35, 1.23 |
| 5,000 reads a second for 5 s, on a store that serves 950: answered in that time | 27%, 28%, 27% of its rate | 84%, 80%, 85% |
| The longest wait in the second second after it, ms | 5,822, 5,924, 5,472 | 27, 27, 25 |

The answers include a few percent of hits in memory. Waits in the overload still reached 2.3 to 4.9 s, and single seconds fell to half the rate. The blob server
does not serve its queue in order, which may be why. With 3,000 shallow connections, some reads still time out under newest-first.
A connection that sends over 10,000 reads a second looks like a bulk load, and is only slowed.

Newest-first later proved to [fail steady pipelines](bugs/steady-pipelines-time-out.md), and now begins at 2.5 s. In two runs of the overload on a busy machine, the longest waits
were then 2.0 and 2.0 s, and no second fell under 70% of the store's rate. Before, they were 3.4 and 1.9 s, and one second fell to 38%. So it was probably the cause of the long waits too.

## One get for a document

Nothing was changed for this. A document takes a second get only when its pointer's block is in no cache. With memory too small for the pointers,
it took 1.8 gets with no disk cache, and 0.85 with one. At 3 TB the pointers outgrow 1 GiB of memory, so one get needs a disk cache.

## A disk cache that holds a tenth of the tables

One node, a million rows, even reads, a 20 ms store and a 30 MiB disk cache, for one run of 3 s on a busy machine. A tenth of the reads hit the disk. But the
node fetched 18 KB for each get, against 1.7 KB with no disk cache, and was no quicker. **What breaks first is the store's bandwidth:** a unit that misses twice in a
short while is fetched whole, and with even reads any unit soon does. A cure would fill a unit only if it is hotter than the one that it evicts. It was not built.

## What a reader sees, in full

When reads need more from the store than it can send, the node keeps the store busy and its own line of gets short. While
that line is over 0.1 to 0.4 s long, a connection starts no read ahead of its first. Those with fewer under way get in first.

| Once the line has stood for 2 s, a read that needs more than memory, from | |
| --- | --- |
| A connection that keeps to the depth which it reached within 100 ms, or that sent 1,024 reads in that time | Is slowed |
| A connection that has gone deeper while it waited | Gets `UNAVAILABLE` at once, if it cannot start |
| A connection that sends one read at a time | The same, if the line is over 0.4 s long |
| A scan with `LIMIT` 1,000 or more | Is slowed |

A page of large values ends with those that the store has sent in about 1.5 s. Each connection's first read joins the line, so reads
time out once more connections wait than the store can serve in 2.5 s.
A refused read is not looked for in the disk cache either. Refusals stop as soon as the line is gone.
