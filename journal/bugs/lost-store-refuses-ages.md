# With deputies, a follower that had lost the store refused ages

State: fixed

Cost: while its store is lost, a follower's ages wait 50 ms longer, or 250 if its requests hang

**Found by** the simulator, where it was [the commonest failure](three-fresh-seeds.md).

**How it shows.** A follower that cannot reach the store serves `LATEST`, but a read by age gets `UNAVAILABLE`. Without deputies it is served.

**Cause.** Only the store's date shows a freeze of the whole panel, and a vouch brings none. So each node asked the store itself, and had no other way to the date.

**Fix.** If its own request fails or is late, the follower has the leader make one. That request begins after the read arrived, so its date is as good. The path that carried the store's error to the reader is gone: with no date from either, the read gets `LAGGING`.

**What lost.** To take the panel's word is the planted bug `age_dated_by_deputies`. To send every age to the leader's look would put all of them on the busiest node, for the sake of a rare fault.

**Tests.** `Vouching.AFollowerThatHasLostTheStoreHasItsLeaderDateAges` and `Vouching.AnAgeThatTheLeaderDatesAllowsForAFreezeOfEveryNode`.
