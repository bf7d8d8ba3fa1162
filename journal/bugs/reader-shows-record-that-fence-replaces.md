# A node that never leads showed a record that a late fence then replaced

State: fixed

Cost: such a node copies a dead leader's unconfirmed records before it shows them, which takes one more round trip and needs room in the store

A tester found it on MinIO behind a proxy. A leader was killed after a late record and before its twin. A `--never-lead` node confirmed the record (L11) and
showed it. A late fence then replaced it, and the node changed its answer at that timestamp. Nothing reported it.

The node left no trace of what it had relied on. Now it creates the record's twin first, as a leader or a candidate does, and
[the first twin decides](late-twin-blocks-the-log-for-good.md). If the fence's twin is there already, it follows the fence and never shows the record.

Test: `ThatANodeWhichNeverLeadsHasShownIsNotLost` in `tests/scenarios/durability/overwritten_record_test.cc`.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
