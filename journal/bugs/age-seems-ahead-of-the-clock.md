# A simulated age seemed to be ahead of the cluster's clock

State: fixed, in the checker

Cost: none

**Found by** a sweep of the simulator: seed 200052583 at 41399163.

**How it showed.** A read at `-1us` gave a timestamp 18.6 s later than the checker thought the clock could have been.

**Cause.** The answer was right. The leader had stepped its clock by that much just before it answered. The checker bounds the clock by the next sighting of a leader, and at that moment it sighted two.
It stopped at the first, a deposed one whose clock said 22.256 s. The true leader's said 40.870 s, and the read had 40.823 s.

**Fix.** `MostClock` in `sim/run/check_reads.cc` takes every sighting of that moment.

**Test.** That seed, at that commit, passes with this change alone.
