# Erasing

**Problem.** A deleted customer was still in tables, blobs and caches long after the horizon had passed, since compaction frees only what is worth its cost. None of the rejected options was built.

| Where a dead version was | What `PURGE` does |
| --- | --- |
| Ingest and the log | Asks for a checkpoint, and has the log collected without the usual wait for one more root |
| Tables | Merges the range into the last run, from only those runs that have a row in it. The steps take the share of compaction's own purges. |
| Timers and indexes' entries | Finds them by a pass over their keys: see below |
| A `--log-dir` | Each node zeroes the groups that the checkpoint holds: see below |
| Uploads that were never used | Waits until their tickets have closed, and lists the whole store. Sweeps otherwise find them a stripe at a time. |
| Blobs | Drains them: see below |
| Deltas, which have tables' first and last keys | Begins a new chain |
| Caches | The manifest names the last purge. Each node then drops all that it condemns, bans it from its disk, and says so in its probes. A node that was down does the same when it starts. |

## A change of leader

A request in the cluster's state would survive, but would write the erased keys into the log and every manifest, and needs a way to be cancelled. So the leader keeps it in memory, and the asking node
repeats a command until its receipt says that it is done. A new leader starts over, which for a range that is already clean costs little. A verdict holds no bounds, so the keys reach no object.

## Pins

Refusing whenever a pin holds the horizon would let one backup stop all erasures. Ignoring pins would say `OK` to someone who has waited out the retention, while the value is still there.
So if a pin or a cursor holds the horizon, the leader reads the range's keys, and refuses only if a version there would be dead without it.

## Blobs, where the cost does not follow the range

Once compaction has dropped a pointer, nothing says which key a dead value had, or that the range ever had one.

| Option | Verdict |
| --- | --- |
| Bounds on the dead keys of each blob | With 28 dead documents of random keys in a blob, they cover nearly everything. |
| Keep a dropped pointer as a kind of delete until its blob has gone | Exact, but scans and the estimates of garbage would see deletes that never go. |
| A space of dropped pointers, sorted by key | Exact, and the next step. Flushes, parts and merges must all write it. Finding a blob's live values would still take a pass over the tables of pointers. |
| **Drain every old blob with dead bytes, unless the range cannot have had a large value** | Chosen. The manifest keeps bounds on the first four bytes of all such keys. |

So purging shipments touches no blob, but purging one document of the 3 TB would rewrite most of it.

A blob's dead bytes are its size less its live bytes. When `EXPIRE` shares a pointer, that value counts twice, and [hid a dead neighbour](bugs/purge-misses-a-value-beside-a-shared-one.md).
So the purge first reads the tables of pointers, and drains those blobs too.

## Timers and entries

Both have the row's key inside their own, and sort by time or by a hash. At first they were [left to compaction](bugs/purge-leaves-keys-and-tails.md).

| Option | Verdict |
| --- | --- |
| Compute their keys from the dead rows | The cost would follow the range, but compaction may have dropped those rows long ago. |
| Merge both spaces whole | It rewrites every index for one key. It also keeps the timer that a blind write left set. |
| **Read their keys, and rewrite only the tables that have one to drop** | Chosen. Purges that are sent together share the pass. |

An entry goes if a delete at or below the horizon ended it, so only tables with such deletes are read. A timer goes unless its row, which is looked up, still has that expiry.
So the reading follows the number of timers and ended entries, and only the writing follows the range.

## The seats

| Option | Verdict |
| --- | --- |
| Name a new panel, and empty the files | An empty disk looks like a lost one (H7), and a former seat would never hear of it. |
| Write both halves over with filler groups | It needs a sitting panel, and misses what lies beyond a half's usual end. |
| **Read both halves, and zero all but the groups that may be needed** | Chosen. It also finds the remains of frames that were partly overwritten. |

It keeps every group with a slot beyond the checkpoint's cut, so it can lose no write (H3). It also keeps the named panel's last group, by which a candidate tells the disk from an old copy.
Appends wait meanwhile, or one could land in a block that is about to be zeroed. The store confirms their batches as usual.

## Figures

`bench/clone_and_purge.py --rows 2000000 --documents 2000 --writes 3000`, with three nodes and the load on three cores of a machine with a load of 80 to 100. One run each, in this order.

| Range | Seconds |
| --- | --- |
| One row | 13.2 |
| Another row | 6.1 |
| 100,000 rows | 13.8 |
| All documents | 5.9 |

With the pass over timers and entries, on one node with four cores of a busy machine. Every row had an expiry and was in one index. One run each, in this order, in seconds.

| Range | 1,000 rows | 2 million rows |
| --- | --- | --- |
| One deleted row | 0.48 | 1.49 |
| The same again | 0.27 | 1.05 |
| 1,000 rows, half of them deleted | 0.30 | 2.95 |
| All | 0.52 | 8.34 |

It was not timed on a larger store, on S3 or on a quiet machine.
