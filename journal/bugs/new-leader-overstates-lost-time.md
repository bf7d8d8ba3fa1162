# A new leader can refuse near deadlines though no time was lost to a freeze

State: partly fixed

Cost: one optional field in the state

**Found by** the simulator, at 707e34e4. Writes got `OVERLOADED` for lost time, and nothing was applied. There are two causes.

## An undated step, and a fast clock

Seeds 16002901, 16006017 and 16035321. A leader steps the clock to make up for an outage or a freeze, and is gone before the step is dated. Its successor's wall clock is ahead of the store's.
That one [must assume](undated-step-hides-lost-time.md) that fast clocks took the step past the store's, so it counts up to the whole step as lost, for a minute. In the seeds that was 7, 88 and 4 s.

**Fix.** A leader logs the store's lead with each step, and its successor counts the smaller of the two gains. A leader of 0.4.0 drops the field, which leaves the old estimate. These lost on paper:

| Idea | Why not |
| --- | --- |
| Exempt the step with which an epoch begins | It can carry on a predecessor's step past the store's clock, which was heard but never logged. The third seed's step was not of this kind. |
| Date the step by when its record landed | A record can land long after clients saw the stepped clock, and a copied store has later dates still. Either would hide a real loss. |
| Count only the logged lead | Just after a freeze that reading is stale, and shows a loss that the step has made up. |

**What is left.** That stale reading does not help a successor with a fast clock, so a step after a freeze can still count. The seeds were not replayed, since the fix changes their schedules.

**Test.** `NextLeader.TakesNoUndatedStepForLostTimeThoughItsOwnClockIsFast`.

## Drift through a long outage

Seed 16022892. The store stalled for 184 s, and the leader's monotonic clock ran 1% slow. The next epoch went on from that clock, 1.9 s behind, and refused near deadlines until it stepped, within 4 s.
The loss is real, but clients allow for drift.

**Fix.** A new leader makes up as much as 1% of the time since the last batch, as far as its wall clock and the store's both bear that out.

**Test.** `NextLeader.MakesUpForTheDriftOfALongOutage`.
