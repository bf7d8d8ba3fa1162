# A library that reconnects inside `MULTI` applies the rest as single writes

State: open

Cost: none yet

**Found by** a model-made test of the clients of release 0.3.0.

**How it showed.** ioredis 6.2 with `multi({pipeline: false})` lost its node between two `SET`s. The second applied alone, over another client's value, even under `require-watch`.

**Cause.** The library sends the name again, but neither `WATCH` nor `MULTI`. The node gets the same bytes as from a plain write.

**No fix yet.** Refusing plain writes under that name would stop it, but would break each program that mixes them with transactions on one connection. The default `multi()` is not affected.

**Test.** `test_the_rest_of_a_transaction_that_lost_its_multi_is_not_applied` in `tests/e2e/protocol/test_redis_clients.py`, which is expected to fail.
