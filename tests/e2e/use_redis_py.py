"""Usage: python use_redis_py.py PORT PREFIX [PROTOCOL]. It runs under any release of redis-py."""

import sys

import redis

port, key, *protocol = sys.argv[1:]
db = redis.Redis("127.0.0.1", int(port), **({"protocol": int(protocol[0])} if protocol else {}))
a, b = f"{key}a".encode(), f"{key}b".encode()

assert db.ping()
assert db.set(a, 1, nx=True)
assert db.set(a, 2, get=True) == b"1"
assert db.pipeline().incr(a).set(b, "x").mget(a, b).execute() == [3, True, [b"3", b"x"]]


def double(pipeline):
    value = int(pipeline.get(a))
    pipeline.multi()
    pipeline.set(a, 2 * value)


assert db.transaction(double, a) == [True]
written = db.execute_command("UPDATE", b, "y")
assert db.execute_command("GETAT", written, a, b)[1][1] == [b"y", written]
assert list(db.scan_iter(f"{key}*", count=1)) == [a, b]
assert db.config_get("retention") == {"retention": "10m"}
assert db.info()["varve_role"] == "follower"
assert db.command()["get"]["arity"] == 2
assert db.getdel(a) == b"6"

# Releasing a lock takes a script, so this one is left to time out.
assert db.lock(a, timeout=1000).acquire(blocking=False)
assert not db.lock(a).acquire(blocking=False)
assert 900 < db.ttl(a) <= 1000
assert db.pexpire(a, 1)
assert db.lock(a, timeout=1).acquire(blocking_timeout=60)
