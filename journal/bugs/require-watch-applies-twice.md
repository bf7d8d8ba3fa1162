# `require-watch` gave nil for a transaction that had committed

State: fixed

Cost: a program must handle an error where its retry on nil used to do

**Found by** an independent, model-made test of the clients of release 0.3.0.

**How it showed.** A node was killed under an ioredis program that debits a balance and retries on nil. One debit of 1 took 2.

**Cause.** ioredis sent the unanswered transaction again, on a connection with no watch. Nil was true of that copy, but not of the first.

**Fix.** The node cannot know of an earlier copy, so it answers `UNKNOWN`.

**Test.** `test_a_transaction_that_is_sent_again_is_not_said_to_have_failed` in `tests/e2e/protocol/test_redis_clients.py`.
