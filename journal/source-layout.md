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
