# At a cold start, an age is counted before the first batch says that it cannot be

State: open

Cost: none yet

**Found by** the simulator, at seed 20069694.

**How it shows.** Every node was down for a minute, and the one that came back had a wall clock an hour slow. For a moment, `-15s` gave the
state of 15 s before the power cut.

**Cause.** The first batch says that the time without a leader is unknown. If it takes several records, the first of them already proves
the lead, and reads by age go ahead. That takes a batch of over 1 MiB on a real node.

**A fix that is held back.** [It](../age-waits-for-first-batch.patch) makes a leader that starts cold vouch for nothing until that batch is confirmed, and
cures both the seed and the scenario. But seed 85069313 then gets an `OVERLOADED` with too little excuse, and it is not known whether the fix
causes that or only changes the run's course. Waiting only if the leader has already stopped ages at its start does not cure it.

**Test.** `AgesAtAColdStart.OpenBugAreCountedBeforeAllOfTheFirstBatchIsIn` is expected to fail.
