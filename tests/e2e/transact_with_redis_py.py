"""Usage: transact_with_redis_py.py PORT. It adds one to `count` with `transaction()`."""

import contextlib
import sys

import redis


def add_one(pipe):
    count = int(pipe.get("count") or 0)
    pipe.multi()
    pipe.set("count", count + 1)


db = redis.Redis("127.0.0.1", int(sys.argv[1]), client_name="require-watch")
with contextlib.suppress(redis.RedisError):
    db.transaction(add_one, "count")
