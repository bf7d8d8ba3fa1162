"""A node's disk is only a cache: nothing that is there, or is not, changes an answer."""

import os
import shutil

import pytest
from harness import wait_until

KEYS = 200


def load(cluster, label):
    """Writes small and large values, and has them read back from a checkpoint."""
    values = {f"k{i:03}".encode(): f"{label}{i}".encode() * 10 ** (i % 4) for i in range(KEYS)}
    cluster.leader().client().mset(values)
    cluster.checkpoint()
    expect(cluster.nodes[0], values)
    return values


def expect(node, values):
    assert node.client().mget(list(values)) == list(values.values())
    rows = node.call("RANGE", "LATEST", "REV")[2]
    assert [(key, value) for key, value, _ in rows] == sorted(values.items(), reverse=True)


def cached_files(directory):
    return [path for path in directory.rglob("*") if path.is_file() and path.stat().st_size > 100]


def keep_cache(node, values, copy):
    """Stops the node, once its cache is filled, and copies the cache."""
    node.restart()
    expect(node, values)
    wait_until(lambda: cached_files(node.cache_dir), "the disk cache to fill")
    node.stop()
    shutil.copytree(node.cache_dir, copy)


@pytest.mark.parametrize("state", ["empty", "old", "damaged", "foreign"])
def test_a_node_restarts_with_any_cache_directory(start_cluster, tmp_path, state):
    cluster = start_cluster(nodes=1)
    node, kept = cluster.nodes[0], tmp_path / "kept"
    values = load(cluster, "first")
    if state == "foreign":
        other = start_cluster(nodes=1)
        keep_cache(other.nodes[0], load(other, "other"), kept)
        node.stop()
    else:
        keep_cache(node, values, kept)

    if state == "old":
        node.start()
        values = load(cluster, "second")
        node.stop()
    for number, path in enumerate(cached_files(kept) if state == "damaged" else []):
        sound = path.read_bytes()
        path.write_bytes(sound[: len(sound) // 2] if number % 2 else sound[:64] + sound[:63:-1])
    shutil.rmtree(node.cache_dir)
    if state != "empty":
        shutil.copytree(kept, node.cache_dir)
    if state == "foreign":
        # Its note keeps the node down. Once that is deleted, the cached data must do no harm.
        node.start(wait=False)
        assert node.wait_for_exit() == 1
        (node.cache_dir / "confirmed").unlink()

    node.start()
    expect(node, values)


def test_a_new_node_reads_from_its_peers_and_outlasts_them(start_cluster):
    cluster = start_cluster(nodes=3)
    values = {f"k{i:03}".encode(): os.urandom(3000 * (1 + i % 2)) for i in range(4 * KEYS)}
    cluster.leader().client().mset(values)
    cluster.checkpoint()
    expect(cluster.follower(), values)

    newcomer = cluster.add_node(never_lead=True)
    assert newcomer.client().mget(list(values)) == list(values.values())
    info = newcomer.info()
    assert info["varve_cache_peer_bytes"] > 2 * info["varve_cache_store_bytes"]

    cold = cluster.add_node(never_lead=True)
    newcomer.pause()
    expect(cold, values)
    assert cold.info()["varve_cache_peer_failures"] > 0
    newcomer.resume()


def test_a_peer_without_a_disk_cache_is_no_cause_for_a_warning(start_cluster):
    cluster = start_cluster(nodes=1)
    leader = cluster.leader()
    cluster.add_node(never_lead=True, cache_disk=0)
    load(cluster, "first")
    wait_until(lambda: leader.info()["varve_cache_peer_failures"] > 0, "the peer to be passed over")
    assert leader.info()["varve_peer_links_failed"] == 0
