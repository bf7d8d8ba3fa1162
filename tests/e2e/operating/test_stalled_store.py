"""A cluster is not healthy while no write can commit, though deputies keep its reads fresh."""

import json
import threading

from harness import fetch, varve, wait_until


def test_status_names_a_stalled_store_until_it_is_back(start_cluster, proxy, proxied_store):
    cluster = start_cluster(3, store=proxied_store)
    wait_until(lambda: cluster.leader().call("CONFIG", "SET", "deputies", 2))
    wait_until(lambda: "," in cluster.leader().info()["varve_deputies"], "two deputies")
    node = cluster.follower()

    def status():
        return varve("status", "--node", node.address, "--expect=3", check=False)

    store_is_back = threading.Event()
    proxy.intercept = lambda *_: store_is_back.wait() and None
    try:
        wait_until(lambda: "the store takes no writes" in status().stderr, "status to say so")
        assert status().returncode == 1
        assert not json.loads(fetch(f"{node.url}/status.json")[1])["healthy"]
    finally:
        store_is_back.set()
    wait_until(lambda: status().returncode == 0, "health")
