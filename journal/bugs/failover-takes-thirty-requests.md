# A failover takes far more than a dozen requests

State: partly fixed

Cost: on a slow store, a follower asks its peers after a lease or 2.25 creates of silence, where it allowed four creates

**Found by** a model-made check of clients' recorded requests.

**How it showed.** With MinIO 200 ms away, 0.3.0 replaced a paused leader in 5.8 s, where a lease and a dozen requests are 3.4 s. Held requests run out of time.
[Latches](../latches.md) added about five requests on MinIO.

**Cause.** A trace showed that the campaign is 13 requests, and that 15 come before it. A follower took its steps only between two looks at the log, which are three requests each.
So after four creates of silence it knocked, looked, asked its peers, and often looked again before it claimed.

**Fix.** The campaign and its proof are unchanged.

- A ballot that falls due within one request of a look is awaited, beside any knock, and a claim follows it at once. If the leader answers that it has stepped down, the node looks first: without that, a named successor that had missed the handover was outrun.
- Beyond a lease, a node waits only until its peers would no longer say that they hear the leader. Refusals count as late as before.
- The knock begins two requests sooner, so that the look after it comes at about four creates, and not later.

The most requests beyond a lease until another node leads, over six simulated clusters of each kind, with and without trusted clocks. The bounds are 12, and 17 with latches.

| Fault | 200 ms, before | After | 600 ms, before | After |
| --- | --- | --- | --- | --- |
| Paused or killed, 3 or 5 nodes | 13 | 10 | 15 | 11 |
| The same, with latches | 22 | 17 | 28 | 17 |
| Two nodes, or the leader loses the store | 18 | 14 | 20 | 17 |
| The same, with latches | 24 | 25 | 29 | 25 |

Followers learn of the new leader two to five requests later, from its first record.

**What failed.** A first version asked after one lease on any store, and peers stopped saying that they heard the leader after half of that. It took 14 requests at 600 ms. But a sound leader's
replies pause between two records on such a store, and in 3 of 2,000 seeds with `--failing-minio` a cut-off follower deposed it. Earlier, the first version of
[the way past a locked record](stuck-request-holds-up-failover.md) took a slow store's reads for locked ones, which cost a poll each time.

**What is left.** Where no ballot can be carried, only the store can agree. Finding the last record, four creates, the rest of a look and the campaign are over 20 requests with latches.
Overlapping the claim's reading of the id would save one, and was not built. Each other step of the campaign needs the one before it.

**Tests.** `CostlyElection.KeepsItsBoundIfMostNodesHaveLostTheLeader` and `TakesAtMostFifteenRequestsForAPausedLeaderOfFive`. `OpenBugMissesItsBoundIfOnlyTheStoreCanAgree` is expected to fail.
