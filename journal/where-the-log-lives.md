# Where the log lives

## The problem

An acknowledged write must survive any crash or change of leader. Checkpoints come every 30 s, so
something else has to hold up to 30 s of writes, and something has to decide who leads.

## Options

These were compared on paper. Only the first was built.

| | Log in the store | Raft across the nodes | Log on the leader, shipped to followers |
| --- | --- | --- | --- |
| Survives losing every node's disk | Yes | No | No |
| A node's disk is | A cache | State that must never roll back | State |
| Nodes needed to write | 1 | 9 of 16, or a special few | 2 |
| Membership | None | A protocol of its own | An outside arbiter |
| A write costs | One create: two syncs in a directory, tens of ms on S3 | One sync and a round trip | The same |

The store won because checkpoints already have to trust it, and because "a node that comes back with an
old or empty disk" then needs no special case. The price is write latency on S3, and a bill for each
record. `LogWriter` and `Tailer` are the only code that knows where records are.

## Choices within it

**One tailer for both roles.** The leader gives its own confirmed records to the same `Tailer` and
`Replica` that a follower uses, and decodes its own batches again. That costs a little CPU, and
removes promotion as a separate path: winning an election only constructs a `Leader` object.

**A candidate ignores what the store says about its fence.** Success, "exists" and a time-out all lead
to the same step, which is reading the slot back. That read already has the floor check (L5) and the
sync (O1), so neither is written twice. A fence claims a lease of at least 1 s, because its writer needs
several requests before its first record, and with a 200 ms lease on a slow store rivals would
otherwise fence each other for ever.

**A large commit spans records.** The first plan was to put it in a blob. But 10,000 keys of 4 KiB are
40 MB even with every value moved out, and a blob would have needed its own ticket and its own read
path in the tailer. Parts need neither: each renews the lease, followers join them, and a fence before
the last part discards them all.

**The state travels whole.** A batch that changes pins, settings or the horizon carries the entire
new `ClusterState`, at most about 25 KB. Followers therefore run no state machine that could drift from
the leader's.

**Collection finds fences by position.** Reading every record of an old epoch to see whether it is a
fence would cost a get each. The fence that ended an epoch is the highest in its directory, with at
most a few late creates above it, so the collector reads down from the top. A lower fence can only be a
paused candidate's, in a slot that was already collected. L5 makes every reader discard it, so it is
deleted like any record. The first version also took an unreadable record for the fence, reasoning that
keeping it was the cautious choice. But that ended the search, so the real fence below it was deleted.
The simulator turned this into two leaders.

**A leader deletes only to its own floor.** The newest root may be a successor's, with a floor past the
fence in this leader's directory. A deposed leader that used it would delete its own fence, and could
then confirm a write nobody would ever read. This was caught while writing the collector.

**Complaints (F5) are deleted without being condemned by a record**, unlike data (G1). They are advice:
losing one delays a handover until the node complains again.

**Structs are encoded by reflection** (Boost.PFR), not protobuf. Generated types would have needed a
conversion layer to keep `Timestamp`, `Slot` and `CheckpointId` apart, and could not share a record's
bytes. The cost is that there are no optional fields: any change to a stored struct is a new format
version, which golden tests enforce.
