# One unreadable record lost an acknowledged write

State: fixed

Cost: a node that reads the log's end from the store sends a look beside each get. Nobody leads while the last record exists and cannot be read.

A model-made review of 0.2.0 found it, on real processes. The store answered "not found" to a get of a dead leader's last record, and let the
candidate's fence replace it. The record had been confirmed within its lease, so it had no twin. Nothing reported the loss.

There were two causes. A fence went in a record's slot, which [sealed epochs](../sealed-epochs.md) end. And the end of the log was taken from a get, which
MinIO answers with 404 when it cannot read an object. It is now [taken from `Exists`](../proof-of-absence.md), and a listing may veto it.

Tests: `LateRecord.IsNotLostWhileTheStoreSaysThatItIsNotFound` and `LogTest.UnreadableRecordOrStartIsNotTakenForTheTail`. The simulator hides the newest record, start or root from gets and listings.
