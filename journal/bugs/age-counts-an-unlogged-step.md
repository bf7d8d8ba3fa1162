# An age was too young by a step of the clock

State: fixed before its release

Cost: none

Found by a review of the dates' code, and then by 1 of 4,000 seeds of a simulator biased towards ages. 300,000 plain seeds had missed it.

An age counts back from the leader's last word, and the state says where the clock last stepped. The word can have a step before the state does: on a leader
from the first record of a batch until its last, and on a follower whose log is behind its probes. The step then counted as time that had passed, so a read could show
writes that were younger than the age by as much. 0.2.0 had a guard for this, which the timeline lost.

An age now takes only the steady part of the word.

**Test.** `AgesAtAStep.GainNothingFromItBeforeAllOfItsBatchIsIn`.
