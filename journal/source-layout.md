# The layout of the source

## Folders

**The problem.** `src/cluster` held five subsystems in 51 files, `cluster/leader.cc` sat beside `src/leader`, and
followers took their settings, commands and reports from the leader's headers. The layer check saw only top-level
folders, so it could not say that one role must not use the other.

Each folder is now a library, subfolders too, and the check reads the order from `CMakeLists.txt`. Drawing the graph of
includes forced four folders that the first plan lacked.

| Folder | Why |
| --- | --- |
| `proposal` | Followers and sessions need commands and evidence. In `sequencer`, those would have put the leader's code beneath the follower's. |
| `cluster/messages`, `replica`, `context` | With these beside `node.cc`, `cluster` would use both roles and be used by them. |
| `cache/pieces` | All four parts of the cache included `cache.h` for one struct, while `cache.cc` includes them all. |

Two small things moved down for the same reason: what a node reports that it holds, and the filler that a candidate
deletes to make room for its fence.

| Word | Kept for | The other meanings are now |
| --- | --- | --- |
| Probe | A follower's question | The store's *trial*, a branch that `REACHED` marks, and *health checks*. The `probes/` prefix in the store stays. |
| Unit | A piece of a table in a disk cache | `Done`, the type that carries nothing, and `base/quantities.h` |
| Ticket | The timestamp in an object's name | `PendingCreate` |

`tests/rig` replaced the launchers, RESP clients and clock shims of the tests and benchmarks. We expected fewer lines, and
got about 60 more, since the shared code is typed and serves both blocking and asynchronous callers.

## The write gate

**The problem.** `Forwarder` (329 lines) did two jobs: it delivered each command exactly once, and it
decided under overload which commits to send. A reader who wanted to check the first had to get through the second.

**What it is now.** `Forwarder` (159 lines) numbers, resends and answers. `WriteGate` holds the commits, and
`WriteGate::Decide` is the policy. It changes nothing, and the first rung that applies decides.

| Rung | The oldest held commit | Ruling |
| --- | --- | --- |
| 1 | Has waited until the leader would refuse it | Refuse |
| 2 | Deepens its connection's pipeline, and the overload has lasted | Refuse |
| 3 | Would probably be late, while a newer one would not | Pass over: refuse when its time is up, unless the overload ends first |
| 4 | Fits in the write window, and on a follower in the link window and the pace | Send |
| 5 | Is the leader's own, and fits in the leader's share | Send |
| 6 | Any other | Hold |

The limit on a node's queue is not a rung. It applies to every command as it arrives, not to the oldest.

**Options.** Only the last was built.

- A free function of a struct of facts. It would be easy to test, but the state behind the facts would stay in `Forwarder`.
- A gate with its own map of the commits in flight. That is a second lookup for every write.
- One entry for each command, which the gate hands to the forwarder and is shown again when the command is sent, judged
  and answered. The cost is that the forwarder stores six fields that it never reads.

**How we know that nothing changed.** With the gate, the constants in the tuning, and `QueueGauge` in the prober and the
write window, 400 seeds gave the same totals as before (16,389,523 events), and the same count for every marked branch.

## Varying the constants of flow control

56 constants moved into 12 groups in `src/flow`. Half of the simulator's runs draw them, each node by itself. The rest keep
the defaults together, since with 56 values drawn no run would otherwise resemble what users have. They are drawn last, so
a seed's nodes, store and clients stay as they were.

Some stayed constants. Drift, leases and `kLongPause` are for safety. The 2.9 s within which a write is judged, and the
1.5 s that tells `NOLEADER` from `OVERLOADED`, are promised to users.

We expected to find stalls in the product, from a window that never opens or a probe that is never sent. The first 18,000
seeds found none, and no wrong answer. Four failed, each on an error for which the checker knew no excuse.

