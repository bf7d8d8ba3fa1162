# An age leaves out a freeze that no running clock saw

State: open

Cost: none

**Found by** its developer, while fixing [stale reads after a freeze](frozen-clock-stale-reads.md).

**How it shows.** A lone node is frozen with all of its clocks. After the thaw, `GETAT -1s` gives the state of 1 s before
the freeze. `LATEST` and `RECENT` are right, since nobody wrote meanwhile.

**Cause.** An age counts on the cluster's clock, which is the leader's. If nobody takes over, it stands still with the
leader. Once wall clocks show the loss, ages that reach back past it are refused, but the leader looks at them only
with its next record, up to 0.5 s later. If no wall clock ran on, as with a directory on the frozen machine, nothing can show it.

**Not tried.** The first window could be closed by having each age wait for a record that is sealed after it arrived.

**Test.** `UnknowableTime.OpenBugLeavesAFreezeOfTheOnlyNodeOutOfAnAge` is expected to fail.
