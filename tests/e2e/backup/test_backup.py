"""`varve backup` and `varve restore`."""

import contextlib
import itertools
import random
import re
import threading
import time

import pytest
import redis
from backups import contents, forget_history
from harness import STEADY_LEASE, varve, wait_until


def back_up(cluster, store, *options):
    """The backup's timestamp, and how many rows it copied and deleted."""
    report = varve("backup", "--node", cluster.nodes[0].address, "--to", store, *options).stdout
    found = re.search(r"timestamp (\d+) .*: ([\d,]+) copied .*, ([\d,]+) deleted", report)
    return tuple(int(number.replace(",", "")) for number in found.groups())


def fill(node, rows):
    values = random.Random(1)
    for first in range(0, rows, 1000):
        keys = range(first, min(first + 1000, rows))
        node.client().mset({f"row/{key:06}": values.randbytes(200) for key in keys})
    for size in (0, 5000, 100_000, 3_000_000):
        node.call("PUT", b"\xff\x00%d" % size, values.randbytes(size))


@contextlib.contextmanager
def writes_to(node, rows):
    client, stop, choices = node.client(), threading.Event(), random.Random(2)

    def write():
        while not stop.is_set():
            key = f"row/{choices.randrange(2 * rows):06}"
            if choices.random() < 0.3:
                client.delete(key)
            else:
                client.set(key, choices.randbytes(choices.choice([100, 100, 100, 9000])))

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
        assert writer.is_alive()
    finally:
        stop.set()
        writer.join()


@pytest.fixture
def restored(start_cluster, new_store):
    """Call it with a backup store for a node that serves a restore of it."""

    def restore(backups, *options):
        store = new_store()
        varve("restore", "--from", backups, "--store", store, *options)
        varve("verify", "--store", store)
        return start_cluster(nodes=1, store=store).nodes[0]

    return restore


def test_each_backup_under_load_restores_to_the_same_digest(start_cluster, new_store, restored):
    cluster = start_cluster(
        nodes=2, lease=STEADY_LEASE, retention="1s", checkpoint_interval="200ms"
    )
    node, backups, digests = cluster.nodes[1], new_store(), {}
    fill(node, 30_000)
    with writes_to(node, 30_000):
        for _ in range(3):
            pin, ts = node.call("PIN", "LATEST", 600)
            digests[ts] = node.call("DIGEST", ts)[1:]
            assert back_up(cluster, backups, "--at", ts)[0] == ts
            node.call("UNPIN", pin)
    assert node.call("PINS") == []
    assert all(a != b for a, b in itertools.pairwise(digests.values()))

    varve("verify", "--store", backups)
    for ts, digest in digests.items():
        assert restored(backups, "--at", ts).digest() == digest


@pytest.mark.parametrize("by", ["feed", "scan"])
def test_later_backup_copies_only_what_changed(steady_cluster, new_store, restored, by):
    node, backups = steady_cluster.nodes[0], new_store()
    fill(node, 5000)
    assert back_up(steady_cluster, backups)[1:] == (5004, 0)
    assert back_up(steady_cluster, backups)[1:] == (0, 0)

    node.call("MSET", "a-first-key", "new", "row/000007", "changed")
    for huge in range(5):
        node.call("PUT", f"row/00400{huge}", bytes(30 << 20))
    node.call("DEL", "row/000000", "row/002500", b"\xff\x005000")
    if by == "scan":
        forget_history(node)
    assert back_up(steady_cluster, backups)[1:] == (7, 3)
    assert restored(backups).digest() == node.digest()


def test_restore_keeps_versions_and_settings_but_no_history(start_cluster, new_store, restored):
    cluster, backups = start_cluster(nodes=1, retention="2h"), new_store()
    cluster.nodes[0].call("PUT", "key", "old")
    version = cluster.nodes[0].call("PUT", "key", "new")
    ts = back_up(cluster, backups)[0]

    node = restored(backups)
    assert node.call("GETAT", ts, "key") == [ts, [[b"new", version]]]
    assert node.client().config_get("retention") == {"retention": "2h"}
    with pytest.raises(redis.ResponseError, match="TOOOLD"):
        node.call("GETAT", ts - 1, "key")
    assert node.call("UPDATE", "key", "newer", "IFVERSION", version) > ts


