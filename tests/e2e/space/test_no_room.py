"""A store that runs out of inodes, or whose room another program has taken."""

import contextlib
import itertools
import os
import time

import pytest
import redis
from backups import back_up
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
    wait_until(lambda: any("the store is full" in node.log() for node in cluster.nodes))
    assert int(wait_until(lambda: node.call("GET", "count"))) == acknowledged >= 2000


@pytest.mark.xfail(strict=True, raises=redis.ResponseError, reason="a leader must write the log")
def test_store_with_no_room_no_reserve_and_no_garbage_has_a_leader(disk, start_cluster):
    varve("init", "--store", disk / "store")
    with contextlib.suppress(OSError), (disk / "another program's").open("wb") as hog:
        hog.write(bytes(64 << 20))
    node = start_cluster(nodes=0, store=disk / "store").add_node(wait=False)
    wait_until(lambda: node.call("PING"))
    node.call("GET", "k")


def back_up_changes_until_full(node, store):
    """More than half of the disk is live, so a merge has no room, though each backup's rows do."""
    keys = [f"key/{number:06}" for number in range(72_000)]
    for changed in [keys, *(keys[turn::20] for turn in range(12))]:
        for start in range(0, len(changed), 1800):
            ops = [("PUT", key, os.urandom(500)) for key in changed[start : start + 1800]]
            wait_until(lambda ops=ops: node.call("COMMIT", *itertools.chain(*ops)), "a commit")
        result = back_up(node, store, "--keep=1", check=False)
        if result.returncode != 0:
            break
    return result


def test_backup_store_that_is_full_says_what_to_do(disk, start_cluster):
    result = back_up_changes_until_full(start_cluster(1).leader(), disk / "backups")
    assert (result.returncode, "Give it more room" in result.stderr) == (1, True), result
    varve("verify", "--store", disk / "backups")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge needs room for a copy")
def test_backup_store_with_room_for_the_changes_takes_them(disk, start_cluster):
    assert back_up_changes_until_full(start_cluster(1).leader(), disk / "backups").returncode == 0


def test_a_killed_backups_temporary_file_fails_one_backup_at_most(disk, start_cluster):
    node, store = start_cluster(1).leader(), disk / "backups"
    back_up(node, store)
    old, live = (store / ".tmp" / "00000000000000aa" / f"{number:016}" for number in (1, 2))
    old.parent.mkdir()
    old.write_bytes(bytes(56 << 20))
    os.utime(old, (0, time.time() - 61))
    node.call("PUT", "large", os.urandom(10 << 20))
    live.write_text("half of a table")
    back_up(node, store, check=False)
    back_up(node, store)
    assert live.exists()
