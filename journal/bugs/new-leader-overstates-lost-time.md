# A new leader can refuse near deadlines though no time was lost to a freeze

State: open

Cost: none yet

**Found by** the simulator, at 707e34e4. Writes got `OVERLOADED` for lost time, and nothing was applied. There are two causes.

## An undated step, and a fast clock

Seeds 16002901, 16006017 and 16035321. A leader steps the clock to make up for an outage or a freeze, and is gone before the step is dated. Its successor's wall clock is ahead of the store's.
That one [must assume](undated-step-hides-lost-time.md) that fast clocks took the step past the store's, so it counts up to the whole step as lost, for a minute. In the seeds that was 7, 88 and 4 s.

These were weighed on paper, and none was built:

| Idea | Why not |
| --- | --- |
| Exempt the step with which an epoch begins | It can carry on a predecessor's step past the store's clock, which was heard but never logged. The third seed's step was not of this kind. |
| Date the step by when its record landed | A record can land long after clients saw the stepped clock, and a copied store has later dates still. Either would hide a real loss. |
| Log the store's lead with the step, and count the smaller of the two gains | It looks safe, and should cure the first two seeds. It needs a new field in the state, which older leaders would carry past their own steps. There was no time to test that in a mixed cluster. |

**Test.** `NextLeader.OpenBugTakesAnUndatedStepForLostTimeIfItsOwnClockIsFast`.

## Drift through a long outage

Seed 16022892. The store stalled for 184 s, and the leader's monotonic clock ran 1% slow. The next epoch went on from that clock, 1.9 s behind, and refused near deadlines until it stepped, within 4 s.
The loss is real, but clients allow for drift. A node cannot tell it from a short freeze, so it refuses.

**Test.** `NextLeader.OpenBugTakesTheDriftOfALongOutageForLostTime`.
