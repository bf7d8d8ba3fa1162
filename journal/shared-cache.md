# One cache across the cluster

Each node used to fetch every table and value from the store by itself. So the store's load grew with
the nodes, and sixteen cold ones kept it so busy that the log fell to 2 records a second
([separate machines](separate-machines.md)). [The last section](#the-shared-cache) describes what replaced that.

## How it was measured

**On one machine:** 12 nodes and the benchmark on ten cores, MinIO on two, and 2 ms added to each store
request. A million rows, which are 324 MB of tables, under 52,000 reads and 3,750 writes a second, with
64 MiB of memory cache and 1 GiB of disk. Twelve seconds after a pickup every node was killed, and started
with an empty disk. Later one was replaced by an empty one. Other work shared the machine's disk. Each
column is one run, no answer was wrong, and other changes, such as smaller records, came between them.

| | Before (7107831) | Homes | And meeting | And unit queues | And paced copies |
| --- | --- | --- | --- | --- | --- |
| Loading and running: store bytes read for each byte of tables | 12.6 | 1.06 | 1.46 | 1.13 | 1.15 |
| The same: gets for each MB of tables | 21 | 5.5 | 6.4 | 5.7 | 5.6 |
| Cold restart: until every node answers `LATEST` | 28 s | 15 s | 7.2 s | 5.4 s | 5.7 s |
| Gets by then | 63,000 | 58,000 | 6,500 | 5,100 | 5,700 |
| MB from the store by then | 4,300 | 1,830 | 430 | 430 | 450 |
| Requests that failed | 1,332,000 | 799,000 | 288,000 | 11,000 | 41,000 |
| A new node answers after | 0.2 s | 0.2 s | 0.6 s | 0.8 s | 0.7 s |
| MB of tables and values that it took from the store | 349 | 21 | 37 | 2 | 4 |

Gets include those of documents and records. The first column's 28 s is when requests stopped failing, and
its gets and bytes were read at 25 s. A new node's time is mostly replay, and the first two columns
happened to have less log to replay. Within 2 s of its start, under 50 misses a second went past each new
node's own disk, and the cluster's p99 was back at its level of before in 2 to 3 s. That level was 4 to 20 ms in most
seconds, with or without sharing, so **this rig cannot show when the 5 ms limit is met**.

With disks of 128 MiB, which each hold 40% of the tables, over 20 s:

| | Before | Shared |
| --- | --- | --- |
| Gets a second | 1,240 | 44 |
| MB a second from the store, and from peers | 150, 0 | 4, 38 |
| Requests that failed in the whole run | 1.9 million, nearly all | 0 |
| The reads' p99 in the worst second | Failed | 41 ms |

**On separate machines:** 16 cold nodes of 4 cores, 40 million rows in 11.5 GB of tables, one 8-core MinIO,
and the full peak from 40 to 60 s after they started. One run each.

| | Reads that failed | |
| --- | --- | --- |
| Before | 98% | Collapsed for all 90 s, at 158 commits a second |
| Homes | 35% | Writes recovered after 32 s. MinIO spent 5.5 cores on 350 MB/s, nearly all in single blocks. |
| All of the above | 0.3% | The store served 17 GB in 26 s, and was then idle. Writes ran at the full rate from the first second. |

The last run was still far from held: `LATEST` reads had a p50 of 77 ms. See "What is left".

## Choices

**Homes, by rendezvous hashing.** It needs no directory and no agreement, since two nodes that differ only
cost a second get. The node that ranks second is the former home, so a newcomer that asks it first takes
almost nothing from the store. Asking whichever peer is warm would not help when all are cold. Having the
writer push units would spare the store one copy, but load the leader's link, which records need. I built
neither.

**A block for the reader, and the unit afterwards.** A unit takes 14 ms on a link of 73 MB/s, and a block
one round trip. They have separate links, on a thread of their own. An accepted link moves there after
its handshake, so there is no new port.

**Which copies to keep.** Hot blocks are scattered, so units are used about evenly, and no record of misses
can tell "does not fit" from "full of dead tables". So each pickup tells the cache the size of the live
tables, and a node keeps a fixed share of the units. Large values never fit, so they get a second place
only when they are hot.

**Dead or only slow.** A home may rightly take seconds when all are cold, and a time-out short enough for
a paused peer would then send everyone to the store. So a late peer is pinged, and leaves the ring only if
that is late too. The home itself says when its store or disk has stalled.

**A window at the store.** No fixed number of gets suits both a distant S3 and one MinIO shared by 64
nodes. The number follows the time to the first byte. It was not measured apart from the rest, and never
against a distant store, since `--store-delay` is added outside it.

## Wrong guesses

- **That the roster was enough.** It comes from the leader, and after a restart of all nodes none leads
  until it has replayed the log. Meanwhile each fetched its own tables and records, which is the second
  column above. Nodes now meet at the address of the last checkpoint's leader. That needs no new stored
  object and works with empty disks, but not if that one node stays away. Records are shared only until
  the first roster, so a failover never waits for a peer.
- **That a busy home should fall back to blocks.** A block cost MinIO 0.37 ms of CPU and a unit 2.8 ms, so
  blocks took most of the store and warmed nothing. A home with at most 2 GiB to fetch now queues for
  units, and starts before anyone asks.
- **That replay was waiting on round trips.** Reading 128 records ahead, not 32, gave 5.6 s against 5.4 s,
  with 2,400 more gets.
- **That copies are free.** At 65 MB/s they filled the CPU of 4-core machines, and the median read took
  200 ms. Slowed to 15 MB/s while blocks came late, they never caught up with 23 MB/s of new tables.
- **That answering pings means healthy.** Review showed that a home whose store hung cost every round of a
  read a second, which failed a large `MGET` on other nodes. It now refuses at once after the first stall.
- **That a jammed queue should always serve its newest first.** That starved fills, which are never given
  up. Only small gets are served so.

## Copies on a narrow link

On separate machines, every flush and compaction made all nodes copy its tables at line rate, and clients'
packets queued behind them. The leader also served 17 to 46 MB/s of units, on the link that carries the log.

**The rig:** six nodes, MinIO and the benchmark on six cores, each host in a network namespace. One token
bucket carried both directions of a host's link, and charged extra for each packet. There were 3 million rows
in 871 MiB of tables, and no documents or scans. A ping to every host each 4 ms showed the queue on its link.
"Before" is the same build with the older `src/cache` and `warm.cc`. Runs alternated, three of each.

**Steady:** links of 100 MB/s, 12,000 reads and 10,000 writes a second, for 42 s. Each follower copied 60 to
75 MiB. No compaction fell in that time.

| | Before | After |
| --- | --- | --- |
| Pings' p99 in the worst second, on the worst link, ms | 66, 65, 63 | 4.4, 4.2, 5.1 |
| The same, on the leader's | 49, 50, 63 | 2.2, 3.0, 5.1 |
| MiB that the leader served | 47, 45, 67 | 0 |
| Gets for each MiB of tables | 1 to 2.3 | 8 |
| Filling six empty disks, idle, on uncapped links | 6 s | 17 s |

**All cold:** links of 40 MB/s, a store that needs 12 s to send the tables, and 12,000 reads and 2,500 writes a
second, for 40 s after every node was killed and emptied. Test suites shared the cores. No answer was wrong.

| | Before | After |
| --- | --- | --- |
| Requests that failed, of 580,000 | 176,000, 200,000, 186,000 | 183,000, 135,000, 121,000 |
| The last second in which a read failed | 33, 31, 33 | 17, 16, 15 |
| Writes were at their full rate by second | Never, and still failing | 21, 21, 18 |
| The reads' p99 in second 40, ms | 1,008, 2,851, 1,147 | 152, 147, 127 |
| MiB from the store | 1,409, 1,345, 1,413 | 902, 881, 880 |
| Live peers that were passed over | 73, 74, 73 | 3, 0, 1 |

Before, whole units queued for 100 ms and more on every link. Pings came late, homes changed, and the store
sent units again. In an earlier run units also starved the replay of the log, and no node led for 18 s.

| Choice | Why |
| --- | --- |
| The writer announces each table | Copies then have the whole job's time. A longer pickup would hold ingest, and the leader waits only 10 s. |
| Slices of 56 KiB, from several homes in turn | One packet each where the MTU is 60,000. |
| A window that follows delay, with a floor that rises with the backlog | A unit that is missing costs packets too. With a floor of two slices, one cold run's p99 settled at 50 to 120 ms, not 130 to 400, but it copied only 6 MB/s a node, which is less than the peak writes. |
| The leader is nobody's home | Only its share moves, to the nodes that rank second. |
| Replaced tables are dropped | They were read until their last moment, so S3-FIFO ranks them above their successors. |

Wrong guesses:

- **That pacing the copier was enough.** The worst second stayed at 10 to 23 ms. A pickup read its indexes first, each
  block was a reader's miss at its home, and the home then hurried. The disk now comes first.
- **That a larger window is harmless under a pace.** One link still had 22 ms, seemingly because spare places
  gathered at one home. The window now grows only while it is what holds copies back.
- **That a few unpaced copies could clear a backlog gently.** Twelve paced and six unpaced kept 20 to 85 ms of queue on
  a cold cluster's links.
- **That hits went to a worker for want of `RWF_NOWAIT`.** It was there, but only for files that were kept open, an eighth
  of the descriptor limit. With 512 of 950 files open, workers woke 35,000 times for 73,000 hits. Opening with
  `RESOLVE_CACHED` on the serving thread made that 900, and at most 2 hits needed one.
- **That a silent peer cost 0.4 s.** One that had been answering slowly got the patience for a slow peer, and a read
  waited 1.14 s in the simulator, with a store of 0.15 s. Patience now runs from the last reply, and it is under 0.46 s.

With each cache on a file system of 600 MiB and `--cache-disk 1700MiB`, the steady load failed no request in one run.

### Links that lose packets

That rig lost none, and separate machines did. There, 16 cold nodes passed over live homes several times a second
each, the store sent 19 GB at 35 MB/s a node, and at the end every connection waited for one slow home. So:

- A node that is filling its disk gives a silent peer 2 s, and only a home fetches a unit.
- A node that has its own units does not wait for a cold home, and a cold home delays copies.
- At least two units are asked of the store at once. The guess is that the window had fallen to one, since the time to
  the first byte includes the queue on the node's own link.
- The floor of the window is 16 slices, not 8. With 8, a node under the peak copied 30 MB/s.

These were measured only together, on the rig with each node's queue cut to 300 KB, in two runs each:

| | Without | With |
| --- | --- | --- |
| Requests that failed | 174,000, 167,000 | 148,000, 142,000 |
| The last second in which a read failed | 25, 22 | 18, 18 |
| MiB from the store | 1,079, 1,073 | 992, 1,073 |
| Live peers that were passed over | 20, 21 | 13, 26 |

The rig's backlog is under the 1 GiB that keeps the longer patience in force once a home has its units. All four runs
later had seconds with a p99 of 2 to 4 s, whose cause was not found.

## Peers that are slow but alive

**A home that came back (f93adcc).** On 16 separate machines at the peak, with 2 million rows, a follower was cut off
for some seconds and then healed. It answered pings while its own gets still hung, so it stayed in the ring. Other
nodes' reads of its units timed out, with waits of up to 13 s, and about 520,000 requests failed. Since then a node
that has its own units gives a home a head start of 0.15 s, and then asks the store too. Copies had gathered at that
home as well, so each home has a share of them.

A review measured the race's price in the simulator. With a store of 200 ms, 8 nodes that read the same 16 uncached
pieces made 128 gets, not 16. The race has no cap of its own, beyond each node's window at the store.

**A former home on a narrow link.** An audit held one follower's link to 24 Mbit/s for 8 s, and two reads failed at
another node. Reads there stood still for 4.3 s and then ended in the same millisecond, while other nodes went on.
That fits one fill. A home asked the node that ranks second for a unit in eight slices, with 1 s of patience for each,
and its own readers raced nothing. A traced build showed such fills of 1.7 and 1.8 s.

| Change | In a simulated test, before | After |
| --- | --- | --- |
| A former home has one head start for the whole unit | 1.0 s for a block | Under 0.3 s |
| Large values and scans race the store too, with 0.1 s more for each MiB. A peer that was late has an eighth of its head start for 2 s. | 7.8 s for about 30 values in turn, and 2.0 s for a scan | Under 1.5 s and 0.7 s |

The same scenes were run again, three at a time on 14 cores. The failure did not recur, even without the fix, so the
table counts slow reads: those at a fixed timestamp, at other nodes, while the link was narrow. The last column also
has an unrelated change to how followers push writes.

| | Before | Head starts | And the leader skips late homes |
| --- | --- | --- | --- |
| Runs | 7 | 6 | 3 |
| Reads that took over 1 s | 35 | 2 | 0 |
| The slowest, s | 1.5 | 1.1 | 0.36 |
| The longest that a node committed nothing under the flood, s | 1.3 | 3.4 | 1.1 |

Taking a late peer out of the ring would change homes, and cost gets of whole units. Not asking it at all would
send the store even what it holds, after one hiccup. With a short head start, a peer that has recovered wins at once.

Wrong guesses:

- **That the slow node was the home,** and large values or many rounds were to blame. Those gaps were real, but do
  not explain one node's reads ending together.
- **That a read should start to race once its node has its own units.** A cold start with a slow store then made 90
  gets where 68 are allowed, so cold nodes wait as before.
- **That a short head start costs only gets.** Late answers still cross the asker's link. Once, 300 pipelined reads at a
  narrowed leader took 0.5 s, not about 2 s, and two followers then committed nothing for 2.4 and 3.4 s. So the leader
  does not ask a late home. That cause is inferred from one case, and a gap of 1.9 s had no such pipeline.

## What is left

- A node in its first second, or that still lacks its own units, cannot tell a slow home from a cold one. Its reads can
  wait past their deadline.
- A home gives up a slow former home before it asks the store. If the store then fails it too, so does the read.
- A home that always answers just within its head start is never counted late, and about 25 rounds of that fail a read.
- Machines that the peak already saturates have nothing to spare for 11.5 GB of copies. Until those are
  in, up to a third of a node's misses go to a peer, at 10 to 20 ms each there.
- With every disk empty, requests fail until the store has sent the tables once. `/readyz` does not wait for that.
- Each block from a peer costs two packets at each end. Asking for several at once was not tried.
- A large value still crosses a link in one burst.
- A home's limit on what it serves is for each peer, not for all together.
- Values over 4 MiB are not cached, and a writer does not keep the large values that it uploads.

## In detail, at commit dd5d5e05

### Caches

| | Memory | Disk |
| --- | --- | --- |
| Bound | `--cache-memory`, which covers the bookkeeping too | `--cache-disk`, about a million files, and the room in its file system |
| Holds | Tables' hash indexes, decoded blocks, and values from blobs if they are small | Tables in aligned 1 MiB units, and pieces of blobs up to 4 MiB |
| Filled by | Point reads and short ranges | The same, reads of large values, peers' reads, pickups, and the tables that the node writes |
| After a restart | Empty | Kept |

Both evict by S3-FIFO, so what is read once does not push out what is read often. Long scans and
compaction use what the caches hold of a table, and add nothing. If a node's share of the tables does
not fit, its full disk fetches a unit only when it misses twice in a short while, and until then just the
block. A table leaves the disk 10 s after a checkpoint has replaced it.

The disk cache lives in `units/` under `--cache-dir`. Each file is a run of 4 KiB pages: an 8-byte
XXH3 checksum, seeded with the file's name and the page's number, and then the bytes. The name holds
the cluster's id, the object and the range. Every read checks its pages, or the block that it gives, so `units/` may be old,
damaged or another cluster's, and may be deleted while the node runs. If the file system has less
room than `--cache-disk`, the node warns once and makes do with that, leaving up to 256 MiB free. It starts even with no room to make the directory. A second
node that is given the same directory refuses to start.

A slow disk is a miss. Once a read has taken 0.5 s, the node reads only what the page cache holds, and once a write has
taken 5 s, it stops filling it. It logs either once, and goes back 5 s after the disk has caught up.
A node that starts or stops waits 3 s for the disk. The kernel may keep an exited process until the disk
answers, but its ports are free.

A serving thread reads a unit, or without a disk cache a directory store's table, itself when the kernel has it in
memory. A point read then keeps the block in the memory cache only on its second miss. Otherwise the read goes to a
worker thread. That takes a file system with `RWF_NOWAIT`, such as ext4, and for most files Linux 5.12.
Leave the page cache some room beside `--cache-memory`.

Beyond `--cache-memory`, the disk cache takes about 200 bytes of memory for each file, and up to
64 MiB for units on their way to the disk.

### The shared cache

Nodes with a disk cache read from each other's, over the peer port. There is nothing to configure, and a
node with `--cache-disk 0` takes no part. Each unit of a table, and each large value of up to 4 MiB, has a
*home* in each zone: the owner of its keys, or else the live node that ranks first for it by a hash of its peer address. A read tries memory, the
node's own disk, and then the home. The home tries its disk, the node that ranks second, and then the
store. So the store serves each piece about once to each zone, however many nodes want it. But while its gets take over
0.15 s, each node that waits for a piece may get it too.

Once four nodes of its zone take part, the leader is nobody's home, since its link carries the log. Each unit for which
it ranks first falls to the node that ranks second, which asks the leader for it only when a reader is waiting.
What the leader's own disk lacks for a compaction comes from the store. So do pieces of 64 KiB or more, for 2 s
after half of its followers have had their probes queue for over 50 ms.

| When | A node keeps |
| --- | --- |
| The tables fit in three quarters of its disk | All of them |
| They do not | The tables of its own ranges, and as many of the other units that its readers miss as fit. It asks their homes for blocks of the rest. |
| A large value has its home elsewhere | A copy, if it is read twice in a short while |

A reader waits only for its own block, and the unit is copied afterwards. Long scans and compaction use
what homes hold, and otherwise the store. A whole value over 4 MiB is always read from the store.

A peer gives bytes or nothing, and its bytes are checked as the store's are. Only the store can say that
an object is missing or damaged.

| A home that | Costs |
| --- | --- |
| Refuses connections | Nothing. The next in rank takes its place until it answers a ping. |
| Is slow for any reason | 0.15 s, plus 0.1 s for each MiB, and then the reader asks the store too. For 2 s after the store answers first, the wait is an eighth of that, and the leader does not ask that home. A node in its first second, or that still lacks its own units, waits up to 2.5 s for a home that says it is waiting for the store. Only 8 readers at once ask the store too, unless it answers within 0.15 s, and first in four races of five. |
| Is paused or cut off | The same, until it has been silent for 0.25 to 0.3 s and the next in rank takes its place. A node that is still filling its disk keeps it in its place for 2 s. |
| Cannot reach the store | The same, for 0.75 s. Then its peers at once fetch what it lacks for themselves, until the store answers it again. |
| Finds the node that ranks second slow | As much as a slow home, once for the whole unit. The home then takes the rest from the store. |
| Holds a damaged unit | One get. It is told, and drops the unit. |

#### Copies

The leader announces each table as soon as the store has it, so most of a checkpoint is on the nodes' disks
before it is committed. A pickup waits up to 3 s for the rest, and up to 1 s more to load indexes. Copying
goes on after that.

| | |
| --- | --- |
| Order | First the node's own units, for which it is the home. Then a pickup's, those that readers missed, announced ones, and what a starting node lacks. A table's indexes come before its rows. |
| Size | 56 KiB at a time from a peer, and 128 KiB from the store. A home takes whole units while a reader waits for one, or it lacks over 32 MiB of its own. |
| Pace | 24 MiB/s, or a fifth of the backlog each second if that is more |
| At once | 2 to 16 slices from peers. The number falls while they come 10 ms late, but not below one for each 64 MiB of backlog. A leader that is nobody's home takes half as many. No home is asked for more than twice its share. |

#### Starting cold

When every node starts at once, none leads yet, so they learn of each other from the node that led at the
last checkpoint. They then share the log records that they replay, too, and fetch tables at only 3 MiB/s
each until the replay ends. If that node is not back at its old address, each reads the store for itself
until one leads.

If all the disks are empty too, the store must then send every table once. Each home fetches its own units
first, and serves copies only slowly meanwhile. A node that has finished does not wait for a slower home: it
reads the blocks that it needs from the store.

Under a heavy load, a read or a conditional write may have to wait until the store has sent its unit, and fails
after 3.5 s. So `/readyz` says `warming` until a node has nearly all of its own units, and has loaded the indexes with which a
lookup takes one block. It does not wait for the copies that follow.
