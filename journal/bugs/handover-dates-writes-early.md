# After a handover on a slow store, dates show the last writes too soon

State: open

Cost: none yet

**Found by** a model-made test of the core, on three nodes with right clocks and MinIO 0.4 or 0.5 s away.

**How it showed.** A date just before a `STEPDOWN` showed writes that `LATEST` still lacked 0.94 to 1.02 s later, in 7 handovers of 7. The manual allows 0.5 s. Without the handover, no date did.

**Cause.** A late confirmation is logged in a later batch, and those in flight at a handover have none. They are dated by their close, or by their records' listed dates. On MinIO, a record takes effect two requests after that.

**Test.** `DatesAtAHandover.OpenBugShowWritesThatASlowStoreConfirmedLongAfter`.
