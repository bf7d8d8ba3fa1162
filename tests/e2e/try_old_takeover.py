"""A takeover by a real build of 0.3.0, which CI does not have.

VARVE_RELEASED=/its/varve python3 -m pytest tests/e2e/try_old_takeover.py
"""

import os
import threading

import pytest
import redis
from harness import varve, wait_until


def test_a_live_panel_serves_no_stale_read_after_it(start_cluster, proxy, proxied_store):
    cluster = start_cluster(2, store=proxied_store)
    leader, members = cluster.leader(), list(cluster.nodes)
    leader.call("CONFIG", "SET", "deputies", 1)
    wait_until(lambda: leader.info()["varve_deputies"], "a deputy")
    leader.call("SET", "k", "old")
    for node in members:
        node.pause()
    varve("takeover", "--store", cluster.store, executable=os.environ["VARVE_RELEASED"])
    successor = cluster.add_node(wait=False)
    wait_until(lambda: successor.call("SET", "k", "new"), "a write", timeout=120)
    successor.kill()

    store_is_back = threading.Event()
    proxy.intercept = lambda *_: store_is_back.wait() and None
    try:
        for node in members:
            node.resume()
        with pytest.raises(redis.ResponseError, match="LAGGING"):
            leader.client().get("k")
    finally:
        store_is_back.set()
