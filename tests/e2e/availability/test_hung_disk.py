"""A cache disk that hangs is a miss, and no disk that hangs keeps a node from exiting."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
import redis
from harness import varve, wait_until


@pytest.fixture(autouse=True)
def _preload(tmp_path, monkeypatch):
    library, source = tmp_path / "hung_disk.so", Path(__file__).with_name("hung_disk.c")
    subprocess.run(["clang-19", "-O1", "-shared", "-fPIC", source, "-o", library], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))


def hang(node):
    """Gives the file whose removal ends the hang."""
    flag = node.cache_dir.with_suffix(".hung")
    flag.touch()
    return flag


def write_run(cluster):
    values = {f"k{i:03}": os.urandom(1000) for i in range(300)}
    cluster.leader().client().mset(values)
    cluster.checkpoint()
    return values


def scan(node):
    """Unlike a point read, it leaves nothing in the memory cache."""
    return {key.decode(): value for key, value, _ in node.call("RANGE", "LATEST")[2]}


def wait_until_the_disk_is_read(node, values):
    hits = node.info()["varve_cache_disk_hits"]

    def hit():
        assert scan(node) == values
        return node.info()["varve_cache_disk_hits"] > hits

    wait_until(hit, "a read from the disk")


def start_with_a_filled_disk(start_cluster, nodes):
    cluster = start_cluster(nodes=nodes)
    leader, values = cluster.leader(), write_run(cluster)
    wait_until(
        lambda: any(unit.stat().st_size > 300_000 for unit in leader.cache_dir.glob("units/*")),
        "the disk cache to fill",
    )
    return cluster, leader, values


def test_the_leader_goes_on_and_uses_its_disk_again(start_cluster):
    cluster, leader, _ = start_with_a_filled_disk(start_cluster, nodes=2)
    flag = hang(leader)
    # Flushes wait for compaction once there are more than 16 runs.
    for _ in range(20):
        values = write_run(cluster)
    assert [scan(node) for node in cluster.nodes] == [values, values]
    assert cluster.leader() is leader
    wait_until(lambda: "stopped filling" in leader.log(), "the hung write to be logged")
    assert leader.log().count("the disk cache has stopped reading") == 1
    assert leader.log().count("the disk cache has stopped filling") == 1

    flag.unlink()
    wait_until(lambda: "filling again" in leader.log() and "reading again" in leader.log())
    values, units = write_run(cluster), set(leader.cache_dir.glob("units/*"))
    wait_until_the_disk_is_read(leader, values)
    write_run(cluster)
    wait_until(lambda: set(leader.cache_dir.glob("units/*")) - units, "a new unit")


def test_a_node_stops_and_starts(start_cluster, monkeypatch):
    with monkeypatch.context() as first_run:
        # It must exit without joining the hung thread, and so without those that come after it.
        first_run.setenv("TSAN_OPTIONS", "report_thread_leaks=0", prepend=":")
        _, node, values = start_with_a_filled_disk(start_cluster, nodes=1)
    flag = hang(node)
    assert scan(node) == values
    node.stop()
    node.start()
    assert scan(node) == values
    wait_until(lambda: "starts without its disk cache" in node.log())

    flag.unlink()
    wait_until_the_disk_is_read(node, values)


@pytest.fixture
def node_on_a_volume(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TSAN_OPTIONS", "report_thread_leaks=0", prepend=":")
    store = tmp_path / "volume" / "units"  # The library hangs only folders of this name.
    varve("init", "--store", store)
    return start_cluster(nodes=1, store=store).leader()


def test_a_node_exits_though_its_store_hangs(node_on_a_volume, tmp_path):
    node = node_on_a_volume
    (tmp_path / "volume.hung").touch()
    with pytest.raises(redis.ResponseError):
        node.call("SET", "k", "v")
    node.interrupt()


def has_open(node, directory):
    descriptors = Path(f"/proc/{node.process.pid}/fd").iterdir()
    with contextlib.suppress(FileNotFoundError):
        return any(descriptor.samefile(directory) for descriptor in descriptors)
    return False


@pytest.mark.parametrize("end", ["stop", "interrupt"])
def test_a_node_exits_though_its_store_hangs_as_it_is_opened(node_on_a_volume, tmp_path, end):
    node = node_on_a_volume
    node.kill()
    (tmp_path / "volume.hung").touch()
    node.start(wait=False)
    wait_until(lambda: has_open(node, node.options["store"]), "the node to open its store")
    getattr(node, end)()
    assert "exiting without a thread that is stuck" in node.log()
