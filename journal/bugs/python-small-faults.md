# Three small faults of the Python client

State: fixed

Cost: none

The independent review of the clients left these as leads.

- `execute(b"MULTI")` passed the guard, which compared bytes with text, and left a pooled connection in a transaction.
- `scan(page_rows=200_000)` failed once its pages had doubled past the node's limit. They now stop at it.
- `dispatcher_report.py` could not sort a null field beside text. It now prints each field as text.

`tests/e2e/python_client/test_python_client.py` and `test_python_package.py` show them.
