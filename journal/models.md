# Small models of the log and the lease

## The problem

The rules for fences, roots and leases guard against interleavings that need two or three pauses in
just the right places, such as a candidate that sleeps through a checkpoint and a collection. A run
of real processes will almost never meet those, and a simulator meets them only by chance. A model
checker meets all of them, at a small size. A model that cannot fail shows nothing, so `model/check`
also removes each rule in turn and demands a counterexample.

## What the models say

`model/log.pml` has the log's directories, two creates in flight, fences, roots, collection and power
cuts. Any create that was ever sent may land at any later time, more than once. Any leader, however
long deposed, may write a root for any slot that it confirmed after the last root's cut, with any floor
from the last one up to that cut. It asserts that all nodes act on one history, that a new node could
always replay it from the newest root, and that a trusted "missing" really is the tail.

`model/lease.pml` takes that one history as given. It has leases whose length may change with every
record (a length of 0 is a handover), a `LATEST` read by probe or by lull, and a forwarded write that is sent up to twice.
It asserts that a leaseholder's answer covers all that any client was told before the read arrived,
that an acknowledged write is in the log once, and that a refused one never gets there.

| Model | Size | States | Result |
| --- | --- | --- | --- |
| Log, with any number of power cuts | 2 nodes, 4 slots, 2 elections | 7,648,686 | holds |
| Log | 3 nodes, 3 slots, 2 elections | 8,870,039 | holds |
| Log (run once, not in `model/check`) | 2 nodes, 5 slots, 2 elections | 15,010,737 | holds |
| Lease and `LATEST` | 3 nodes, 5 slots, leases of 0 to 2 ticks | 385,671 | holds |
| Lease and a lull | The same, with one lull and handovers | 367,440 | holds |
| Forwarded write | 3 nodes, 6 slots, 2 copies | 3,698,778 | holds |

They found no hole in the rules. Each of these 23 removals gives a counterexample:

| Rule | What is removed |
| --- | --- |
| L1 | A leader acknowledges past a gap. A follower applies a slot that nobody confirmed. |
| L2 | "Exists" is taken for success without reading the slot. |
| L3 | Fences are collected. A reader goes on past a fence in the old directory. |
| L4 | Deleting starts before the root is durable. The floor falls. The floor reaches the replay point. A root names an older checkpoint. |
| L5 | No look at the root after a fence. None after a "missing". |
| L8 | With a store that lets a record replace a fence: a leader confirms without looking for a later epoch, or a replay applies that record. |
| O1 | The node that finds an object does not sync its directory. |
| F1 | The lease runs from the confirmation. |
| F2 | A candidate does not wait. A record states only the current setting. |
| F3 | A read uses a probe that was sent before it arrived. |
| F8 | The leader confirms during a lull. It hands over during one. A lull outlasts the lease. A follower times it from when it heard of it. |
| W4 | Another epoch takes the write. A leader takes it after its deadline. Its node resends or refuses before the log shows that the copy is dead. |

`model/check` took 58 s on 4 cores (165 s of CPU time) while the machine was building other things.

Two things that the lease model relies on are easy to miss in code. The lease that a record states
must cover records still in flight, which may grant a longer lease later. And a fence may state no
lease only because its writer holds none until its own first record is confirmed.

## What failed

The first versions gave every node its own applied slot, read position and timers, and made each send a
step. The lease model passed 40 million states and 4 GB without finishing, and two removals from the
log model, at 3 nodes and 4 slots, ran out of the same memory. The fix was to keep only the worst case where
one behaviour allows all that the others do. A leader has always sent all that it may. A candidate reads
each slot as it lands, and some client hears of each slot as soon as it is confirmed. That took the lease
model to under 400,000 states. The log model stayed large, so it runs at two sizes: one with more nodes,
and one with more slots and power cuts.

Removals are searched breadth first, which gives the shortest trail. `model/check log -DWITHOUT_L1`
prints one.

## What they leave out

- Clock drift and its margin: all clocks tick together.
- L6 and any damage to the store. Objects vanish only by collection or an unsynced power cut.
- The sync of a new directory's parent, and a power cut of the store that the nodes outlive.
- How a leader knows which slots are fences. The model lets it know.
- The contents of checkpoints, and the collection of tables and blobs.
- Liveness. Only the simulator and the fault run show that the cluster recovers.
