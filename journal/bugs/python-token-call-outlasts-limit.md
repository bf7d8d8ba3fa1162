# A Python write with the caller's token outlasted its 45 s

State: fixed

Cost: none

A model-made test of the clients paused a node under `timeout=28`. The call ended after 56 s.

**Cause.** The limit bounded only the copies, and not a new connection's greeting, `NODES` or the reading of the clock.

**Fix.** It bounds those too.

**Test.** `test_a_call_with_a_token_waits_for_nothing_past_its_limit` in `tests/e2e/python_client/test_python_failures.py`.
