# On a MinIO with no inodes left, failovers stop sooner than in 0.3.0

State: open

Cost: none yet

**Found by** a model-made test of the core.

**How it shows.** With the leader killed every 3 or 4 s, nobody led for 45 s or more after 13 to 32 failovers. 0.3.0 lasted for 45. The one run that waited had a leader after 74 s.

**Cause.** Inferred: with [latches](../latches.md) an election makes over 20 objects, but `kLastCrumbs` keeps inodes for 12. Rivals leave half-made latches, which only a leader collects. See also [the older limit](failovers-use-up-the-reserve.md).

No fix has been tried.

**Test.** `CostlyElection.OpenBugMakesMoreObjectsOnMinioThanTheReserveKeepsInodesFor` counts the objects. It does not show the outage.
