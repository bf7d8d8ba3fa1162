# Ages across a cold start were too young if the followers stopped first

State: fixed

Cost: none

**Found by** a tester of the core, as a lead: after a freeze and a cold start, ages were 0.2 s too young.

**Cause.** A cold start [leaves the clock as far behind as it was](age-too-young-after-restart.md). A follower that has just gone quiet abstains
from the vote on the time, and when most did, the leader took that for no lag. The next start then stepped by the lag too.

**Fix.** The lag in the log stays as it is while most nodes abstain.

**Test.** `ColdStartAfterAShortFreeze`.
