# redis-py could not parse COMMAND in RESP3

State: fixed

Cost: none

Known from an earlier check with stock clients. Its parser reads a seventh field, the categories for access control, and
the reply had six. It now has an empty seventh.

Test: `tests/e2e/use_redis_py.py` calls `command()`.
