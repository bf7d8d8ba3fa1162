# A MinIO that took 0.5 to 1 s over a request served nothing at the default lease

State: fixed

Cost: On every S3 server but Amazon's, a leader whose own requests take 0.5 to 1 s now stretches its lease, to 4 to 8 s, and does not yield to a quicker node. After stalls, [the lease can stay twice as long as before](stretched-lease-outlasts-a-stall.md).
A leader whose log has stalled there steps down 2 s later. Candidates do not wait for that.

**Found by** the review of the fixes for slow stores. c7f69b5 served such a store.

**How it showed.** With every request delayed by 0.55 s, three nodes refused all requests, and the log asked for a longer lease.

**Cause.** [The fix for a vanishing drive](minio-drive-vanishes-under-create.md) reads the store's id after each create. The log's writer timed both as
one request, and at 1 s it took its own way to the store to be at fault, and stretched no lease (F12). The simulated store never needed
that reading, so no scenario had met it.

**Fix.** The limit is 1 s for each request of a create. A follower's complaint reckons in creates too, and the log's warning gives the time of one request.
The simulated store can now take the second request. That showed a second limit: at 0.95 s a new leader's first record, with its twin, outlasted the 6 s after which
a leader gives up, so nobody ever led. That limit allows for the two more requests.

On MinIO behind a proxy, five runs at 0.7 to 0.93 s served every request from a minute after the delay began. In four of them the lead moved once first,
and an earlier run at 0.85 s still served nothing after 45 s.

**What stays.** Creates there still take twice as long, and so does a stretched lease. At 0.2 s, writes resumed 6.9 s after the leader was killed, where c7f69b5 took 3.7 s.
That is the price of the reading, and the loss that it prevents is worse.

**Tests.** `SlowMinio` and `TooSlowMinio` in `tests/scenarios/availability/slow_store_test.cc`, and `test_a_minio_that_takes_under_a_second_is_served`.
