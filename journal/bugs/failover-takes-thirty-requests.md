# A failover takes far more than a dozen requests

State: open

Cost: none yet

**Found by** a model-made check of clients' recorded requests.

**How it shows.** With MinIO 200 ms away, 0.3.0 replaced a paused leader in 5.8 s, where a lease and a dozen requests are 3.4 s. Held requests run out of time.
[Latches](../latches.md) added about five requests on MinIO. With `--failing-minio`, about one seed in 1,000 misses the promised time to replace a cut-off leader on a slow store.

**Cause.** A silent leader is first allowed the time of four creates. The campaign's steps then go one after another, and on MinIO each create is two requests.

No fix has been tried.

**Test.** `CostlyElection.OpenBugTakesFarMoreThanADozenRequests`.
