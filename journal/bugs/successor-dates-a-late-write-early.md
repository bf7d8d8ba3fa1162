# After a change of leader, a date showed a write that took effect seconds later

State: fixed, unless the leader dies before it can log a late confirmation

Cost: a byte in each batch, and about 12 more for each batch that took over 0.5 s

**Found by** a model-made test of the core. MinIO stalled for 6 s under a write, deputies served `LATEST` without it, and the leader was killed as the stall ended. A date early in the stall then showed
the write. So did one in a pause of all nodes that a `STEPDOWN` followed.

**Cause.** A successor capped a record's landing by the moment at which it had read it, but had first moved that moment back to the batch's close. And only the old leader's memory held the moment of a confirmation.

**Fix.** The two moments are kept apart, and a late confirmation is logged with the next batch.

**Tests.** `ExactDates.LeaveOutAWriteThatLandedAsItsLeaderDied` and `LeaveOutAWriteThatWasConfirmedLateBeforeAFailover`.
