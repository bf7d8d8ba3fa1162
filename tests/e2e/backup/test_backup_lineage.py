"""Which clusters a backup store takes."""

import itertools
import shutil
import time

import pytest
from backups import back_up, cluster_id, expect_refused, take_over, timestamps
from harness import varve, wait_until
from release_data import Release
from rig.clocks import Clock


@pytest.fixture
def serve(start_cluster):
    """Call it for the one node of a store, or of a new cluster."""
    return lambda store=None: start_cluster(nodes=1, store=store).nodes[0]


@pytest.fixture
def restore(serve, tmp_path):
    numbers = itertools.count()

    def restored(backups, *options):
        store = tmp_path / f"restored-{next(numbers)}"
        varve("restore", "--from", backups, "--store", store, *options)
        return serve(store)

    return restored


@pytest.fixture
def backups(tmp_path):
    return tmp_path / "backups"


@pytest.fixture
def source(serve, backups):
    """A cluster with two backups in `backups`. The second only adds a row."""
    node = serve()
    for key in ("first", "second"):
        node.call("PUT", key, "value")
        back_up(node, backups)
    return node


@pytest.fixture
def release(tmp_path):
    """Its backup stores name no source, and its restored clusters no origin."""
    return Release("0.1.0", tmp_path)


def forget_history(node):
    now = node.call("NOW")
    for pin in node.call("PINS"):
        node.call("UNPIN", pin[0])
    node.call("CONFIG", "SET", "retention", "1s", "checkpoint-interval", "100ms")
    wait_until(lambda: node.info()["varve_horizon_ts"] > now, "the horizon to move")


def rewrite_every_row(node):
    node.client().mset({key: "rewritten" for key, _, _ in node.call("RANGE", "LATEST")[2]})


@pytest.mark.parametrize("rows", [{}, {"first": "value", "second": "value"}])
def test_new_cluster_is_refused(source, serve, backups, rows):
    stranger = serve()
    for key, value in rows.items():
        stranger.call("PUT", key, value)
    expect_refused(stranger, backups, "another cluster", "is of cluster")
    back_up(source, backups)


def test_new_cluster_is_refused_when_the_last_backup_is_empty(source, serve, backups):
    source.call("DEL", "first", "second")
    back_up(source, backups)
    expect_refused(serve(), backups, "another cluster")


def test_own_cluster_needs_no_row_in_common(source, backups):
    source.call("COMMIT", "DEL", "first", "DEL", "second", "PUT", "third", "value")
    forget_history(source)
    assert "1 copied" in back_up(source, backups).stdout


def test_a_staging_cluster_that_runs_the_same_job_takes_nothing_over(source, backups, restore):
    staging = restore(backups)
    staging.call("PUT", "first", "staging")
    advice = f"--take-over {cluster_id(staging)}"
    expect_refused(staging, backups, advice)
    # The job may still have the option from when its own cluster was restored.
    job = ("--take-over", cluster_id(source))
    expect_refused(staging, backups, advice, options=job)
    assert "--take-over" in back_up(staging, backups, "--take-over=yes", check=False).stderr
    back_up(source, backups, *job)
    assert restore(backups).call("GET", "first") == b"value"


def test_each_restored_cluster_takes_over_from_the_one_before(source, backups, restore):
    nodes = [source]
    for _ in range(2):
        nodes.append(restore(backups))
        assert "0 copied" in take_over(nodes[-1], backups).stdout
        for replaced in nodes[:-1]:
            expect_refused(replaced, backups, "has taken over")
    back_up(nodes[-1], backups)


@pytest.mark.parametrize("rows", [{}, {"third": "value"}])
def test_replaced_cluster_is_refused_once_its_backups_are_gone(source, backups, restore, rows):
    heir = restore(backups)
    for key, value in rows.items():
        heir.call("PUT", key, value)
    take_over(heir, backups, "--keep", 1)
    forget_history(source)
    expect_refused(source, backups, "another cluster")
    back_up(heir, backups)


