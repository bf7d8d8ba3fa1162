# EXEC committed unguarded after a refused WATCH

State: fixed

Cost: a difference from Redis, which lets such a transaction go on

Known from an earlier check of the documents. `MULTI`, `WATCH k`, `SET k v`, `EXEC` wrote `k` with no guard. It was
deliberate, to match Redis, and against the documents.

The exception is removed, so the transaction aborts. The comparison with redis-server now sends `UNWATCH` where it drew
a `WATCH` inside `MULTI`.

Test: `test_a_step_that_cannot_be_honoured_aborts_the_transaction` in `tests/e2e/writes/test_transactions.py`.
