# On a MinIO with no inodes left, failovers stop sooner than in 0.3.0

State: fixed

Cost: on MinIO a leader has 184 crumbs for its log, not 244

**Found by** a model-made test of the core.

**How it shows.** With the leader killed every 3 or 4 s, nobody led for 45 s or more after 13 to 32 failovers. 0.3.0 lasted for 45. The one run that waited had a leader after 74 s.

**Cause.** Inferred: with [latches](../latches.md) an election makes over 20 objects, but `kLastCrumbs` keeps inodes for 12. Rivals leave half-made latches, which only a leader collects. See also [the older limit](failovers-use-up-the-reserve.md).

**Fix.** Where there are latches, 72 crumbs are kept for elections, and a candidate frees 18 at a time. It also lists the filler afresh, since it could be deleting names that were long gone.

**The first attempt** did only that, and lasted 39 failovers. A simulated one showed a further cause: the new leader turned all free room into crumbs, had fewer than 72, and so gave none to its own log. Now it keeps a third at most of what it has had, and checkpoints sooner while crumbs are few.

**What is left** is [the older limit](failovers-use-up-the-reserve.md): one rerun lasted 48 failovers, and then had no leader for 45 s. MinIO also holds the inodes of deleted objects in its trash for minutes.

**Test.** `LastCrumbs.AreEnoughForAnElectionWithLatches`, in which blocks stand for inodes.
