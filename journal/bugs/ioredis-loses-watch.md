# ioredis sends a transaction without its WATCH after it reconnects

State: fixed for a connection whose name ends in `require-watch`; no server can fix the rest

Cost: a stopping node waits up to 4 s for a connection that watches keys, and one that is cut off keeps it for a minute

Found by a tester of the clients. A node was restarted between `WATCH` and `MULTI`. ioredis reconnected, sent the
transaction with no watch and raised nothing, and `EXEC` overwrote another client's write.

A drain now waits for a connection that has watches, as it did for one inside `MULTI`, so a rolling restart no longer
causes this unless the client takes over 4 s. Nor does the node break such a connection for other reasons: it
outlives a cut by a minute and has its `EXEC` refused, and a request that is too large, or finds no room, is refused without a close.

A crash, or a reset from elsewhere, still does. What ioredis 6.2 sends after it has lost a watch was recorded, beside what a new
process sends for `multi().set(...).exec()` with no watch. The 314 bytes are the same. The new connection may reach any node,
at any later time, from an address that other clients share. So a node must commit both or neither. Nor can a node leave a mark
in the client: ioredis sends again only its options, its database, its subscriptions and its unanswered commands.

Committing neither was tried, in [this patch](../patches/ioredis-first-exec.patch). The first `EXEC` with no `WATCH`, on a connection that
names itself ioredis, gives nil. The test below then passes, and the test of ioredis's plain use fails: every program's first
transaction is dropped, with a nil that a program with no watch does not look for. That is worse than the bug, which Redis has too.
Doing so only for a while after a restart, or after a watch from the same address was lost, would drop sound transactions
in the same way, and still miss a client that comes back later or at another node. The cure needs a word from the program:
[its connection's name](../late-writes.md#a-client-loses-its-watch-on-reconnecting) can now ask that no `EXEC` run without a `WATCH`.

A later tester found the same in node-redis 4.7 and 5 at their defaults, and in redis-py 6.4 and 7.4 with `health_check_interval`.
node-redis 6.4, and redis-py without that option, raise an error.

Tests: `test_a_cut_does_not_cost_a_client_its_watch_unawares` in `tests/e2e/writes`,
`test_a_drain_lets_a_watch_come_to_its_exec` in `tests/e2e/writes/test_transactions.py`, and
`test_a_connections_name_stops_a_transaction_that_has_lost_its_watch` in `tests/e2e/protocol/test_redis_clients.py`.
`test_a_library_keeps_its_watch_through_a_crash` there has another name, and is expected to fail.
