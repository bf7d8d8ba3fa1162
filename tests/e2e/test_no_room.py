"""A store that runs out of inodes, or whose room another program has taken."""

import contextlib

import pytest
import redis
from harness import varve, wait_until
from small_disk import mounted_tmpfs


@pytest.fixture
def disk(tmp_path):
    with mounted_tmpfs(tmp_path / "disk", "size=64m,nr_inodes=1500") as mounted:
        yield mounted


def test_store_that_runs_out_of_inodes_frees_itself(disk, start_cluster):
    varve("init", "--store", disk / "store", "--checkpoint-interval=1h")
    cluster = start_cluster(store=disk / "store")
    node = cluster.follower()
    # Each takes an inode, and no checkpoint is due.
    for _ in range(2000):
        acknowledged = wait_until(lambda: node.call("INCR", "count"), "room")
    assert any("the store is full" in node.log() for node in cluster.nodes)
    assert int(wait_until(lambda: node.call("GET", "count"))) == acknowledged >= 2000


@pytest.mark.xfail(strict=True, raises=redis.ResponseError, reason="a leader must write the log")
def test_store_with_no_room_no_reserve_and_no_garbage_has_a_leader(disk, start_cluster):
    varve("init", "--store", disk / "store")
    with contextlib.suppress(OSError), (disk / "another program's").open("wb") as hog:
        hog.write(bytes(64 << 20))
    node = start_cluster(nodes=0, store=disk / "store").add_node(wait=False)
    wait_until(lambda: node.call("PING"))
    node.call("GET", "k")
