# A follower paused after a slow try, and went on saying `CORRUPT`

State: fixed

Cost: A follower whose tries to read the log take 0.5 s to fail no longer pauses between them.

**Found by** a sweep of fresh seeds of the simulator: 703626.

**How it showed.** Reads got `CORRUPT` over a second after the store had last garbled a record.

**Cause.** After a garbled record a follower looks for a checkpoint that covers it. That took 0.9 s, and only then did its pause of up to
0.5 s begin, beside a store that would have given the record whole.

**Fix.** The next try begins at most 0.5 s after the last began. The other way was to let the simulator excuse the pause.

**Test.** `SimulationFindings.GarbledRecordIsReadAgainAsSoonAsASlowTryEnds`
