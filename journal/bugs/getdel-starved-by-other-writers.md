# One other writer of a key made GETDEL and SET with GET fail every time

State: fixed

Cost: an op's version may be `kAnyVersion` in the peer protocol; under a race these commands take a second commit and read

Found by the independent reviews of the clients and of histories. `GETDEL` of a counter that was written more often than
the store's latency got `OVERLOADED` for as long as that went on. So did a transaction with `SETNX` on a quiet key
beside an `INCR` of the busy one.

One flag made a whole transaction conditional, and then every key that it had read had to be unchanged. Each key now
records what the writes rely on: nothing, its presence or its value. After a conflict the commit is sent again with only
those conditions, and the replies come from the state just before it. `GETDEL` and plain `SET ... GET` rely on nothing.

`IFEQ` and `DELIFEQ` rely on the value, and still check its version, so they can lose to a client that keeps writing
that same value. The test of a retry that runs out of time now uses that race, since `SET ... GET` no longer retries.

Tests: `test_a_busy_counter_can_be_drained_and_loses_no_count` in `tests/e2e/writes/test_transactions.py`.
`test_racing_conditions_beside_a_busy_counter_have_one_winner` guards the conditions, and passed before too.
