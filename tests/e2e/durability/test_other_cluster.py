"""A node whose cache directory knows one cluster, and whose store now holds another."""

import fcntl
import signal
import uuid

import pytest
from harness import PATIENCE, varve


@pytest.fixture
def store(tmp_path):
    varve("init", "--store", tmp_path / "store")
    return tmp_path / "store"


@pytest.fixture
def node(start_cluster, store):
    """It was killed just after its first write, and the store's volume is no longer mounted."""
    node = start_cluster(1, store=store).leader()
    node.call("SET", "key", "value")
    node.kill()
    store.rename(store.with_name("unmounted"))
    return node


def expect_refusal(node):
    assert node.wait_for_exit() == 1
    last_line = node.log().splitlines()[-1]
    assert "but this node last served cluster" in last_line
    assert f"delete {node.cache_dir}/confirmed" in last_line


def test_another_cluster_is_refused_until_the_volume_is_back(node, store):
    varve("init", "--store", store)
    for _ in range(2):
        node.start(wait=False)
        expect_refusal(node)
    store.rename(store.with_name("hidden"))
    store.with_name("unmounted").rename(store)
    node.start()
    assert node.call("GET", "key") == b"value"


def test_deleting_the_note_accepts_another_cluster(node, store):
    varve("init", "--store", store, "--cache-dir", node.cache_dir)
    (node.cache_dir / "confirmed").unlink()
    node.start()
    assert node.call("GET", "key") is None


def test_a_boot_script_makes_no_cluster_for_a_node_that_has_served_one(node, store, minio):
    init = ("init", "--if-needed", "--cache-dir", node.cache_dir, "--store")
    bucket = f"{minio}/{uuid.uuid4().hex}"
    result = varve(*init, bucket, check=False)
    assert (result.returncode, "has served a cluster before" in result.stderr) == (1, True), result
    assert "holds no cluster" in varve("takeover", "--store", bucket, check=False).stderr
    varve(*init, store.with_name("unmounted"))


def test_up_makes_no_cluster_for_nodes_that_have_served_one(node, store, tmp_path):
    (tmp_path / "up" / "node0").mkdir(parents=True)
    node.cache_dir.rename(tmp_path / "up" / "node0" / "cache")
    up = ("up", "--dir", tmp_path / "up", "--nodes=1", "--port=0", "--store", store)
    assert "has served a cluster before" in varve(*up, check=False, timeout=PATIENCE).stderr
    assert not (store / "cluster").exists()


def test_a_note_that_a_slow_disk_gives_late_still_stops_the_node(node, store):
    varve("init", "--store", store)
    with (node.cache_dir / "confirmed").open("rb") as note:
        fcntl.fcntl(note, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        # Whoever else opens the file waits until it is closed here.
        fcntl.fcntl(note, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        node.start()
    expect_refusal(node)


def restore_from(node, store, backups):
    varve("backup", "--node", node.address, "--to", backups)
    varve("restore", "--from", backups, "--store", store)
    return store


def test_only_a_restore_of_its_own_cluster_is_accepted(start_cluster, store, tmp_path):
    node, stranger = start_cluster(1, store=store).leader(), start_cluster(1).leader()
    node.call("SET", "key", "value")
    own = restore_from(node, tmp_path / "own", tmp_path / "own backups")
    foreign = restore_from(stranger, tmp_path / "foreign", tmp_path / "foreign backups")
    node.kill()

    node.options["store"] = foreign
    node.start(wait=False)
    expect_refusal(node)

    node.options["store"] = own
    node.start()
    assert node.call("GET", "key") == b"value"
    node.kill()

    # The old store lacks whatever the restored cluster has acknowledged.
    node.options["store"] = store
    node.start(wait=False)
    expect_refusal(node)
