# Clients that were set to another database overwrote database 0

State: fixed

Cost: none

A lead from a tester of the clients: ioredis with `db: 1`, and `redis-cli -n 1`, report the refused `SELECT` and go on.

Such a connection's reads and writes are now refused until it selects database 0.

That first left two holes. `DIGEST` names no key and runs alone, so it was not taken for a read. And a `SELECT` that got
`NOAUTH` or `OVERLOADED` never ran, so it left no mark.

Tests: `test_nothing_reaches_this_database_after_a_select_before_logging_in` in `tests/e2e/writes/test_refusals.py`, and
`test_nothing_meant_for_another_database_reaches_this_one` in `tests/e2e/writes/test_transactions.py`.
