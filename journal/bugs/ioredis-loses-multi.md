# A library that reconnects inside `MULTI` applies the rest as single writes

State: fixed under the name `require-multi`. No server can fix it without one.

Cost: none

**Found by** a model-made test of the clients of release 0.3.0.

**How it showed.** ioredis 6.2 with `multi({pipeline: false})` lost its node between two `SET`s. The second applied alone, over another client's value, even under `require-watch`.

**Cause.** The library sends the name again, but neither `WATCH` nor `MULTI`. The node gets the same bytes as from a plain write.

**Why it needs a name.** A program that opens a connection and sends `SET` must be served, and the library's new connection sends just that, perhaps to another node. So the program must say
that it sends no such write. To read that into `require-watch` would break each program that mixes plain writes with transactions, though the default `multi()` is not affected.

**Fix.** Under `require-multi`, a plain write outside `MULTI` is refused. Under either name a lone `EXEC` gets `UNKNOWN`, not `ERR`, since the library may be resending one that committed.

**Tests.** `test_the_name_can_require_a_multi_of_each_plain_write` in `tests/e2e/protocol/test_redis_clients.py`. Without that name,
`test_the_rest_of_a_transaction_that_lost_its_multi_is_not_applied` is expected to fail.
