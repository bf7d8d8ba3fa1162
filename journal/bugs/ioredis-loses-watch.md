# ioredis sends a transaction without its WATCH after it reconnects

State: partly fixed

Cost: a stopping node waits up to its 5 s for a connection that watches keys

Found by a tester of the clients. A node was restarted between `WATCH` and `MULTI`. ioredis reconnected, sent the
transaction with no watch and raised nothing, and `EXEC` overwrote another client's write.

A drain now waits for a connection that has watches, as it did for one inside `MULTI`, so a rolling restart no longer
causes this unless the client takes over 5 s. A crash or a broken connection still does. The node cannot cure that: the
new connection carries no sign of the old one, and its transaction is a valid one with no watch.

Tests: `test_a_drain_lets_a_watch_come_to_its_exec` in `tests/e2e/test_transactions.py`, and
`test_ioredis_keeps_its_watch_through_a_crash` in `tests/e2e/test_redis_clients.py`, which is expected to fail.
