"""What Redis's tools and libraries still miss. Each test is expected to fail."""

import pytest
import redis
from harness import wait_until

REASON = "journal/bugs/open.md"


@pytest.mark.xfail(strict=True, raises=redis.ResponseError, reason=REASON)
def test_a_lock_of_redis_py_is_released(lone):
    lock = lone.client().lock("lock")
    assert lock.acquire(blocking=False)
    lock.release()


@pytest.mark.xfail(strict=True, raises=redis.ResponseError, reason=REASON)
@pytest.mark.parametrize("command", ["MEMORY USAGE", "OBJECT FREQ"])
def test_redis_cli_can_weigh_a_key(node, command):
    node.client().execute_command(*command.split(), "absent")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
def test_info_counts_the_keys_that_expire(lone):
    lone.call("SET", "k", 1, "EX", 3600)
    assert lone.client().info("keyspace")["db0"]["expires"] == 1


@pytest.mark.xfail(strict=True, raises=redis.ResponseError, reason=REASON)
def test_a_scan_outlives_a_restart_of_its_node(lone):
    lone.call("MSET", "a", 1, "b", 1, "c", 1)
    cursor, _ = lone.client().scan(count=1)
    lone.restart()
    wait_until(lambda: lone.call("GET", "a"))
    lone.client().scan(cursor, count=1)
