# A write that timed out within 0.5 s replaced a newer one

State: fixed, but for a write that is already queued for an overloaded leader, or whose proxy takes the replies

Cost: after a late half-close, writes wait for a round trip. One that was under way gets `LAGGING` if its keys are written meanwhile, by its own pipeline too.

**Found by** an independent, model-made test of release 0.3.0. It came with [an earlier fix](good-writes-taken-for-abandoned.md).

**How it showed.** On a store 250 ms away, redis-py pipelined `GET` and `SET`, timed out after 150 ms and closed. The `SET` replaced the program's next value in 4 of 5 trials.

**Cause.** Such a close looks like that of a client which closes its half and waits, so it was served.

**Fix.** The two differ once a reply is sent: a closed socket resets the connection, and a half-closed one acknowledges. So further writes wait for that. A write that is already
reading or uploading has no reply before it. It gets a `READAT` of the moment of the close, so it cannot land on a newer value.

**Rejected.** A byte of urgent data would test the socket at once, but a middlebox that clears the flag would put it among the replies. `READAT` alone would refuse a pipeline's second write of a key.

**Test.** `test_a_write_that_timed_out_quickly_does_not_land_on_a_newer_one` in `tests/e2e/writes/test_late_writes.py`.
