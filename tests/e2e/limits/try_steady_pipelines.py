"""Its proxy keeps its pace only on a quiet machine, so `make steady-pipelines` runs it."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig.resp import Failure, frames


def test_pipelines_of_a_steady_depth_are_only_slowed(proxy, proxied_store, start_cluster, connect):
    """320 reads are under way, and the store serves 160 a second."""
    clients, depth, each = 160, 2, 12
    cluster = start_cluster(nodes=1, store=proxied_store, cache_disk=0)
    [node] = cluster.nodes
    for client in range(clients):
        node.client().mset({f"{client}/{n}": bytes(4096) for n in range(each)})
    cluster.checkpoint()
    turn, due, seconds = threading.Lock(), 0, []
    end = time.monotonic() + 15

    def pace(method, path):
        nonlocal due
        if method == "GET" and "/blobs/" in path:
            with turn:
                now = time.monotonic()
                due = max(due, now) + 1 / 160
                wait = due - now
            time.sleep(wait)
            seconds.append(int(time.monotonic()))

    def read(client):
        time.sleep(client / 50)
        wire, gets = connect(node), [("GET", f"{client}/{n}") for n in range(each)]
        wire.send(frames(gets[:depth]))
        for following in range(depth, depth + each):
            if isinstance(reply := wire.read(), Failure) and "in time" in reply.text:
                return reply
            if time.monotonic() > end:
                break
            wire.send(frames(gets[following : following + 1]))
        return None

    proxy.intercept = pace
    with ThreadPoolExecutor(clients) as pool:
        failures = [end for end in pool.map(read, range(clients)) if end is not None]
    assert failures == [], f"gets that the store took each second: {[*Counter(seconds).values()]}"
