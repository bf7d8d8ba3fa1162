# RECENT missed a write long after its deadline

State: fixed

Cost: a follower that has only the store's word refuses `RECENT` once its newest batch is 6.5 s old, by the store's clock or the cluster's

**Found by** the simulator, in seed 7000807. A model-made test of the core then showed it on real processes, with no freeze: as a stall of 12 s ended,
about 70 reads lacked a write whose deadline was 12 s old, and which then committed.

**Cause.** A write counts as acknowledged at its deadline, and only the leader's proofs allowed for that. A follower's own proof is the end of the log, which
says nothing of a record that is on its way. It was limited only by the follower's having been "in touch" within 5 s, and three things made that true falsely:

- a reply from a leader that had just thawed, and did not know it;
- the landing of the overdue record itself, which was taken for a growing log;
- a freeze of the follower.

**What failed.** The first fix used no clock. It took a moment as settled once a later batch confirmed a slot that had been unwritten then. That needs two
records after a follower's first probe, so a follower whose leader died sooner refused `RECENT` at once, and two scenarios failed. Without dates, such a
follower cannot be told from the seed's.

**Fix.** Any write that is not applied has a deadline after the newest batch. So the store's word serves `RECENT` only while that batch is young.

**Tests.** `LateLanding.EndsRecentReadsOnAFollowerThatWasFrozenPastTheDeadline` and `EndsRecentReadsThoughAThawedLeaderRepliesBeforeItKnowsOfItsFreeze`, which fail
with the planted bug `end_of_log_settles_writes`.
