# Eight elections in a row that are cut short leave no leader on MinIO

State: open. It came with the fix of [a worse bug](false-miss-loses-writes.md).

Cost: none

**Found by** the simulator: seed 2013 with `--failing-minio`, on the first version of [latches](../latches.md).

**How it shows.** Nodes log "8 elections in a row were cut short". Nothing is lost, and `varve takeover --store-is-whole` ends it.

**Cause.** Each candidate must have died, or been overtaken, within the five requests of a round. An epoch has eight rounds, and the design entry argues that no number can be unlimited.

**Tried.** Steps are now retried at once, and a round is finished even after a rival's claim. That made it rarer.

**Test.** `RunoffTest.OpenBugChoosesNothingOnceEveryRoundWasCutShort`.