def test_restored_cluster_refuses_the_past_that_it_never_had(start_cluster, new_store):
    cluster, backups, store = start_cluster(nodes=1), new_store(), new_store()
    cluster.nodes[0].call("PUT", "stock", 10)
    ts = back_up(cluster, backups)[0]
    lost = [ts + 1, cluster.nodes[0].call("PUT", "stock", 50)]
    varve("restore", "--from", backups, "--store", store)
    lost.append(cluster.nodes[0].call("PUT", "stock", 60))
    wait_until(lambda: time.time() > lost[-1] / 1e6)

    restored = start_cluster(nodes=2, store=store)
    started = restored.leader().call("NOW")
    restored.checkpoint()
    restored.leader().restart()
    for node, when in itertools.product(restored.nodes, lost):
        for command in (
            ("GETAT", when, "stock"),
            ("RANGE", when),
            ("PIN", when, 60),
            ("UPDATE", "stock", 49, "READAT", when),
        ):
            with pytest.raises(redis.ResponseError, match=r"TOOOLD.*restored from"):
                node.call(*command)
        for readable in (ts, started):
            assert node.call("GETAT", readable, "stock")[1][0][0] == b"10"


def test_only_the_newest_backups_are_kept(steady_cluster, new_store):
    backups, timestamps = new_store(), []
    for value in range(3):
        steady_cluster.nodes[0].call("PUT", "key", value)
        timestamps.append(back_up(steady_cluster, backups, "--keep", 2)[0])

    listed = varve("restore", "--from", backups, "--list").stdout.splitlines()
    assert [int(line.split()[0]) for line in listed] == timestamps[1:]
    oldest = ("--from", backups, "--store", new_store(), "--at", timestamps[0])
    assert "no backup at" in varve("restore", *oldest, check=False).stderr


def test_a_backup_that_meets_a_damaged_value_fails_until_it_is_put_back(cluster, tmp_path):
    backups, node = tmp_path / "backups", cluster.nodes[0]
    node.client().mset({f"key/{key}": bytes(100_000) for key in range(10)})
    back_up(cluster, backups, "--keep", 1)
    (blob,) = (backups / "blobs").iterdir()
    sound = blob.read_bytes()

    blob.write_bytes(bytes(len(sound)))
    node.call("DEL", *(f"key/{key}" for key in range(1, 10)))
    before = contents(backups)
    for _ in range(2):
        failed = varve("backup", "--node", node.address, "--to", backups, "--keep", 1, check=False)
        assert failed.returncode == 1
        assert blob.name in failed.stderr
        assert contents(backups) == before

    blob.write_bytes(sound)
    back_up(cluster, backups, "--keep", 1)
    assert not blob.exists()
    varve("verify", "--store", backups)


def test_wrong_stores_are_refused(start_cluster, new_store):
    cluster, other, backups = start_cluster(nodes=1), start_cluster(nodes=1), new_store()
    theirs = other.nodes[0].call("PUT", "theirs", "value")
    wait_until(lambda: cluster.nodes[0].call("NOW") > theirs)
    ts = back_up(cluster, backups)[0]
    wait_until(lambda: other.nodes[0].call("NOW") > ts)

    for cause, *command in [
        ("holds a cluster", "backup", "--node", cluster.nodes[0].address, "--to", other.store),
        ("another cluster", "backup", "--node", other.nodes[0].address, "--to", backups),
        ("not after", "backup", "--node", cluster.nodes[0].address, "--to", backups, "--at", ts),
        ("already holds", "restore", "--from", backups, "--store", cluster.store),
        ("not empty", "restore", "--from", backups, "--store", backups),
        ("no finished backup", "restore", "--from", cluster.store, "--store", new_store()),
    ]:
        result = varve(*command, check=False)
        assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
    varve("verify", "--store", backups)


@pytest.mark.parametrize("by", ["feed", "scan"])
def test_later_backup_has_long_runs_of_deletes_among_its_changes(
    steady_cluster, new_store, restored, by
):
    node, backups = steady_cluster.nodes[0], new_store()
    fill(node, 70_000)
    back_up(steady_cluster, backups)
    for first in (*range(1000, 31_000, 1000), *range(40_000, 70_000, 1000)):
        node.call("DEL", *(f"row/{key:06}" for key in range(first, first + 1000)))
    node.call("MSET", "row/000999", "before", "row/025000", "among", "row/031000", "after")
    if by == "scan":
        forget_history(node)
    assert back_up(steady_cluster, backups)[1:] == (3, 59_999)
    assert restored(backups).digest() == node.digest()
