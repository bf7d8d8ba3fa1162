# After a handover on a slow store, dates show the last writes too soon

State: fixed

Cost: a handover under load stops writes for one commit longer, which is three requests on MinIO

**Found by** a model-made test of the core, on three nodes with right clocks and MinIO 0.4 or 0.5 s away.

**How it showed.** A date just before a `STEPDOWN` showed writes that `LATEST` still lacked 0.94 to 1.02 s later, in 7 handovers of 7. The manual allows 0.5 s. Without the handover, no date did.

**Cause.** A late confirmation is logged in a later batch, and those in flight at a handover have none. They are dated by their close, or by their records' listed dates. On MinIO, a record takes effect two requests after that.

**Fix.** A leader that hands over takes no more writes, and seals its last batch only once the rest are confirmed. A confirmation also bounds the dates of all later batches, both at the leader and at a successor.

**An attempt that failed.** The wait alone left 0.65 to 0.73 s. Heartbeats that were still in flight were dated by their close, and a date that shows a batch shows all before it. With both changes the script found no such write in 3 handovers.

**What it cost.** With MinIO 100 ms away, writes stopped for 2.7 to 3.0 s, against 2.4 to 2.8 s before (three handovers each, on a busy machine). The longest [gave `NOLEADER`](slow-handover-refuses-writes.md). From reading, a node that is stopped while a commit takes over 3 s now exits without a handover.

**What is left.** [The same just after a stall, while a clock is disputed.](disputed-clock-hides-a-stall.md)

**Test.** `DatesAtAHandover.LeaveOutWritesThatASlowStoreConfirmedLongAfter`.
