"""Every build opens the stores and backups that earlier releases wrote, whole.

Their timestamps are far in the past. The cluster's clock steps to the present when a node starts,
and a step ages no pin, token or history.
"""

import json
from datetime import UTC, datetime

import pytest
import redis
from backups import back_up, take_over
from harness import varve, wait_until
from make_release_data import fingerprint
from release_data import DATA, Release, rows_at

# The releases whose log a later one must close.
MIGRATED = ("0.1.0", "0.1.0-c7f69b5", "0.2.0")


@pytest.fixture(params=sorted(path.name for path in DATA.iterdir()))
def release(request, tmp_path):
    return Release(request.param, tmp_path)


def objects(store):
    return {path: path.read_bytes() for path in store.rglob("*") if path.is_file()}


def expect_whole_past(node, release):
    moments = [at for ts, _ in release.expected["commits"] for at in (ts - 1, ts)]
    if release.directory.name.startswith("0.1.0"):
        # Before its first write, it looks like a cluster that was restored from an empty backup.
        assert release.rows_at(moments[0]) == []
        with pytest.raises(redis.ResponseError, match="TOOOLD"):
            rows_at(node, moments.pop(0))
    for at in moments:
        assert rows_at(node, at) == release.rows_at(at)
    for key, history in release.histories().items():
        assert [[ts, fingerprint(value)] for ts, value in node.call("HISTORY", key)] == history
    assert release.expected["pin"] in [pin[:2] for pin in node.call("PINS")]
    assert node.client().config_get("retention") == {"retention": "2h"}


@pytest.mark.parametrize("store", ["store", "backups", "restored", "cut-short"])
def test_store_is_sound(release, store):
    before = objects(release / store)
    varve("verify", "--store", release / store)
    assert objects(release / store) == before


def test_cluster_keeps_its_past_and_goes_on(release, start_cluster):
    cluster = start_cluster(nodes=2, store=release.moved("store"))
    for command, ts in release.expected["tokens"]:
        assert cluster.follower().call(*command) == ts
    for node in cluster.nodes:
        expect_whole_past(node, release)

    last = release.expected["commits"][-1][0]
    version = cluster.follower().call("INSERT", b"\xff new", b"v" * 5000)
    assert version > last
    cluster.checkpoint()
    for node in cluster.nodes:
        node.kill()
    varve("verify", "--store", release / "store")

    node = cluster.add_node()
    expect_whole_past(node, release)
    new_row = [b"\xff new", fingerprint(b"v" * 5000), version]
    assert rows_at(node, "LATEST") == [*release.rows_at(last), new_row]


@pytest.mark.xfail(
    strict=True, raises=redis.ResponseError, reason="journal/bugs/dates-that-are-not-exact.md"
)
@pytest.mark.parametrize("release", ["0.3.0"], indirect=True)
def test_a_date_from_before_the_upgrade_is_served(release, start_cluster):
    node = start_cluster(nodes=1, store=release / "store").nodes[0]
    (first, _), (second, _) = release.expected["commits"][:2]
    date = datetime.fromtimestamp((first + second) / 2e6, UTC).isoformat()
    assert rows_at(node, date) == release.rows_at(first)


def test_writes_that_no_record_confirms_are_kept(release, start_cluster):
    store = release / "cut-short"
    versions = json.loads((release / "cut-short.json").read_text())
    acknowledged = {(key.encode(), fingerprint(key.encode()), ts) for key, ts in versions.items()}
    last = max(store.glob("log/*/*"))
    cluster = start_cluster(store=release.moved("cut-short"))
    for node in cluster.nodes:
        assert set(map(tuple, rows_at(node, "LATEST"))) >= acknowledged

    wait_until(lambda: cluster.checkpoint() and not last.exists(), "the old log to be collected")
    if release.directory.name in MIGRATED:
        assert last.with_name(f"{int(last.name, 16) + 1:016x}").exists(), "the leader's next slot"
    for node in cluster.nodes:
        node.kill()
    varve("verify", "--store", store)
    assert set(map(tuple, rows_at(cluster.add_node(), "LATEST"))) >= acknowledged


def test_restored_cluster_serves_the_last_backup(release, start_cluster):
    node = start_cluster(nodes=1, store=release / "restored").nodes[0]
    assert rows_at(node, "LATEST") == release.rows_at(release.expected["backups"][-1])


@pytest.mark.parametrize("source", [None, "store", "restored"])
def test_backups_restore_before_and_after_another(release, start_cluster, new_store, source):
    backups = release / "backups"
    expected = [release.rows_at(ts) for ts in release.expected["backups"]]
    if source:
        store = release.moved(source) if source == "store" else release / source
        node = start_cluster(nodes=1, store=store).nodes[0]
        node.call("COMMIT", "PUT", "hot", "newer", "DEL", "row/100")
        (take_over if source == "restored" else back_up)(node, backups)
        varve("verify", "--store", backups)
        expected.append(rows_at(node, "LATEST"))

    listed = varve("restore", "--from", backups, "--list").stdout.splitlines()
    for line, rows in zip(listed, expected, strict=True):
        store = new_store()
        varve("restore", "--from", backups, "--store", store, "--at", line.split()[0])
        assert rows_at(start_cluster(nodes=1, store=store).nodes[0], "LATEST") == rows


def format_version(path):
    return path.read_bytes()[5]


@pytest.mark.parametrize("release", MIGRATED, indirect=True)
def test_first_leader_marks_the_store_for_earlier_releases_to_refuse(release, start_cluster):
    """They refuse version 3: a starting node in the newest root, and others in the log."""
    store = release / "store"
    before = set(store.glob("log/*/*"))
    node = start_cluster(nodes=1, store=store).nodes[0]
    wait_until(lambda: format_version(max(store.glob("roots/*"))) == 3, "a marked root")
    node.kill()
    fence, *later = sorted(path for path in set(store.glob("log/*/*")) - before if not path.suffix)
    assert format_version(fence) == 2
    assert {format_version(record) for record in later} == {3}


def test_new_store_is_marked(tmp_path):
    varve("init", "--store", tmp_path / "store")
    assert format_version(tmp_path / "store" / "cluster") == 3
