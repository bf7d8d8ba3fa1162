"""Failovers on a store that hides objects from gets, or lets creates replace them."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import wait_until
from s3_proxy import failure, strip_header


@pytest.fixture
def replaced(proxy, monkeypatch):
    """Makes the protocol's creates unconditional. Gives the paths whose bytes have changed."""
    handler = proxy.RequestHandlerClass
    ask_store, first_bodies, paths = handler.ask_store, {}, []

    def strip_the_condition(request, body):
        if request.command == "PUT" and request.path.split("/")[3] in ("epochs", "log", "roots"):
            strip_header(request, "If-None-Match")
            if first_bodies.setdefault(request.path, body) != body:
                paths.append(request.path)
        return ask_store(request, body)

    monkeypatch.setattr(handler, "ask_store", strip_the_condition)
    return paths


def test_a_last_record_that_gets_do_not_find_is_waited_for(
    proxied_store, proxy, replaced, start_cluster, monkeypatch
):
    handler = proxy.RequestHandlerClass
    ask_store, hidden, denied, killed = handler.ask_store, [], [], threading.Event()

    def hide_the_write(request, body):
        if request.command == "GET" and request.path in hidden:
            denied.append(request.path)
            return failure(404, "NoSuchKey")
        if b"precious" in body:
            hidden.append(request.path)
        elif body and hidden and request.path > hidden[0] and not killed.is_set():
            return failure(500, "InternalError")  # So that the record stays its leader's last.
        return ask_store(request, body)

    cluster = start_cluster(1, store=proxied_store)
    leader = cluster.leader()
    monkeypatch.setattr(handler, "ask_store", hide_the_write)
    leader.call("PUT", "key", "precious")
    leader.kill()
    killed.set()
    heir = cluster.add_node(wait=False)
    wait_until(lambda: denied, "a get of the record")
    time.sleep(4)  # Four leases.
    monkeypatch.setattr(handler, "ask_store", ask_store)

    heir.wait_until_ready()
    assert heir.call("GET", "key") == b"precious"
    assert not replaced


@contextlib.contextmanager
def inserting(nodes):
    """Every node tries to insert the same keys, fifty a second. Gives the acknowledged rows."""
    acknowledged, stop = [], threading.Event()

    def insert(node):
        client = node.client()
        for attempt in itertools.count():
            if stop.wait(0.005):
                return
            key = f"lock/{int(time.monotonic() * 50)}"
            value = f"{node.name}/{attempt}".encode()
            with contextlib.suppress(redis.RedisError):
                if client.set(key, value, nx=True):
                    acknowledged.append((key, value))

    with ThreadPoolExecutor(len(nodes)) as pool:
        writers = [pool.submit(insert, node) for node in nodes]
        try:
            yield acknowledged
        finally:
            stop.set()
    for writer in writers:
        writer.result()


def pair_claims(proxy):
    """Holds claims until two are on their way for one number, so that one replaces the other."""
    held, paired = [], threading.Event()

    def hold(method, path):
        if method == "PUT" and path.endswith(".claim"):
            held.append(path)
            if held.count(path) > 1:
                paired.set()
            paired.wait(10)

    proxy.intercept = hold


@pytest.mark.parametrize("deputies", [0, 2])
def test_failovers_lose_no_write_if_creates_replace(
    proxied_store, proxy, replaced, start_cluster, deputies
):
    cluster = start_cluster(store=proxied_store)
    cluster.set_deputies(deputies)
    with inserting(cluster.nodes) as acknowledged:

        def wait_for_writes():
            enough = len(acknowledged) + 20
            wait_until(lambda: len(acknowledged) > enough, "writes")

        for fail, recover in [("kill", "start"), ("pause", "resume")] * 2:
            wait_for_writes()
            leader = cluster.leader()
            pair_claims(proxy)
            getattr(leader, fail)()
            wait_for_writes()
            getattr(leader, recover)()
            wait_until(cluster.checkpoint, "a checkpoint")
    assert any(path.endswith(".claim") for path in replaced)
    assert not [path for path in replaced if "/log/" in path or path.endswith(".start")]

    keys, values = map(list, zip(*acknowledged, strict=True))
    for node in cluster.nodes:
        assert wait_until(lambda node=node: node.call("MGET", *keys)) == values
    if deputies:
        cluster.set_deputies(0)
    for node in cluster.nodes:
        node.kill()
    newcomer = cluster.add_node()
    assert wait_until(lambda: newcomer.call("MGET", *keys)) == values
