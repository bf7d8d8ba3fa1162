# A refused SELECT spoiled a pooled connection of the Python client

State: fixed

Cost: none

The independent test of the fixes to connections found it. A node now refuses a connection's commands after `SELECT 1`,
and `execute` put such a connection back in the pool. `execute` now refuses `SELECT`, as it does other commands that
change a connection.

`test_error_words_become_exceptions` in `tests/e2e/python_client/test_python_client.py` shows it.
