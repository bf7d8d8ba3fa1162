# A fence in the slot of a lost record hid the loss from the node that had seen it

State: fixed

Cost: A node's check of its last record reads up to 1 KiB of it, where it read one byte.

**Found by** the review of [the second rule for twins](late-twin-blocks-the-log-for-good.md).

**How it showed.** The store lost its log from exactly the slot that one node had noted, and a new node fenced that slot and made a checkpoint. The
first node then started, or woke from a pause, and served the old value.

**Cause.** A node that started took any object after the noted slot to show that the epoch had gone on, and the fence's twin sorts after it.
A running node asked only whether the record's name exists, and found the fence.

The same review suspected a third way, which a scenario confirmed. A candidate that wrote a root for a newer checkpoint in a full store left the old root's
epoch in it. Such a root vouches for every record of that epoch up to its cut, including those that a rollback took.

**Fix.** The listing starts after the twin's name. A running node reads enough of the object to know a fence, and then judges as it does for a missing record,
so a fence that the record's twin outranks raises no alarm. The candidate's root names the epoch of its own cut.

**Tests.** `IsNotHiddenByTheTwinOfAFenceInTheLostRecordsSlot`, `IsNotHiddenFromARunningNodeByAFenceInTheLostRecordsSlot` and
`IsNotSuspectedOfAFenceThatTheRecordsTwinOutranks` in `tests/custody/rollback_test.cc`, and `StoreFilledByOthers.GetsARootFromACandidateThatNamesTheEpochOfItsCut`.
