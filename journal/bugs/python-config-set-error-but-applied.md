# The Python client reported a setting as refused after it had changed

State: fixed

Cost: none

The independent test of the clients found it. With the node's replies lost, `config_set` raised `UnreachableError`,
which means "not applied", and the retention had changed. It raised the last copy's error, whatever had become of
earlier ones. `config_set` and `unpin` now raise `UnknownOutcomeError` then. `pin` and `repin` do not, since all that
they can leave is a pin that expires.

`test_a_setting_that_may_have_changed_is_not_reported_as_refused` in `tests/e2e/python_client/test_python_failures.py` shows it.
