# Separate machines

Until these runs, every node had shared one machine with its store. `docs/machines.md` has the machines
and the current figures. Each figure below is from one run.

## Cache fills starved the log

**How it showed.** The first fault run had five small nodes (three of one core) and a 2-core MinIO that
gave 112 MiB/s. All 6.8 million answers were right. But three times all reads stalled for 4 to 9 s, past
ones too, and commits fell to almost nothing. One of the three came when no fault was in force.

The first guess was the leader's CPU, which was indeed full. But past reads do not need the leader. On
six 4-core nodes, one stall of 1.4 s fell in the three seconds in which a follower fetched 360 MB: a
compaction had replaced the large tables, and warming gave up after one second, so readers on every node
fetched the rest at once.

To make it worse on purpose, the store's link was capped at 100 MB/s, with 500,000 rows and a checkpoint
every 10 s. The cluster did not just stall. It collapsed in the warm-up, and stayed down for as long as
the load ran.

**The cause**, from reading the code. A reader gives up after 3.5 s. That cancelled its fill and released
its share of the 64 MiB bound, but the get still ran. Once the queue of gets was 3.5 s long, every 1 MiB
unit arrived for nobody, and was asked for again. The log's creates waited behind them on the store's
link, so leaders lost their leases too.

**The change** has three parts, measured only together.

1. A fill outlives its reader.
2. Clients' gets of 512 KiB or more share eight connections, so that the queue forms in the node, where
   the log can pass it, and not at the store.
3. With a disk cache, a pickup warms two tables at a time for 8 s, not eight for 1 s. The leader keeps
   the older checkpoint for 10 s.

| 6 nodes, 30,000 reads and 5,000 writes a second | Before | After |
| --- | --- | --- |
| Link capped: commits in 90 s, at one of two drivers | 24 | All that did not conflict |
| Link capped: failed requests, changes of leader | Most, 14 by the time it was stopped | 0, 0 |
| Link capped: the reads' p99 in the worst second | Failed | 49 ms |
| No cap, 2 million rows: the same | 1,409 ms | 229 ms |
| No cap: the whole run's p99 of reads, and of writes | 211 ms, 274 ms | 12 ms, 42 ms |

Part 2 limits a node to about 130 MB/s of such gets from a store 60 ms away, and part 3 to a quarter of
that. Neither was tried on a distant store.

The collapsed run's drivers ended by reporting 462,000 wrong answers. That was the experiment's mistake:
they were still retrying when the nodes were restarted on a new, empty store at the same addresses, and
their final scan read that. They had counted none while the load ran. The benchmark does not notice that
a cluster's id has changed.

## Compressing pushes

A write of the main job is 650 bytes of log, so at the peak a leader would send 15 followers 244 MB/s.
The machines sent 73 to 154 MB/s to one peer, and 254 to 477 MB/s in all.

| 400 real records, mean 69 KB, on a busy machine | Smaller by | Compresses | Decompresses |
| --- | --- | --- | --- |
| LZ4 | 2.6 | 431 MB/s | 2,573 MB/s |
| zstd -1 | 3.2 | 236 MB/s | 820 MB/s |
| **zstd 1** | 4.2 | 205 MB/s | 701 MB/s |
| zstd 3 | 4.1 | 148 MB/s | 712 MB/s |

The leader compresses once for all followers, which by these speeds takes 8% of its protocol thread at
the peak. It sent 57 MB/s. Stored records are unchanged, and loopback peers get plain ones, since there
bytes are cheap and CPU is not. No run compared waits with and without it, and the simulator does not
turn it on.

## What is left

The guess was that the leader's outgoing bytes and the store's gets would be the limits. With compression
the bytes are not, at 16 nodes. The gets are, when caches are cold.

**One cache across the cluster** must solve these.

- Every node fetches every new table: up to 16 MB/s each at the peak, so 260 MB/s for 16, and by
  extrapolation 1 GB/s for 64. The leader even fetches back what it has just written.
- When a node has 64 MiB of fills waiting, further misses fetch single blocks, 128 at a time, with up to
  8,192 more queued that nobody cancels. That is the likely reason why 16 cold nodes at the peak kept
  MinIO at 7 of 8 cores, and the log at 2 to 4 records a second, for over 20 s. Dropping queued gets whose
  readers have gone is the cheap first step.
- After all nodes restart, each replays the log since the last cut from the store, one get a record.
  Five nodes on the small MinIO took 9 s from starting to a leader, and 16 on the large one 7 s.

**A relay tree** must solve these.

- Pushes grow with the followers: 3.8 MB/s each, or by extrapolation 240 MB/s at 64 nodes.
- Packets cost more than bytes here. At a fifth of the peak each follower sent 950 probes a second. The
  leader's machine used 2.2 to 2.7 cores against a follower's 1.1 to 1.4, though Varve's own share was
  only 0.7 against 0.5. A relay should answer for its children's probes, and not only copy records.

Not tried: 40 million rows (loading ran at about 65,000 rows a second, and the store's disk was 32 GiB),
faults at the full peak, MinIO on several machines, and more than 16 nodes.
