# Over TLS, a half-closed pipeline lost its tail to LAGGING

State: fixed

Cost: a TLS connection that has stopped reading wakes its thread for each arrival, until its window is full

The independent review of [the fix for TLS's goodbye](tls-goodbye-hides-giving-up.md) found it. A client streamed 8,001 writes to a node
with a slow store, and closed its half at once. 3,905 got `LAGGING`. Without TLS all were applied.

With TLS the quiet before a close ran from the node's own last read. A node that had stopped reading, to wait for the store, took that wait for
the client's.

Such a stream now notes when input arrives, without reading it. An arrival of up to 128 bytes may be the goodbye, so it counts only once more has
followed. Reading further ahead would only have moved the limit.

Test: `test_the_quiet_before_a_close_runs_from_requests_that_are_still_unread` in `tests/e2e/protocol/test_tls.py`.
