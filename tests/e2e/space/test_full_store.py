"""A store of 64 MiB that fills."""

import itertools
import json
import random
import time

import pytest
import redis
from harness import varve, wait_until
from small_disk import mounted_tmpfs

CAPACITY = 64 << 20
# A burst can make a small store full for a few seconds.
SETTLING_TIME = 10
# The size of a value, and how many go in a commit.
SHAPES = {"small rows": (200, 2000), "large values": (100_000, 8)}


@pytest.fixture
def small_disk(tmp_path):
    with mounted_tmpfs(tmp_path / "disk", f"size={CAPACITY}") as disk:
        yield disk


@pytest.fixture
def cluster(small_disk, start_cluster):
    varve("init", "--store", small_disk / "store", "--retention=1s")
    return start_cluster(store=small_disk / "store")


def is_full(node):
    return node.info()["varve_store"] == "full"


def commit(node, words):
    """Whether it was applied. The only refusal allowed is FULL, and a slow machine's delays."""
    while True:
        try:
            node.call("COMMIT", *words)
        except redis.ResponseError as error:
            if str(error).startswith("FULL the store is full"):
                return False
            if not str(error).startswith("OVERLOADED"):
                raise
        else:
            return True


def commit_once_there_is_room(cluster, node, words):
    """False if four checkpoints make none, even when their garbage has had time to be freed."""
    for _ in range(4):
        if commit(node, words):
            return True
        cluster.checkpoint()
    deadline = time.monotonic() + SETTLING_TIME
    while time.monotonic() < deadline:
        if commit(node, words):
            return True
        time.sleep(0.2)
    return False


def fill(cluster, shape, keys):
    """Writes `keys` through each node in turn, until a checkpoint makes no room. Gives the rows."""
    size, count = SHAPES[shape]
    chance, rows = random.Random(1), {}
    for node in itertools.cycle(cluster.nodes):
        batch = {b"%08d" % key: chance.randbytes(size) for key in itertools.islice(keys, count)}
        words = [word for row in batch.items() for word in ("PUT", *row)]
        if not commit_once_there_is_room(cluster, node, words):
            return rows
        rows |= batch
    raise AssertionError


def check_full_but_serving(cluster, rows):
    for node in cluster.nodes:
        if not node.running:
            continue
        wait_until(lambda node=node: node.call("NOW") and is_full(node), "the node to be full")
        assert not commit(node, ["PUT", "new", "value"])
        assert not commit(node, ["PUT", "new", "large" * 10_000])
        key, value = rows.popitem()
        assert node.call("GET", key) == value
        assert node.call("DEL", key) == 1
        assert node.call("GET", key) is None
    status = varve("status", "--node", cluster.leader().address, check=False)
    assert "the store is full" in status.stderr


def has_room(cluster, node):
    """A node that took a write says that it is full only if a compaction has since filled it."""

    def fillings():
        return sum(each.log().count("the store is full: until") for each in cluster.nodes)

    before = fillings()
    if not commit(node, ["PUT", "after", "value"]):
        return False
    if not is_full(node):
        return True
    wait_until(lambda: fillings() > before, "the leader to say that it is full again")
    return False


def check_recovers(cluster, rows):
    for node in cluster.nodes:
        wait_until(lambda node=node: has_room(cluster, node), "room")
    keys = list(rows)
    for first in range(0, len(keys), 100):
        some = keys[first : first + 100]
        assert cluster.nodes[0].call("MGET", *some) == [rows[key] for key in some]
    for node in cluster.nodes:
        node.interrupt()
    varve("verify", "--store", cluster.store)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_forgotten_pin_fills_the_store_and_unpinning_frees_it(cluster, shape, tmp_path):
    cluster.leader().call("SET", "pinned", "value")
    pin, ts = cluster.leader().call("PIN", "LATEST", 3600)
    cluster.leader().call("DEL", "pinned")
    rows = fill(cluster, shape, itertools.cycle(range(CAPACITY // 4 // SHAPES[shape][0])))
    check_full_but_serving(cluster, rows)

    cluster.leader().kill()
    check_full_but_serving(cluster, rows)
    for node in cluster.nodes:
        if node.running:
            node.kill()
    for node in cluster.nodes:
        node.start()
    check_full_but_serving(cluster, rows)

    address = cluster.follower().address
    exported = varve("export", "--node", address, "--at", ts).stdout.splitlines()
    assert [json.loads(line)["key"] for line in exported] == ["pinned"]
    varve("backup", "--node", address, "--to", tmp_path / "backups", "--at", ts)
    varve("backup", "--node", address, "--to", tmp_path / "backups")

    cluster.follower().call("UNPIN", pin)
    check_recovers(cluster, rows)


@pytest.mark.parametrize("shape", SHAPES)
def test_live_rows_fill_the_store_and_deleting_frees_it(cluster, shape):
    rows = fill(cluster, shape, itertools.count())
    assert len(rows) * SHAPES[shape][0] > CAPACITY // 2
    check_full_but_serving(cluster, rows)
    doomed = list(rows)[::3]
    for first in range(0, len(doomed), 1000):
        assert cluster.follower().call("DEL", *doomed[first : first + 1000])
    check_recovers(cluster, rows | dict.fromkeys(doomed))