| Seeds | What happened | Outcome |
| --- | --- | --- |
| 2114, 9906 | A read was not tried, because those before it had waited for a newer checkpoint (V6). That is as designed. | The checker lacked the excuse, and now has it |
| 8625 | After a narrow link and a cut, writes with 0.8 s left were passed over, and refused when their time was up | The checker's 2 s of recovery was a hidden copy of `most_time_after_miss`, and its redial time stood for other waits too. It now reads the first from the plan, and never shortens the second. Other changes had moved the seed by then, so it does not confirm this. |
| 12200 | A node that was frozen for 2.9 s reported a lag of 5.1 s | It fails with the defaults too |

One fault in the product showed while choosing the ranges: the prober passed two tuned bounds to `std::clamp`, which is
undefined if they cross.

Seed 22487, the one failure in the next 10,000, showed a second, which 8625 probably shares. For a second after a miss,
rung 3 goes by the last trip alone. So one trip that spanned a stall made the gate pass over writes that the recovered
leader could have taken, and they were refused 0.8 s later on an idle cluster. Now, once a node holds
nothing else, it takes back those that would be in time, unless a later write of the same connection has gone (W5).
Ignoring such a trip would be simpler, but on a narrow link every trip can look like a stall. That was not tried.

**Not covered.** The ranges keep each value within what can work: a follower that probes less than once a second, for
one, would not count as live. The rates that uploads ask for are drawn, but only the S3 back end acts on them.

## In detail, at commit dd5d5e05

### Source

Each folder may use only those above it, and `make lint` checks that. Folders in one row do not use each other.

| Folder in `src` | Holds | Start with |
| --- | --- | --- |
| `base` | Types, results, coroutines, the codec, test hooks | `task.h` |
| `flow`, `heap`, `time/evidence` | The tuning, and the one way to measure a queue, limit a rate and time a hedge; the pages under the allocator; the timeline, the calendar and the clocks that a node has heard | `tuning.h`, `page_pool.h`, `timeline.h` |
| `net`, `store` | The event loop, streams, TLS and peer links; the directory and S3 stores | `event_loop.h`, `store.h` |
| `cache` | `memory`, `disk`, the caches of `peers`, and `copies` of whole tables, all made of `pieces` | `cache.h` |
| `table` | Tables and blobs | `row.h` |
| `layers` | Ingest, manifests, the View, and reads of it | `view.h`, `snapshot.h` |
| `catalog` | The cluster's identity, and roots | `roots.h` |
| `log` | Records, their writer and tailer, and the campaign that begins an epoch | `log_writer.h`, `campaign.h` |
| `time` | Two entry points: a leader stamps a batch, and a read resolves a timestamp, date or age | `cluster_clock.h`, `read_point.h` |
| `custody` | Noticing a store that was replaced or rolled back, the ledger of a cache directory, and a seat's copy of the log's tail | `owned_store.h` |
| `migration` | Reading, closing and collecting the log of an earlier release | `migrate.h` |
| `proposal`, `compaction` | A command on its way to the leader; the jobs that flush, compact and sweep, which backup uses too | `command.h`, `jobs.h` |
| `sequencer` | Admission, judging, deleting expired rows, checkpointing, collection, `PURGE`, the reserve | `sequencer.h` |
| `cluster/messages`, `cluster/replica` | What nodes say to each other; a node's copy of the data | `messages.h`, `replica.h` |
| `cluster/forwarding` | Exactly-once delivery of commands to the leader, and when to send, hold or refuse them | `forwarder.h`, `write_gate.h` |
| `cluster/context` | What a node keeps when its role changes | `context.h` |
| `cluster/deputies` | Enlisting deputies, serving as one, and dismissing a panel | `deputies.h` |
| `cluster/following`, `cluster/leading` | The two roles. Only the second uses `sequencer`. | `follower.h`, `leader.h` |
| `cluster` | The node, which takes one role and then the other | `node.cc` |
| `session` | One client's requests: the pipelines of its reads and its writes, and the guesses at which it has given up | `session.h`, `read_pipeline.h` |
| `server`, `client` | RESP, commands and HTTP; the C++ client, and local clusters | `server.h`, `client.h` |
| `admin`, `bench` | Import, export, backup, restore, clone and verify; the benchmark | `backup.h`, `harrowgate.h` |
| `cli` | The subcommands, and a node's process | `main.cc`, `node_process.cc` |

