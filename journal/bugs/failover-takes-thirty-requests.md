# A failover takes far more than a dozen requests

State: open

Cost: none yet

**Found by** a model-made check of clients' recorded requests.

**How it shows.** With MinIO 200 ms away, 0.3.0 replaced a paused leader in 5.8 s, where a lease and a dozen requests are 3.4 s. Held requests run out of time.
[Latches](../latches.md) added about five requests on MinIO. With `--failing-minio`, about one seed in 1,000 misses the promised time to replace a cut-off leader on a slow store.

**Cause.** A silent leader is first allowed the time of four creates. The campaign's steps then go one after another, and on MinIO each create is two requests.

**Tried.** With latches, a candidate no longer looks for a claim that its poll has just found absent, which saves one request. The first version of
[the way past a locked record](stuck-request-holds-up-failover.md) took a slow store's reads for locked ones, which cost a poll each time, and that is mended.
Overlapping the claim's and the door's readings of the id would save two more, and was not built. The bound is still missed, most often where the simulator's records are so small that the handover takes many.

**Test.** `CostlyElection.OpenBugTakesFarMoreThanADozenRequests`.