def test_copy_of_the_clusters_store_is_refused(serve, backups, tmp_path):
    varve("init", "--store", tmp_path / "store")
    original = serve(tmp_path / "store")
    original.call("PUT", "first", "value")
    original.stop()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    original.start()
    original.call("PUT", "second", "value")
    back_up(original, backups)
    original.stop()

    varve("takeover", "--store-has-moved", "--store", tmp_path / "copy")
    copy = serve(tmp_path / "copy")
    expect_refused(copy, backups, "a copy of")
    copy.stop()
    original.start()
    back_up(original, backups)


def test_only_one_of_two_restored_clusters_takes_over(source, backups, restore):
    first, second = restore(backups), restore(backups)
    first.call("PUT", "third", "value")
    take_over(first, backups)
    expect_refused(second, backups, "another cluster", options=("--take-over", cluster_id(second)))


def test_cluster_restored_from_an_older_backup_is_refused(source, backups, restore):
    node = restore(backups, "--at", timestamps(backups)[0])
    expect_refused(node, backups, "another cluster")
    forget_history(node)
    expect_refused(node, backups, "another cluster")


def test_restored_cluster_needs_no_row_in_common(source, backups, restore):
    node = restore(backups)
    assert node.info()["varve_restored_ts"] == timestamps(backups)[-1]
    rewrite_every_row(node)
    forget_history(node)
    take_over(node, backups)


def test_cluster_restored_from_a_different_store_is_refused(source, backups, restore, tmp_path):
    back_up(source, tmp_path / "others")
    expect_refused(restore(tmp_path / "others"), backups, "a different backup store")


def test_origin_tells_an_older_backup_where_rows_cannot(release, restore):
    node = restore(release / "backups", "--at", release.expected["backups"][1])
    forget_history(node)
    expect_refused(node, release / "backups", "another cluster")


@pytest.mark.parametrize("store", ["store", "restored"])
@pytest.mark.parametrize("change", [forget_history, rewrite_every_row])
def test_unnamed_backups_take_a_cluster_that_its_rows_prove(release, serve, store, change):
    node = serve(release / store)
    change(node)
    back_up(node, release / "backups")
    other = {"store": "restored", "restored": "store"}[store]
    expect_refused(serve(release / other), release / "backups", "is of cluster")


def test_unnamed_backups_refuse_a_cluster_with_nothing_to_show(release, serve):
    node = serve(release / "store")
    rewrite_every_row(node)
    forget_history(node)
    expect_refused(node, release / "backups", "names no cluster")


@pytest.mark.parametrize("store", [None, "stranger"])
def test_unnamed_backups_refuse_other_clusters(release, serve, store):
    expect_refused(serve(store and release / store), release / "backups", "names no cluster")


def test_unnamed_backups_refuse_a_recent_restore_of_an_older_one(release, start_cluster, tmp_path):
    """Only its history shows what it lacks, so it runs at the date when the data was made."""
    clock = Clock(tmp_path / "clock")
    clock.set_wall_error(release.expected["backups"][-1] / 1e6 + 60 - time.time())
    cluster = start_cluster(nodes=0, store=release / "restored-older")
    expect_refused(cluster.add_node(prefix=clock.prefix), release / "backups", "names no cluster")


def test_unnamed_backups_refuse_an_old_restore_of_an_older_one(release, serve):
    node = serve(release / "restored-older")
    forget_history(node)
    expect_refused(node, release / "backups", "names no cluster")


def test_unnamed_backup_takes_the_quiet_cluster_that_made_it(release, restore):
    backups = release / "quiet-backups"
    node = restore(backups, "--at", timestamps(backups)[-2])
    expect_refused(node, backups, "--take-over")
    take_over(node, backups)


def test_backups_that_a_stranger_has_already_joined_are_not_pushed_out(release, serve):
    expect_refused(serve(release / "stranger"), release / "mixed-backups", "no row in common")
