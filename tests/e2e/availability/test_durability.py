"""With `durability deputies`, a write is acknowledged once the panel's disks have it."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until


def add_seat(cluster):
    return cluster.add_node(log_dir=cluster.directory / f"log{len(cluster.nodes)}")


def await_proof(node, proof):
    wait_until(lambda: node.info()["varve_commit_proof"] == proof, f"commits by the {proof}")


def notes(node):
    return json.loads(varve("status", "--json", "--node", node.address).stdout)["notes"]


def test_writes_wait_for_the_store_until_enough_nodes_keep_a_log(start_cluster, new_store):
    store = new_store()
    made = varve("init", "--store", store, "--durability", "deputies", "--lease", STEADY_LEASE)
    assert "deputies 2, durability deputies" in made.stdout
    cluster = start_cluster(0, store=store)
    leader = add_seat(cluster)
    add_seat(cluster)
    plain = cluster.add_node()
    wait_until(lambda: plain.info()["varve_deputies"], "deputies")
    assert plain.client().config_get("durability") == {"durability": "deputies"}
    assert plain.call("SET", "k", "old")
    assert plain.info()["varve_commit_proof"] == "store"
    assert "--log-dir" in "".join(notes(plain))

    add_seat(cluster)
    await_proof(plain, "deputies")
    assert notes(plain) == []
    wait_until(
        lambda: plain.call("SET", "k", "new") and leader.info()["varve_held_batches"],
        "a batch that the panel confirms",
    )
    assert plain.call("GET", "k") == b"new"


def test_the_setting_changes_both_ways_under_load(start_cluster):
    cluster = start_cluster(0, deputies=2, lease=STEADY_LEASE)
    nodes = [add_seat(cluster) for _ in range(3)]
    with pytest.raises(redis.ResponseError, match="durability must be store or deputies"):
        nodes[0].call("CONFIG", "SET", "durability", "disk")
    done = threading.Event()

    def count(writer, reader):
        client, other = writer.client(), reader.client()
        last = 0
        while not done.is_set() or not last:
            last += 1
            assert client.incr(writer.name) == last
            assert int(other.get(writer.name)) == last

    with ThreadPoolExecutor() as pool:
        counters = [pool.submit(count, nodes[i], nodes[i - 1]) for i in range(3)]
        try:
            for value in ("deputies", "store") * 2:
                nodes[1].call("CONFIG", "SET", "durability", value)
                await_proof(nodes[2], value)
        finally:
            done.set()
        for counter in counters:
            counter.result()


def test_writes_outlast_a_stall_of_the_store_and_then_reach_it(start_cluster, proxy, proxied_store):
    cluster = start_cluster(0, store=proxied_store)
    nodes = [add_seat(cluster) for _ in range(3)]
    nodes[0].call("CONFIG", "SET", "deputies", 2, "durability", "deputies", "lease", STEADY_LEASE)
    await_proof(nodes[0], "deputies")
    store_is_back = threading.Event()
    proxy.intercept = lambda *_: store_is_back.wait() and None
    try:
        for number in range(30):
            nodes[number % 3].call("SET", f"k{number}", number)
            assert nodes[(number + 1) % 3].call("GET", f"k{number}") == b"%d" % number
    finally:
        store_is_back.set()
    assert cluster.add_node().call("GET", "k29") == b"29"
