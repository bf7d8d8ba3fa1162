# Writes went to database 0 after a SELECT that was not a number

State: fixed

Cost: none

An independent review of [the guard against other databases](refused-select-writes-database-0.md) found it. `SELECT one` and `SELECT 01`
got `ERR`, but left the connection unguarded, so a client that went on wrote to database 0. So did a `SELECT` with the wrong number of arguments.

The number was parsed before the guard was set. The check for queueing took a bad number for 0, so inside `MULTI` the other commands
were applied too.

One check now serves both places, and any `SELECT` but `SELECT 0` sets the guard, or aborts its transaction.

Tests: `test_nothing_meant_for_another_database_reaches_this_one` and `test_a_step_that_cannot_be_honoured_aborts_the_transaction` in
`tests/e2e/writes/test_transactions.py`.
