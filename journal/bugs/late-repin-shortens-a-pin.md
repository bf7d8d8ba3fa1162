# A held copy of a `repin` can undo a later one

State: open

Cost: none yet

A model-made test of the clients had a proxy hold the first copy of `repin(id, 5)`. The Python client sent another and returned, and so did `repin(id, 3600)`.
The first copy then arrived, and the pin was gone after 5 s. Snapshots and the tools are not affected, since they keep renewing.

**Cause.** `REPIN` takes no token or deadline, so the last copy to arrive wins.

**Tried.** Stopping at the first copy in doubt, [as `config_set` does](python-setting-lands-after-success.md), gave an honest error. But a pin must be renewed
through the loss of a node, and `test_a_pin_is_renewed_though_the_balancer_loses_a_live_node` failed. What is left to try is `NOTAFTER` on `REPIN`, with a wait for the
deadlines in doubt before the call returns.

**Test.** `test_a_held_copy_of_a_repin_does_not_undo_a_later_one` in `tests/e2e/python_client/test_python_failures.py` is expected to fail.
