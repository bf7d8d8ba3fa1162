# A write that Python's `execute` gave up on could land later

State: fixed, unless the node runs 0.3.0, or the caller gives a later `NOTAFTER` of its own

Cost: such a call is given up after `timeout`, like any write, and raises 3 s after that. A `GETDEL` of a huge value from a slow store may need a longer `timeout`.

**Found by** a model-made comparison of the manual's pages ([contradictions](../contradictions.md)).

**How it showed.** The guarantees say that no write of the Python client takes effect after its call. But `execute("SET", ...)` raised `UnknownOutcomeError` while a proxy still held the write, which could then land on a newer value.

**Cause.** Redis's commands have no place for a deadline: in `MSET` or `DEL`, a last `NOTAFTER ts` would be keys.

**Fix.** `WITHDEADLINE` wraps one command. The node unwraps it before anything else, and the request carries the deadline to its commit. It comes last, so that the client can choose it as the last bytes leave.

| Considered | Why not |
| --- | --- |
| Translate to `COMMIT` in the client | No op increments, and the replies differ. |
| A command that sets a connection's deadline | A node that does not know it would run the write behind it with none, unseen. |
| The earlier of this deadline and the command's own | A token is kept by its write's deadline, so a caller's own later copy could apply twice. |

At first, one refusal by a node of 0.3.0 dropped the deadline for the rest of the call. A model-made test of this fix made such a copy land late at an upgraded node. Now only the node that refused gets one.

**What is left.** A write with its caller's own `NOTAFTER` can land until then, after the call. To outwait it could take hours. `test_a_callers_own_deadline_does_not_outlast_the_call` is expected to fail.

**Tests.** `tests/e2e/writes/test_wrapped_deadlines.py`. One compares the client's list of changes with the server's.