Beside `src` are the Python client in `clients`, the benchmarks' scripts in `bench`, and the
tests in `tests`, `sim` and `model`. `tests/rig` starts nodes, MinIO, namespaces and wrong
clocks for all the Python tests and benchmarks. Comments cite the rules by labels such as L5.

### A write

1. `WritePipeline`, on the receiving node, uploads any large values to a blob, and puts pointers in their place.
   It looks up the keys that have conditions in its own View, and adds what it saw as *evidence*.
2. `Forwarder` sends the write to the leader, once `WriteGate` lets it go.
3. `Judge` overrides the evidence with whatever has been written since, which is all in the leader's
   memory. If the evidence predates its checkpoint, the leader looks the keys up again itself. A write with a deadline first waits for a reading of the store's clock (W8), or of the deputies' (M1).
4. `Sequencer` adds the verdict, a refusal too, to a batch, and creates the batch's record in the store,
   compressed if it is large, will cross a network or has many readers. Sixteen may be in flight.
   Unless they are full, records on S3 start 25 ms apart, or one at a time if a create is quicker.
5. Once that record and all before it are durable, and [the gate has been found open](sealed-epochs.md#the-gate), the leader applies it and
   [pushes](replication.md#relays) the same bytes to the followers. The receiving node finds the verdict there, and answers.

### A read

1. Every kind of read joins its connection's `ReadPipeline`. Once 16 have gathered, or the event loop's turn ends, the thread's `Gateway`
   takes the node's View once, and each pipeline opens its reads in order: it tests the timestamp against that View alone.
   `LATEST` also needs [a proof or a lease](fresh-reads.md#current-reads) to show that the View is current.
2. The searches for all their keys go through memory in step. A read of up to 16 keys that ends there has allocated
   nothing, and is answered in the same turn. Any other goes on as a task, from where its searches stopped.
3. A read is charged to the node's `ReadBudget` before it allocates. If there is no room, it and those behind it drop their
   Views and all that they have, and start again when there is.
4. `Search` looks in the generations, newest first, and then in each of the checkpoint's runs, where a table's
   hash index names the one block to read. Blocks come through the cache: memory,
   the local disk, the disk of the peer that is the block's [home](shared-cache.md#the-shared-cache), and the store. Once
   four nodes have disk caches, the leader is nobody's home, which keeps its link for the log.

### A checkpoint

1. At each checkpoint interval, or sooner when a generation reaches 256 MiB, the leader marks a cut
   and moves the horizon.
2. It flushes the sealed generations to tables, saves a manifest, and commits it with a record. Each
   step of compaction commits a checkpoint in the same way. All of it keeps to
   [one budget](one-budget.md#the-budget), which is no larger than the backlog needs.
3. Nodes with disk caches [copy](shared-cache.md#copies) each table as soon as it is stored. Then each node picks
   the checkpoint up and prunes. Followers spread a large pickup over up to 1 s, so that they do not all slow down at once.
4. The leader writes a root, waits up to 10 s for nodes that report an older checkpoint in use, and
   deletes what only older checkpoints needed.

### A node's start

1. It checks the store (O3), and waits if that is an S3 store that is down.
2. It loads the checkpoint that the newest root names, and replays the log from its cut.
3. It takes clients once it is within 1 s of the leader, so that they do not wait for the replay. A node that
   gets no further takes them anyway, since it can still serve the past.
4. It fills its disk cache while it serves.
5. It follows until the leader has failed. It then tries to [take the lead](sealed-epochs.md#a-change-of-leader).
