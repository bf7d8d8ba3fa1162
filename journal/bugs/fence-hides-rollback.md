# A fence in the slot of a lost record hid the loss from the node that had seen it

State: partly fixed

Cost: none

**Found by** the review of [the second rule for twins](late-twin-blocks-the-log-for-good.md).

**How it showed.** The store lost its log from exactly the slot that one node had noted, and a new node fenced that slot and made a checkpoint. The
first node then started, and served the old value.

**Cause.** Any object after the noted slot was taken to show that the epoch had gone on, and the fence's twin sorts after it.

**Fix.** The listing starts after the twin's name.

**What is left.** A node that is only paused asks just whether the record's name exists, so the fence itself hides the loss. No fix has been
tried. It would have to read enough of the object to tell a fence from a record.

**Tests.** `Rollback.IsNotHiddenByTheTwinOfAFenceInTheLostRecordsSlot`. `Rollback.OpenBugIsHiddenFromARunningNodeByAFenceInTheLostRecordsSlot` is
expected to fail.
