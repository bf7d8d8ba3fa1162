# A successor with a wrong clock spoiled the dates before it

State: fixed

Cost: none

**Found** while [dates were made exact](../exact-dates.md). Two audits on an overloaded machine met it too. Dates in a leader's last 2 s lacked writes or got `ERR`, though every clock that had a part in them was right.

**Cause.** The successor bounded those batches by its own wall clock, and left them all to the timeline if that was disputed.

**Fix.** It then bounds them by the store's clock, and accepts each batch on which that and the old leader's agree to within 1 s. A batch that took longer to land is still left to the timeline, since the store's clock may have leapt.

**Test.** `WrongSuccessor.LeavesEarlierDatesExact`.
