# A busy connection's close was taken for a half-close

State: fixed, for a client that waits 0.5 s or more

Cost: a client that closes its half after a stall of 0.5 s, or in a pause of 1 s, gets `LAGGING` for the writes that have not started

**Found by** the third independent review of the clients.

**How it showed.** Callers shared one connection, with a request every 20 ms. The node was paused, or lost its link to the leader. The client timed out, closed and
went on elsewhere. The old write then committed over a newer one.

**Cause.** A close counted as giving up only after 0.1 s with no traffic, and such a connection is never quiet.

**Fix.** It also counts if the node has owed a reply for 0.5 s, or has just been paused for 1 s. The first try allowed 1 s, and the review's own case, with
a wait of 0.55 s, still failed. Less would refuse the end of a piped load whenever one commit was slow. A tester then found that a half-closed pipeline on a store 0.6 s
away lost its last write, so after such a wait the writes that can leave within 0.1 s still do.

**What is left** is among [the late writes](abandoned-write-commits-later.md). A client that closes sooner sends the same bytes at the same times as one that half-closes a pipeline and waits.

**Tests.** `test_a_busy_connection_that_closes_in_a_pause_has_given_up` and `test_a_busy_connection_that_closes_after_a_long_wait_has_given_up`
in `tests/e2e/writes`. `LateWriteGuard.WaitOfHalfASecondIsLongAndItsWritesStopATenthLater` has the exact times.
`test_a_write_that_a_busy_connection_soon_gave_up_does_not_land_on_a_newer_one` is expected to fail.
