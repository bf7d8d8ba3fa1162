"""A store that runs out of inodes, or whose room another program has taken."""

import contextlib
import itertools
import os
import re
import shutil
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


def test_failovers_leave_no_folders_and_a_paused_leader_comes_back(tmp_path, start_cluster):
    varve("init", "--store", tmp_path / "store")
    cluster = start_cluster(store=tmp_path / "store")
    paused = cluster.leader()
    paused.call("SET", "k", "before")
    paused.pause()
    other = next(node for node in cluster.nodes if node is not paused)
    wait_until(lambda: other.call("SET", "k", "during"), "a successor")

    def only_one_folder_is_left():
        other.call("CHECKPOINT")
        return len(list((tmp_path / "store" / "log").iterdir())) == 1

    wait_until(only_one_folder_is_left)
    paused.resume()
    assert wait_until(lambda: paused.call("GET", "k")) == b"during"
    wait_until(lambda: paused.call("SET", "k", "after"), "a write")


def leave_inodes(disk, count):
    others = [disk / str(number) for number in range(os.statvfs(disk).f_ffree - count)]
    for other in others:
        other.touch()
    return others


def expect_counts_to(node, total):
    while wait_until(lambda: node.call("INCR", "count"), "room") < total:
        pass


def test_a_new_cluster_that_runs_out_of_inodes_frees_itself(disk, start_cluster):
    varve("init", "--store", disk / "store", "--checkpoint-interval=1h")
    leave_inodes(disk, 420)
    expect_counts_to(start_cluster(1, store=disk / "store").leader(), 600)


def test_restore_leaves_the_inodes_that_a_leader_needs(disk, start_cluster, tmp_path):
    back_up(start_cluster(1).leader(), tmp_path / "backups")
    others = leave_inodes(disk, 20)
    restore = ("restore", "--from", tmp_path / "backups", "--store", disk / "store")
    while varve(*restore, check=False).returncode:
        shutil.rmtree(disk / "store")
        for _ in range(50):
            others.pop().unlink()
    expect_counts_to(start_cluster(1, store=disk / "store").leader(), 600)


def test_restore_refuses_to_leave_no_room_for_a_leader(disk, start_cluster, tmp_path):
    back_up(start_cluster(1).leader(), tmp_path / "backups")
    (disk / "another program's").write_bytes(bytes(63 << 20))
    done = varve("restore", "--from", tmp_path / "backups", "--store", disk / "store", check=False)
    assert (done.returncode, "that a leader needs" in done.stderr) == (1, True), done


KEYS = [f"key/{number:06}" for number in range(72_000)]


def change(node, keys):
    """All of KEYS take more than half of the disk."""
    for start in range(0, len(keys), 1800):
        ops = [("PUT", key, os.urandom(500)) for key in keys[start : start + 1800]]
        wait_until(lambda ops=ops: node.call("COMMIT", *itertools.chain(*ops)), "a commit")


def test_backup_store_that_is_full_says_what_to_do(disk, start_cluster):
    node = start_cluster(1).leader()
    change(node, KEYS)
    back_up(node, disk / "backups")
    kept = varve("restore", "--list", "--from", disk / "backups").stdout
    change(node, KEYS)
    result = back_up(node, disk / "backups", "--keep=1", check=False)
    assert (result.returncode, "Give it more room" in result.stderr) == (1, True), result
    varve("verify", "--store", disk / "backups")
    assert varve("restore", "--list", "--from", disk / "backups").stdout == kept


@pytest.mark.parametrize("keep", [1, 2])
def test_backup_store_with_room_for_the_changes_takes_them(disk, start_cluster, tmp_path, keep):
    node, digests = start_cluster(1).leader(), []
    for changed in [KEYS, *(KEYS[turn::20] for turn in range(12))]:
        change(node, changed)
        back_up(node, disk / "backups", f"--keep={keep}")
        digests.append(node.digest())
    varve("verify", "--store", disk / "backups")
    listed = varve("restore", "--list", "--from", disk / "backups").stdout
    for ts, digest in zip(re.findall(r"\d{16}", listed), digests[-keep:], strict=True):
        varve("restore", "--from", disk / "backups", "--at", ts, "--store", tmp_path / ts)
        assert start_cluster(1, store=tmp_path / ts).leader().digest() == digest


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
