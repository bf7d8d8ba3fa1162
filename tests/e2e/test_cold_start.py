"""A node with an empty disk says that it is ready only once it has fetched its share."""

import os
import shutil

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
