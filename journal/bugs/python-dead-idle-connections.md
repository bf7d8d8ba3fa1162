# A Python client with one address spent its patience on dead connections

State: fixed

Cost: none

A model-made test of the clients had a firewall forget eight idle connections to a lone node. A `put` tried five of them in turn, and gave up after 30 s.

**Cause.** Idle connections were dropped only on a move to another node.

**Fix.** They are dropped whenever their node gives no answer.

**Test.** `test_one_dead_idle_connection_is_reason_to_drop_the_others` in `tests/e2e/python_client/test_python_failures.py`.
