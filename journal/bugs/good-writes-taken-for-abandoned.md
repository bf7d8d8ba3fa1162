# The guesses about late writes refused good ones

State: fixed, except for a close after 0.5 s without a reply, or behind a `DIGEST`

Cost: a stock client that times out within 0.5 s, on a node that meets no fault, had its waiting writes applied, until [a later fix](quick-timeout-write-lands-on-newer.md)

**Found by** an independent, model-made review of release 0.2.0.

**How it showed.** On a store 150 ms away, a client sent ten transactions, closed its half 0.15 s later and waited. All ten got `LAGGING`, with no fault at all. So did 100 of 100
fresh writes, sent with a half-close 5 s after a pause of 3 s had ended.

**Cause.** Any close after 0.1 s of quiet counted as a timeout. And a pause put every connection in doubt for 12 s, the time that the longest cut needs, whatever the pause's length.

**Fix.** Such a close now counts only once the node meets a fault. The doubt after a pause ends when later input has come, or when the client's machine has answered and any
resend would have arrived. Both cases now refuse nothing. [The decision](../late-writes.md#the-guesses-for-stock-clients) lists the refusals that stay, and why.

**Tests.** `test_a_pipeline_that_is_half_closed_a_moment_later_is_served` and `test_a_pause_casts_no_doubt_on_a_connection_that_has_since_been_heard_from` in
`tests/e2e/writes`, `tests/server/late_write_guard_test.cc`, and `AbandonedWrite.IsAssumedAfterACloseOnlyIfTheLeaderChanges`.
