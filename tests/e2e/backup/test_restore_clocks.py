"""A restored cluster refuses the timestamps that it lacks, though some clock is wrong."""

import datetime
import subprocess
import time

import pytest
import redis
from harness import BINARY, varve, wait_until
from rig.clocks import Clock
from rig.resp import Failure


def restore_by_clock(clock, error, backups, store):
    clock.set_wall_error(error)
    restore = [*clock.prefix, BINARY, "restore", "--from", backups, "--store", store]
    subprocess.run(restore, check=True)


@pytest.mark.parametrize(
    ("restore_error", "node_error"), [(0, -3600), (-3600, -3600), (3600, 0), (0, 3600)]
)
def test_a_cluster_restored_under_a_wrong_clock_refuses_what_it_lacks(
    start_cluster, new_store, connect, restore_error, node_error
):
    [node] = start_cluster(nodes=1).nodes
    backups, store = new_store(), new_store()
    wait_until(lambda: node.call("PUT", "stock", 10), "a write")
    varve("backup", "--node", node.address, "--to", backups)
    time.sleep(3)  # The write must lie well after the backup.
    lost = wait_until(lambda: node.call("PUT", "stock", 50), "a write")

    restored = start_cluster(nodes=0, store=store)
    clock = Clock(restored.directory / "clock")
    time.sleep(1.1)  # S3 gives its date in whole seconds.
    restore_by_clock(clock, restore_error, backups, store)
    clock.set_wall_error(node_error)
    first = restored.add_node(prefix=clock.prefix)
    written = wait_until(lambda: first.call("PUT", "stock", 11), "a write")
    wait_until(lambda: first.call("NOW") > lost, "its clock to pass the lost write")

    db = connect(first)
    refusal = db("GETAT", lost, "stock")
    assert isinstance(refusal, Failure)
    assert refusal.text.startswith("TOOOLD")
    assert db("GETAT", written, "stock")[1][0][0] == b"11"
    by_date = db("GETAT", datetime.datetime.now(datetime.UTC).isoformat(), "stock")
    assert isinstance(by_date, Failure) or by_date[1][0][0] == b"11"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/dates-that-are-not-exact.md"
)
def test_a_fast_clock_at_a_restore_leaves_no_timestamp_ahead(start_cluster, new_store):
    [node] = start_cluster(nodes=1).nodes
    backups, store = new_store(), new_store()
    wait_until(lambda: node.call("PUT", "stock", 10), "a write")
    varve("backup", "--node", node.address, "--to", backups)
    restored = start_cluster(nodes=0, store=store)
    restore_by_clock(Clock(restored.directory / "clock"), 3600, backups, store)
    first = restored.add_node()
    assert wait_until(lambda: first.call("PUT", "stock", 11)) / 1e6 < time.time() + 60


@pytest.fixture
def ahead(start_cluster, new_store):
    """A backup of a cluster that is an hour ahead, and the timestamp of a later write."""
    cluster = start_cluster(nodes=0)
    clock = Clock(cluster.directory / "clock")
    clock.set_wall_error(3600)
    node, *_ = [cluster.add_node(prefix=clock.prefix) for _ in range(2)]
    wait_until(lambda: node.call("NOW") / 1e6 > time.time() + 3000, "a step")
    backups = new_store()
    wait_until(lambda: node.call("PUT", "stock", 10), "a write")
    varve("backup", "--node", node.address, "--to", backups)
    time.sleep(3)
    lost = wait_until(lambda: node.call("PUT", "stock", 50), "a write")
    return backups, lost


def test_a_restore_skips_the_timestamps_of_a_cluster_that_was_ahead(
    ahead, start_cluster, new_store, connect
):
    backups, lost = ahead
    store = new_store()
    time.sleep(1.1)  # The backup measures the lead only so well.
    assert "ahead of the date" in varve("restore", "--from", backups, "--store", store).stderr

    [first] = start_cluster(nodes=1, store=store).nodes
    wait_until(lambda: first.call("NOW") > lost, "its clock to pass the lost write")
    refusal = connect(first)("GETAT", lost, "stock")
    assert isinstance(refusal, Failure)
    assert refusal.text.startswith("TOOOLD")


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="journal/bugs/operators-wrong-word.md")
def test_a_restore_that_wrongly_blames_the_backups_clock_refuses_what_it_lacks(
    ahead, start_cluster, new_store
):
    backups, lost = ahead
    restored = start_cluster(nodes=0, store=new_store())
    varve("restore", "--from", backups, "--store", restored.store, "--backup-clock-was-slow")
    clock = Clock(restored.directory / "clock")
    node, *_ = [restored.add_node(prefix=clock.prefix) for _ in range(2)]
    wait_until(lambda: node.call("PUT", "other", 1), "a write")
    clock.set_wall_error(3600)  # In place of waiting for an hour.
    wait_until(lambda: node.call("NOW") > lost, "its clock to pass the lost write")
    with pytest.raises(redis.ResponseError, match="TOOOLD"):
        node.call("GETAT", lost, "stock")


def test_only_the_operator_can_blame_the_backups_clock_for_a_lead(start_cluster, new_store):
    """A backup on a slow clock sees just what it would of a cluster and a store that are fast."""
    cluster, backups = start_cluster(nodes=1), new_store()
    [node] = cluster.nodes
    wait_until(lambda: node.call("PUT", "stock", 10), "a write")
    clock = Clock(cluster.directory / "clock")
    clock.set_wall_error(-3600)
    began = time.time()
    backup = [*clock.prefix, BINARY, "backup", "--node", node.address, "--to", backups]
    assert "back up again" in subprocess.run(backup, capture_output=True, text=True).stderr

    def restore(*options):
        store = new_store()
        said = varve("restore", "--from", backups, "--store", store, *options).stderr
        [first] = start_cluster(nodes=1, store=store).nodes
        return said, wait_until(lambda: first.call("PUT", "stock", 11)) / 1e6

    said, written = restore()
    assert "--backup-clock-was-slow" in said
    assert written > began + 3598
    assert restore("--backup-clock-was-slow")[1] < time.time() + 5
