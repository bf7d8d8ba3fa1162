# A stuck leader kept the lead for 5 s after a flaky spell

State: fixed

Cost: one more counter in `Store`

**Found by** the simulator, in 5 of about 33,000 fresh seeds at 3d1d9db4. Seeds 770037 and 828067660, and 999172149 with `--deputies`, were traced to this.
Seed 999166432 with `--deputies` looks the same. Seed 594762113 with `--failing-minio` does not: a batch in several records crossed a narrow link. That one is open. No write was lost.

**How it showed.** The store throttled half of all requests for a second or so, and then was well. One record of the leader's was held for good, as by a lock. Writes got `UNKNOWN` for 5 s.

**Cause.** A follower [waited 5 s](../riding-out-trouble.md#a-store-that-fails-half-of-all-requests) whenever one of its requests had failed every attempt in the last 10 s.
Such requests are rare even on a bad store, so the memory had to be long, and it outlasted the trouble.

**Fix.** It counts failed attempts, which a bad store gives many times a second. It waits one lease from the last of them, and still no more than 5 s in all.

**Tests.** `FlakyStore.ThatIsWellAgainLetsAStuckLeaderBeReplacedInALease`. `DeposesNoLeaderThoughItsFollowersAreLucky` had to be replaced: it gave the followers a sound store for 3 s while the leader's failed,
which is just what a leader that has lost the store looks like. They now lose half their attempts meanwhile, in 20 seeds where there was one.
