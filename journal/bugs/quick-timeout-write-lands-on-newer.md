# A write that timed out within 0.5 s replaced a newer one

State: fixed, but for a timeout under 0.1 s and a proxy that takes the replies, which no server can see

Cost: after a late half-close, writes wait for a round trip. Those that were uploading or looking up a key, or behind one that was, get `LAGGING`, as in 0.2.0. Those that were queued for the leader get `OVERLOADED`.

**Found by** an independent, model-made test of release 0.3.0. It came with [an earlier fix](good-writes-taken-for-abandoned.md).

**How it showed.** On a store 250 ms away, redis-py pipelined `GET` and `SET`, timed out after 150 ms and closed. The `SET` replaced the program's next value in 4 of 5 trials.

**Cause.** Such a close looks like that of a client which closes its half and waits, so it was served.

**Fix.** The two differ once a reply is sent: a closed socket resets the connection, and a half-closed one acknowledges. So further writes wait for that. A write that is already
uploading has no reply before it, so it is refused. A transaction that is still reading gets a `READAT` of the moment of the close, since a refusal would bring the earlier bug back.

**What failed.** At first uploads got that `READAT` too. A model-made test showed that one still undid a `DEL` of an absent key, which writes nothing.
So did a transaction. The leader now remembers when keys were last named by a delete, in 16,384 buckets, and such a transaction yields to those too. A write that was queued for an overloaded leader
was missed as well, and is now refused like an upload.

**What no server can tell.** Until a reply is sent, a timeout and a half-close are the same packets. So a write with no reply before it is either served in both or refused in both. It is served
if the close came within 0.1 s, as from `nc`, and refused if it was still held up after longer, so a half-close during an upload gets `LAGGING`. A proxy acknowledges replies for a client that has gone.

**Rejected.** A byte of urgent data would test the socket at once, but a middlebox that clears the flag would put it among the replies. `READAT` alone would refuse a pipeline's second write of a key.

**Test.** `test_a_write_that_timed_out_quickly_does_not_land_on_a_newer_one` in `tests/e2e/writes`, and `WriteGateTest.RefusesACommitWhoseClientMayHaveTimedOutWhileItWasHeld`.
