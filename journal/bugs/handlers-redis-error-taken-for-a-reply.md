# A signal handler's error from redis-py passed for a write's refusal

State: fixed

Cost: none

**Found by** a model-made test of the clients.

**How it showed.** A handler used a `redis.Redis` of its own, and got an error reply. The interrupted `put` raised `InvalidRequestError`, and committed. The next call raised `ValueError`.

**Cause.** The client looked for a handler's frame only behind redis-py's error, and not in it. It also kept the connection, which redis-py had closed.

**Fix.** It looks at the error itself too, before it keeps the connection.

**Test.** `test_a_handlers_error_from_redis_py_passes_for_a_reply_nowhere`.
