"""PURGE, checked by searching the files of the store and of the nodes' caches."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until
from load import writing
from previous_release import needs_previous, restart, start_previous
from rig.nodes import BINARY


def files_with(secret, directory):
    found = []
    for folder, _, names in os.walk(directory):
        for path in (Path(folder, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                found += [path.relative_to(directory)] if secret in path.read_bytes() else []
    return found


def test_a_deleted_customer_leaves_the_store_and_the_caches(start_cluster, tmp_path_factory):
    cluster = start_cluster(checkpoint_interval="1h")
    store = Path(cluster.store)
    if cluster.store.startswith("s3://"):
        store = next(tmp_path_factory.getbasetemp().glob(f"minio*/data/*/{store.name}"))

    def folders():
        # What a killed node was writing is no object, and stays for a minute.
        return {path.parts[0] for path in files_with(secret, store)} - {".tmp"}

    secret, neighbour = os.urandom(16), os.urandom(50_000)
    leader, asked, away = cluster.leader(), *cluster.followers()
    leader.call("MSET", "c/7/row", secret, "c/7/scan", secret * 3000, "c/8/scan", neighbour)
    cluster.checkpoint()
    leader.call("SET", "c/7/note", secret)
    for node in cluster.nodes * 3:
        node.call("MGET", "c/7/row", "c/7/scan")
    assert folders() == {"tables", "blobs", "log"}
    wait_until(lambda: all(files_with(secret, node.cache_dir) for node in cluster.nodes))

    pin, _ = leader.call("PIN", "LATEST", 600)
    leader.call("DEL", "c/7/row", "c/7/scan", "c/7/note")
    leader.call("CONFIG", "SET", "retention", "1s")

    def names_the_pin():
        try:
            asked.call("PURGE", "PREFIX", "c/7/")
        except redis.ResponseError as error:
            return f"pin {pin}" in str(error)
        return False

    wait_until(names_the_pin, "the retention to pass the delete")
    wait_until(lambda: asked.call("UNPIN", pin))

    away.stop()
    with writing([asked]), ThreadPoolExecutor() as pool:
        purge = pool.submit(asked.client(socket_timeout=300).execute_command, "PURGE", "TO", "c/8")
        if (leader := cluster.leader()) is not asked:
            leader.restart()
        assert purge.result() == b"OK"
        assert folders() == set()
        assert not files_with(secret, asked.cache_dir)

    assert files_with(secret, away.cache_dir)
    away.start()
    wait_until(lambda: not any(files_with(secret, node.cache_dir) for node in cluster.nodes))
    assert away.call("MGET", "c/7/scan", "c/8/scan") == [None, neighbour]


def test_a_deleted_value_leaves_every_log_dir(start_cluster):
    cluster = start_cluster(nodes=0, lease=STEADY_LEASE)
    nodes = [cluster.add_node(log_dir=cluster.directory / f"log{i}") for i in range(3)]
    secret = os.urandom(16)
    cluster.leader().call("CONFIG", "SET", "deputies", 2, "durability", "deputies")

    def holders():
        return [node for node in nodes if files_with(secret, node.options["log_dir"])]

    wait_until(lambda: cluster.leader().call("SET", "card", secret) and holders() == nodes)
    deleted = cluster.leader().call("COMMIT", "DEL", "card")
    cluster.leader().call("CONFIG", "SET", "retention", "1s")
    wait_until(lambda: cluster.leader().call("NOW") > deleted + 2_000_000)
    with writing([cluster.leader()]):
        assert (
            nodes[0].client(socket_timeout=300).execute_command("PURGE", "PREFIX", "card") == b"OK"
        )
    assert holders() == []


@needs_previous
def test_purge_and_clone_wait_for_the_upgrade(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), 2, lease=STEADY_LEASE)
    old, new = cluster.leader(), cluster.follower()
    restart(new, BINARY)
    wait_until(lambda: new.call("SET", "k", 1))
    with pytest.raises(redis.ResponseError, match="UPGRADE 4"):
        new.call("PURGE")
    clone = ("clone", "--store", cluster.store, "--to", to := new_store())
    assert "UPGRADE 4" in varve(*clone, check=False).stderr
    restart(old, BINARY)
    wait_until(lambda: new.call("UPGRADE", 4), "the upgrade")
    assert new.call("PURGE") == b"OK"
    with pytest.raises(redis.ResponseError, match="syntax"):
        new.call("PURGE", "k")
    varve(*clone)
    assert start_cluster(nodes=1, store=to).nodes[0].call("GET", "k") == b"1"
