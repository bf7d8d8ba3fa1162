"""A node says that it is ready only once it has fetched its share, and then it is."""

import os
import shutil

import pytest
from harness import fetch, wait_until

MIB = 1 << 20


def test_readiness_waits_for_the_nodes_own_units(start_cluster):
    cluster = start_cluster(1)
    [node] = cluster.nodes
    for batch in range(96):
        node.client().mset({f"{batch}/{row}": os.urandom(512) for row in range(2048)})
    cluster.checkpoint()
    node.stop()
    shutil.rmtree(node.cache_dir)
    node.options["store_delay"] = "50ms"
    node.start(wait=False)
    wait_until(lambda: fetch(node.url + "/readyz")[0] == 200, "readiness")
    assert node.info()["varve_cache_disk_bytes"] >= 64 * MIB


def test_a_ready_node_finds_a_row_with_one_get(start_cluster):
    cluster = start_cluster(1)
    rows = {f"row/{row}": os.urandom(512) for row in range(4096)}
    cluster.nodes[0].client().mset(rows)
    cluster.checkpoint()
    node = cluster.add_node(wait=False, cache_disk=0, store_delay="200ms", never_lead=True)
    wait_until(lambda: fetch(node.url + "/readyz")[0] == 200, "readiness")
    before = node.info()["varve_cache_misses"]
    assert node.call("GET", "row/2000") == rows["row/2000"]
    assert node.info()["varve_cache_misses"] == before + 1


@pytest.mark.parametrize("connection", ["old", "new"])
def test_a_write_that_follows_a_slow_start_is_taken(start_cluster, connection):
    node = start_cluster(1, store_delay="160ms", lease="2s").nodes[0]
    if connection == "old":
        assert node.call("SET", "k", "v")
    else:
        assert node.client().set("k", "v")
