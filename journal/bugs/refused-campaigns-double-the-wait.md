# Campaigns that the store refused doubled the wait for the next

State: fixed before its release

Cost: none

**Found by** the simulator: seed 312410, once it drew `durability deputies`.

**How it showed.** The store refused both nodes' writes to the log for a minute. Candidates came 2, 4, 9 and more seconds apart, so the cluster would have stayed without a leader for that long after the store was well.

**Cause.** A node waits twice as long for each rival that it has cut short, in case campaigns need more time. With a durable panel a candidate must first store the tail, so these campaigns failed, and were counted as slow.

**Fix.** A node whose own campaign has failed eight times forgets those doublings.

**Test.** `ElectionTest.WaitsNoLongerForRivalsWhileTheStoreRefusesItsOwnCampaigns`, and that seed.
