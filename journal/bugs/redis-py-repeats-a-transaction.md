# redis-py's `transaction()` applies twice if the reply to `EXEC` is lost

State: open; no server can fix it

Cost: none

Found by a model-made test of the clients, as a lead. A relay closed the connection in place of passing on the reply to `EXEC`. A transaction that
adds one to a counter then left it at 2, with redis-py 4.3 and 7.4, under the name `require-watch`. Redis itself did the same. With no loss, both gave 1.

**Cause.** redis-py raises `WatchError` for a broken connection, and `transaction()` calls its function again on any `WatchError`. The second run watches, reads the
first one's result, and commits. No update is lost and no `EXEC` lacks its watch, which is all that the name promises.

**Why no node can fix it.** A program that got the reply, lost its connection, and then meant to add one more sends the same requests, perhaps to another node. A node must commit both
or neither. Refusing the first transaction of each connection [was tried for ioredis](ioredis-loses-watch.md), and broke plain use. The program has to name the transaction,
by a key that it writes or by a `TOKEN`. The manual now says so.

**Test.** `tests/e2e/protocol/test_repeated_transaction.py`, which is expected to fail.
