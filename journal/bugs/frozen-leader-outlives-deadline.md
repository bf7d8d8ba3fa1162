# A thawed leader committed a write whose call had ended

State: fixed for a loss that the store's clock shows

Cost: unless the leader's clock counts freezes, a write with `NOTAFTER` waits for one more request to the store, and so do the writes behind it. Clients report an unknown
outcome 3 s later. While the store's clock is over 1.5 s ahead of the cluster's, writes with nearer deadlines get `OVERLOADED`.

**Found by** an independent, model-made test of release 0.3.0. The guarantees had assumed it away.

**How it showed.** The only node was frozen with its clocks, with a `put` in its socket. The call raised, the machine thawed, and the write committed, in 3 of 3 trials.

**Cause.** The client counts a deadline on its own clock. The cluster's had stood still, and learned of that only later, if at all.

**Fix.** The leader reads the store's date after such a write has arrived. If the store's clock has lately gained on the cluster's, the deadline counts as that much earlier.

**What failed.** The first version exempted a leader whose clock counts freezes. Seed 411 of the simulator then lost 11 s in a failover, with every node's wall clock set back. The loss now counts on any leader.
The second exempted a cluster's first leader, which in seed 302213 began 13 s behind by a slow wall clock. Now a store whose clock is ahead costs a new cluster its near deadlines.

**Far deadlines.** Release 0.4.0 forgot a loss after a minute, even if the cluster's clock had not made it up, so a deadline that was set further ahead passed late. No fix is free. Take two runs of a lone node. In one it is frozen with its wall clock for
an hour, and in the other the store's clock leaps by an hour. It reads the same in both. At any later time a write comes whose deadline is 6 s off. In the first run it may date from before the freeze, and must be
refused. In the second it may be fresh. So the node must refuse such writes for good after one wrong clock, or let that one clock move the cluster's.
It now refuses them: a deadline counts as earlier by the store's whole lead. A node whose store is 30 s fast refuses every write of the Python client until that clock is set right.

**Tests.** `LateLanding.IsRefusedByALeaderThatWasFrozenPastTheDeadline`, `LoneClock.RefusesAFarDeadlineThatPassedInAFreeze`, and `test_a_leader_that_was_frozen_with_its_clocks_refuses_a_write_from_before` in `tests/e2e/writes/test_deadlines.py`.
