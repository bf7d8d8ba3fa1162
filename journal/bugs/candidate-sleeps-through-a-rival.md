# A candidate slept through its rival's victory

State: fixed

Cost: four requests a second while a candidate waits out a lease

**Found by** a sweep of the simulator: seed 12043156 with `--failing-minio`, at f5c8a4c4.

**How it showed.** A write got `NOLEADER` after the faults had stopped, though another node had led for 2.7 s.

**Cause.** A candidate counts the last leader's lease from its own reading of the last record. This one had read that late, and slept for 3 s without a look at the store.

**Fix.** During that wait it looks for the next number's claim, and reads on if that is there. The wait before its own start is unchanged.

**Test.** `CampaignTest.StopsWaitingOutTheLeaseOnceARivalHasClaimed`.
