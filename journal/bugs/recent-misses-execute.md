# `RECENT` missed a write that the Python client sent with `execute`

State: fixed

Cost: the first `RECENT` read after an `execute` also sends `NOW`, and so needs a leader

The manual admitted it, and a model-made test of the clocks showed it: with trusted clocks, the client wrote with `execute`, lost its node,
and read the old value on a follower.

**Cause.** The client keeps `RECENT` from going back by the newest timestamp in its replies. A raw reply has none.

**Fix.** Such replies are counted, and the next `RECENT` read first asks for `NOW`. A flag would lose a reply that another thread got during that request.

**The other way round.** A later model-made test showed that `execute("GETAT", "RECENT", k)` missed a write of `put`, in 8 of 8 runs, since nothing checked its timestamp.
`GETAT`, `RANGE` and `DIGEST` at `RECENT` now take the same path as `get`. `PIN` needs no check, since the leader grants it.

**Test.** `test_recent_sees_what_the_client_has_at_a_node_that_is_behind` in `tests/e2e/python_client/test_python_nodes.py`.
