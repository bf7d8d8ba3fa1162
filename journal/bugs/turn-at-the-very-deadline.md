# A `LATEST` read misses a write whose turn came in its deadline's own microsecond

State: fixed

Cost: none

**Found by** a model-made test of the core, which aimed deadlines at the median time of a write's turn.

**How it shows.** `PUT k 92 NOTAFTER t` gives `t`, and a `LATEST` read that was sent 8 ms after `t` gives 91. That was 3 of 615 such writes, with no fault.

**Cause.** Two comparisons disagreed. A write is late only if its turn is after its deadline, but the sequencer told readers of a deadline only if that was still ahead.
A write at the boundary was neither refused nor watched, and passed by the check for lost time too.

**Fix.** The sequencer leaves unwatched only a write that is already late, by the same comparison that refuses it.

**Test.** `Deadline.HoldsUpLatestReadsThoughTheTurnCameInItsVeryMicrosecond` sweeps deadlines until three writes have committed exactly at theirs.
