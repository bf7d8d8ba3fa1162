# A new leader made up too little of the time that the last batch took

State: fixed

Cost: none

**Found by** a sweep of fresh seeds of the simulator: 901000634 and 902036950.

**How it showed.** With sound clocks, a failover left the cluster's clock 980 ms behind. After the next one it was disputed, and
reads by new dates were refused. No answer was wrong.

**Cause.** A new leader steps its clock if two clocks show it over 1 s behind, and otherwise makes up what the last leader's
clock shows, if that is at most 1 s. Here the first measure was 980 ms and the second, carried on a fast clock, 1,006 ms, so it did neither.
In the second seed the network was slow. The last leader's word came as late as its last batch, so it showed little of the loss, and seven
handovers lost a second between them.

**Fix.** The leader makes up at least as much as two clocks agree on, allowing the last leader's word the round trip that brought it.

**Tests.** `LateLastBatch.*`
