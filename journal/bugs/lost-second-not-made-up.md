# A new leader made up no time if the last batch was just about a second late

State: fixed

Cost: none

**Found by** a sweep of fresh seeds of the simulator: 901000634.

**How it showed.** With sound clocks, a failover left the cluster's clock 980 ms behind. After the next one it was disputed, and
reads by new dates were refused. No answer was wrong.

**Cause.** A new leader steps its clock if two clocks show it over 1 s behind, and otherwise makes up what the last leader's
clock shows, if that is at most 1 s. Here the first measure was 980 ms and the second, carried on a fast clock, 1,006 ms, so it did neither.

**Fix.** If the last leader's clock shows over 1 s, the leader makes up as much as two clocks agree on.

**Test.** `LateLastBatch.CostsTheClockNoTime`
