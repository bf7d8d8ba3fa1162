"""A copy of a cluster's store has its id, and in time forgets the leaders that told them apart."""

import shutil

import pytest
from backups import back_up
from harness import varve, wait_until


def change_leaders(cluster):
    for _ in range(33):
        wait_until(lambda: cluster.leader().call("STEPDOWN"), "a change of leader")
        wait_until(lambda: cluster.leader().call("PUT", "other", "value"), "a write")


def test_a_backup_from_before_the_first_leader_is_followed_by_its_cluster_alone(
    start_cluster, tmp_path
):
    store, backups = tmp_path / "store", tmp_path / "backups"
    varve("init", "--store", store, "--retention=1h")
    varve("takeover", "--store-has-moved", "--store", shutil.copytree(store, tmp_path / "copy"))
    copy = start_cluster(1, store=tmp_path / "copy").leader()
    original = start_cluster(1, store=store).leader()
    for node in (original, copy):
        node.call("PUT", "key", "value")
    back_up(original, backups, "--at=-30m")
    assert back_up(copy, backups, check=False).returncode == 2
    back_up(original, backups)


@pytest.fixture
def copy(start_cluster, tmp_path):
    """Its original has been backed up since it was made."""
    store, backups = tmp_path / "store", tmp_path / "backups"
    varve("init", "--store", store)
    original = start_cluster(1, store=store).leader()
    original.call("PUT", "key", "value")
    original.stop()
    shutil.copytree(store, tmp_path / "copy")
    varve("takeover", "--store-has-moved", "--store", tmp_path / "copy")
    original.start()
    back_up(original, backups)
    original.stop()

    return start_cluster(2, store=tmp_path / "copy")


def test_a_copy_of_the_store_is_refused_after_many_leaders(copy, tmp_path):
    backups = tmp_path / "backups"
    kept = sorted(backups.glob("[!.]*/*"))
    assert "a copy of" in back_up(copy.leader(), backups, check=False).stderr
    vouched = ("backup", "--node", copy.leader().address, "--to", backups, "--not-a-copy")
    assert "a copy of" in varve(*vouched, check=False).stderr
    change_leaders(copy)
    result = back_up(copy.leader(), backups, check=False)
    assert (result.returncode, "a copy of" in result.stderr) == (2, True), result
    assert sorted(backups.glob("[!.]*/*")) == kept


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="journal/bugs/operators-wrong-word.md")
def test_a_copy_is_refused_though_the_operator_vouches_for_it(copy, tmp_path):
    change_leaders(copy)
    if back_up(copy.leader(), tmp_path / "backups", "--not-a-copy", check=False).returncode == 0:
        pytest.fail("the copy's backup is now the newest")


def test_the_original_needs_the_operators_word_once(start_cluster, tmp_path):
    cluster, backups = start_cluster(2), tmp_path / "backups"
    back_up(cluster.leader(), backups)
    change_leaders(cluster)
    assert "--not-a-copy" in back_up(cluster.leader(), backups, check=False).stderr
    varve("backup", "--node", cluster.leader().address, "--to", backups, "--not-a-copy")
    back_up(cluster.leader(), backups)


def back_up_naming_no_leader(start_cluster, tmp_path):
    """As 0.1.0 did, or here at a pin that is older than 32 leaders. Then starts an earlier copy."""
    store = tmp_path / "store"
    varve("init", "--store", store)
    first = start_cluster(1, store=store).leader()
    first.call("PUT", "key", "value")
    first.stop()
    shutil.copytree(store, tmp_path / "copy")
    varve("takeover", "--store-has-moved", "--store", tmp_path / "copy")
    original = start_cluster(2, store=store)
    ts = wait_until(lambda: original.leader().call("PUT", "new", "value"), "a write")
    change_leaders(original)
    varve("backup", "--node", original.leader().address, "--to", tmp_path / "backups", "--at", ts)
    return original.leader(), start_cluster(1, store=tmp_path / "copy").leader(), ts


def assert_told_apart(original, copy, backups):
    result = back_up(copy, backups, check=False)
    assert (result.returncode, "--not-a-copy" in result.stderr) == (2, True), result
    back_up(original, backups)


def test_a_copy_is_refused_by_its_rows_if_the_backup_names_no_leader(start_cluster, tmp_path):
    original, copy, _ = back_up_naming_no_leader(start_cluster, tmp_path)
    assert_told_apart(original, copy, tmp_path / "backups")


def test_a_copy_is_refused_once_that_backup_is_below_the_horizon(start_cluster, tmp_path):
    original, copy, ts = back_up_naming_no_leader(start_cluster, tmp_path)
    for node in (copy, original):
        node.call("CONFIG", "SET", "retention", "1s", "checkpoint-interval", "100ms")
        wait_until(lambda node=node: node.info()["varve_horizon_ts"] > ts, "the horizon to move")
    assert_told_apart(original, copy, tmp_path / "backups")
