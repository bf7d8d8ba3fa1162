# A new leader's first cut forgot the batches that it had yet to date

State: fixed

Cost: if that leader dies too, their dates may be refused

**Found by** the simulator, with `--failing-minio`: a date lacked a write that had been acknowledged 1.4 ms before it.

**Cause.** A cut carried lines for its leader's own undated batches, but not for those that it had inherited. A leader made a checkpoint and died before its listing came back. The next found a gap
between two lines, which says that nothing was committed there, and took each date for its timestamp.

**Fix.** A cut has lines for the inherited batches too, by the bounds that are known so far.

**Test.** `ExactDates.AreNotGuessedIfASuccessorCheckpointsAndDiesBeforeItHasDatedThem`.
