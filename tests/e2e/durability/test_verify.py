"""`varve verify`, on copies of one stopped cluster's directory."""

import random
import shutil
import uuid

import pytest
from conftest import closing_clusters
from harness import varve, wait_until
from s3_proxy import failure, running_proxy


@pytest.fixture(scope="module")
def sound_store(tmp_path_factory):
    """Has a table and a blob in its checkpoint, and a second blob only in its log."""
    store = tmp_path_factory.mktemp("verify") / "store"
    with closing_clusters(tmp_path_factory, lambda: str(store)) as start:
        cluster = start(nodes=1, checkpoint_interval="1h")
        node, values = cluster.nodes[0], random.Random(1)
        node.client().mset({f"row/{key}": values.randbytes(200) for key in range(1000)})
        node.call("PUT", "checkpointed", values.randbytes(100_000))
        cluster.checkpoint()
        node.call("PUT", "logged", values.randbytes(100_000))
        for key in range(20):
            node.call("PUT", key, "value")
        node.stop()
    return store


@pytest.fixture
def store(sound_store, tmp_path):
    return shutil.copytree(sound_store, tmp_path / "store")


def objects(store, folder):
    paths = (store / folder).rglob("[0-9a-f]*")
    return sorted(path for path in paths if path.is_file() and path.suffix != ".twin")


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.unlink()
    path.write_bytes(data)


def truncate(path):
    data = path.read_bytes()
    path.unlink()
    path.write_bytes(data[:-1])


def remove(path):
    path.unlink()


def expect_named(store, paths):
    result = varve("verify", "--store", store, check=False)
    assert result.returncode == 1, result.stdout + result.stderr
    problems = result.stdout.splitlines()[:-1]
    names = sorted(str(path.relative_to(store)) for path in paths)
    assert len(problems) == len(names), result.stdout
    assert all(name in problem for name, problem in zip(names, problems, strict=True)), problems


def test_sound_store_passes(store):
    assert "1,001 rows, and 2 large values" in varve("verify", "--store", store).stdout


@pytest.mark.parametrize("damage", [flip, truncate, remove])
@pytest.mark.parametrize(
    ("folder", "index"),
    [("roots", 0), ("manifests", -1), ("tables", 0), ("blobs", 0), ("blobs", 1), ("log", -10)],
)
def test_one_bad_object_is_named(store, folder, index, damage):
    path = objects(store, folder)[index]
    damage(path)
    expect_named(store, [path])


@pytest.mark.parametrize("damage", [flip, remove])
def test_bad_identity_is_named(store, damage):
    damage(store / "cluster")
    expect_named(store, [store / "cluster"])


def test_a_value_that_only_the_last_record_names_is_checked(store):
    """No later record confirms the last, yet its writes were acknowledged."""
    records = objects(store, "log")
    while b"logged" not in records[-1].read_bytes():
        records.pop().unlink()
    # A leader that had died there would have noted no later record.
    shutil.rmtree(store / "reached", ignore_errors=True)
    assert "2 large values" in varve("verify", "--store", store).stdout
    blob = objects(store, "blobs")[-1]
    blob.unlink()
    expect_named(store, [blob])


def test_a_value_is_counted_once_if_its_checkpoint_has_no_root_yet(start_cluster, minio):
    def refuse_roots(method, path):
        return failure(503, "SlowDown") if method == "PUT" and "/roots/" in path else None

    store = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", store)
    with running_proxy() as proxy:
        proxy.intercept = refuse_roots
        node = start_cluster(nodes=1, store=store).leader()
        node.call("PUT", "key", bytes(5000))
        node.call("CHECKPOINT")
        node.kill()
    report = varve("verify", "--store", store).stdout
    assert "1 roots" in report
    assert "1 tables of 1 rows, and 1 large values" in report


def test_every_bad_object_is_named(store):
    log = objects(store, "log")
    flipped, removed = [objects(store, "blobs")[0], log[-6]], [log[-12], log[-11]]
    for path in flipped:
        flip(path)
    for path in removed:
        remove(path)
    expect_named(store, flipped + removed)


def test_two_leaders_of_one_epoch_are_named(store, start_cluster, tmp_path):
    twin = shutil.copytree(store, tmp_path / "twin")
    for each in (store, twin):
        varve("takeover", "--store-has-moved", "--store", each)
        start_cluster(nodes=1, store=each).leader().stop()
    varve("verify", "--store", store)
    (rival,) = twin.glob(f"log/{3:016x}-*")
    shutil.copytree(rival, store / "log" / rival.name)
    result = varve("verify", "--store", store, check=False)
    assert (result.returncode, "two leaders of one epoch" in result.stdout) == (1, True), result


def test_store_with_no_cluster_is_a_usage_error(tmp_path):
    result = varve("verify", "--store", tmp_path, check=False)
    assert result.returncode == 2
    assert "empty" in result.stderr


def test_deleted_roots_are_not_missed_but_a_lost_milestone_is(store, start_cluster):
    varve("takeover", "--store-has-moved", "--store", store)
    node = start_cluster(nodes=1, store=store).nodes[0]
    while not any(store.glob(f"roots/{258:016x}-*")):
        node.call("CHECKPOINT")
    (milestone,) = store.glob(f"roots/{257:016x}-*")
    wait_until(lambda: objects(store, "roots")[1] == milestone, "old roots to be deleted")
    node.stop()
    varve("verify", "--store", store)
    remove(milestone)
    expect_named(store, [milestone])


def test_damaged_hash_index_is_named_though_no_read_needs_it(store):
    table = max(objects(store, "tables"), key=lambda path: path.stat().st_size)
    data = bytearray(table.read_bytes())
    # The root is short, and the index of 1,000 keys lies just before it.
    data[-1000] ^= 1
    table.unlink()
    table.write_bytes(data)
    expect_named(store, [table])


def test_a_folder_named_backup_is_no_backup_stores_id(store):
    (store / "backup").mkdir()
    varve("verify", "--store", store)
