# Closing the Python client ended another thread's write before its deadline

State: fixed

A model-made review of the clients saw it by reading, and a stand-in node showed it. A write with a copy in doubt raised `ValueError` at once, while that copy could still commit.

**Cause.** Only a `VarveError` led to the wait for the deadlines.

**Fix.** With a copy in doubt, a close is a failure like any other. The write waits, and raises `UnknownOutcomeError`.

**Test.** `test_a_write_in_doubt_is_waited_out_though_another_thread_closes_the_client` in `tests/e2e/python_client/test_python_failures.py`.
