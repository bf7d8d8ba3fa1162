# A handover dated a batch by a clock that had just leapt

State: fixed before its release

Cost: if a leader's clock has ever leapt, dates beside its last batches can get `ERR`

**Found by** the simulator (seed 1931 at 1ca4338b).

**How it showed.** The leader's clock was set 6.7 s ahead, and it handed over 0.1 s later. Dates in the next 6.7 s lacked writes.

**Cause.** A handover dates what it can at once. That took in a batch which the store had not confirmed, so the store's clock could not yet have disputed it.

**Fix.** After a leap, such a batch counts as disputed.

**Test.** `WallReadings.DisputeALeapThatTheStoreHasNotCheckedByTheHandover`. A scenario with ten such handovers passed without the fix, and was dropped.
