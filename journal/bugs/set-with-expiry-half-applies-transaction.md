# SET with an expiry was queued, and the rest of its transaction applied

State: fixed

Cost: none

Found by the independent review of the clients. `DECR free-slots` committed beside an `ERR` for `SET hold x EX 600`.
`SELECT 1` did the same, and so did the subcommands that `COMMAND` lacks.

Queueing looked only at a command's flags. A command now also says which of its forms Redis would run and Varve cannot,
and those are refused when queued. Real syntax errors stay at `EXEC`, as in Redis.

Test: `test_a_step_that_cannot_be_honoured_aborts_the_transaction` in `tests/e2e/writes/test_transactions.py`.
