# An age was refused just after a change of leader

State: fixed before its release

Cost: a new leader lists about a second of the log, where it listed one record; an age that the clocks leave in doubt gets `ERR` after 2.5 s

About 5 seeds in 100,000 failed for this. No answer was wrong. [A biased simulator](../dates-and-ages.md#a-review) showed these causes.

| Error | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ERR` | The store held the old leader's last record for over 3 s. Its last second of commits was one span, which could be of any date until that record landed. | Each batch is dated by its own record. That is a lower bound too, since a commit takes effect only when it lands. | `AgeAfterAStall` |
| `ERR` | A leader logged its step and died, so the next took that step to lie among the undated commits. | The same: each batch has its own gain. | `AgeAfterTwoLeaders` |
| `ERR` | A leader began behind its wall clock, because the store's was slow, and then stepped. That counted as a leap. | Only what is new since the leader began is a leap. | `Restarts.OnAStoreThatIsALittleSlowCostNoAgeAtAnyPhaseOfItsSeconds` |
| `LAGGING` | After any step, an age that could not be counted waited 1.3 s or more for evidence, mostly in vain. With a failover before or after, that outlasted the request. | It waits only while the newest span is in doubt, and until the read is 2.5 s old. Then it gets the `ERR` that the evidence supports. | `AgeWhileClocksDisagree` |
| `LAGGING` | A waiting age was counted from its arrival, but checked against the store's newest date. | Both are taken at one moment. | The same |
| `LAGGING` | After its host's clock showed a freeze, a node ignored the store's date for 2 s. | It does so only if that date does not show the freeze. | `AgeOnAThawedFollower` |
| `FUTURE` | For up to 0.5 s after every node thawed, the cluster's clock was still behind a past date. | A date is `FUTURE` only if the store's clock says so too. | `FreezeWithNoTakeover.MakesNoPastDateSeemFuture` |

A copy of a store has the dates of the copying, which are no lower bounds. So they count as such only if one of the records seems to have landed on time.

The other suggested cure was for a new leader to log its first readings sooner. It was not built. The other nodes must first find the leader and be heard twice, so the wait would fall only from 1 s to about 0.5 s.

## What is left

After a long freeze of the leader, an age waits about 1 s for the log to show it. On a store that had also turned slow, that outlasted the request in 1 of 10,000 biased seeds. It has no scenario.
