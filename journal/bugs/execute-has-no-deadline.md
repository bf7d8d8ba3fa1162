# A write that Python's `execute` gave up on could land later

State: fixed. The client no longer drops the deadline for a node of 0.3.0 ([Old releases](../old-releases.md)).

Cost: such a call is given up after `timeout`, like any write, and raises 3 s after that. A `GETDEL` of a huge value from a slow store may need a longer `timeout`.

**Found by** a model-made comparison of the manual's pages ([contradictions](../contradictions.md)).

**How it showed.** The guarantees say that no write of the Python client takes effect after its call. But `execute("SET", ...)` raised `UnknownOutcomeError` while a proxy still held the write, which could then land on a newer value.

**Cause.** Redis's commands have no place for a deadline: in `MSET` or `DEL`, a last `NOTAFTER ts` would be keys.

**Fix.** `WITHDEADLINE` wraps one command. The node unwraps it before anything else, and the request carries the deadline to its commit. It comes last, so that the client can choose it as the last bytes leave.

| Considered | Why not |
| --- | --- |
| Translate to `COMMIT` in the client | No op increments, and the replies differ. |
| A command that sets a connection's deadline | A node that does not know it would run the write behind it with none, unseen. |
| Put the earlier of this deadline and the command's own in place of both | A token is kept by its write's deadline, so a caller's own later copy could apply twice. |

At first, one refusal by a node of 0.3.0 dropped the deadline for the rest of the call. A model-made test of this fix made such a copy land late at an upgraded node. Now only the node that refused gets one.

**A caller's own deadline.** At first it took the wrapper's place, so such a write could land until then, after the call. To outwait it could take hours. A commit now carries both. The earlier one makes it late,
and its token is kept by the caller's. The second is an optional field, so [a leader of 0.3.0](old-leader-ignores-deadlines.md) needs more.

**A caller's own wrapper.** A model-made test of the clients gave `execute` a `WITHDEADLINE`. It took that for a read, raised at once, and the write landed later. It now refuses that word, since a node takes only one wrapper
(`test_execute_sends_no_wrapper_of_the_callers`).

**Tests.** `tests/e2e/writes/test_wrapped_deadlines.py`. One compares the client's list of changes with the server's. `test_the_earlier_of_two_deadlines_counts` and
`Token.IsKeptByTheWritesDeadlineThoughItsCopyHadAnEarlierOne` show the two deadlines.
