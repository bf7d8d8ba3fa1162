"""Upgrades a store under real nodes of earlier releases, which CI does not have.

VARVE_OLD=/one/varve:/another/varve python3 -m pytest tests/e2e/try_old_nodes.py
"""

import contextlib
import itertools
import os
import threading
import time

import pytest
import redis
from harness import varve, wait_until
from rig.clocks import Clock
from small_disk import mounted_tmpfs

# More roots than lie between two milestones, so that the earlier ones are deleted.
MANY_CHECKPOINTS = 300


class Load:
    """Writers that note what was acknowledged. Each value is its key."""

    def __init__(self):
        self.acknowledged, self._numbers = {}, itertools.count()

    @contextlib.contextmanager
    def on(self, *nodes):
        done = threading.Event()

        def write(client):
            while not done.is_set():
                key = b"%08d" % next(self._numbers)
                try:
                    self.acknowledged[key] = client.execute_command("PUT", key, key)
                except redis.RedisError:
                    time.sleep(0.01)

        writers = [threading.Thread(target=write, args=[node.client()]) for node in nodes * 4]
        for writer in writers:
            writer.start()
        try:
            yield
        finally:
            done.set()
            for writer in writers:
                writer.join()

    def await_more(self):
        goal = len(self.acknowledged) + 100
        wait_until(lambda: len(self.acknowledged) >= goal, "writes")

    def expect_in(self, node):
        pipeline = node.client().pipeline(transaction=False)
        for key in self.acknowledged:
            pipeline.get(key)
        assert pipeline.execute() == list(self.acknowledged)
        print(f"{len(self.acknowledged)} acknowledged writes are there")


@pytest.fixture(params=os.environ["VARVE_OLD"].split(":"))
def old(request):
    """A prefix that runs a node with the old program in place of the new."""
    return ["sh", "-c", 'shift; exec "$0" "$@"', request.param]


@pytest.fixture
def old_cluster(old, start_cluster, new_store):
    store = new_store()
    varve("init", "--store", store, "--checkpoint-interval=1s", executable=old[-1])
    cluster = start_cluster(nodes=0, store=store)
    yield cluster
    for node in cluster.nodes:
        if node.running:
            node.process.kill()
            node.wait_for_exit()
    varve("verify", "--store", store)


def upgrade(cluster, load, checkpoints):
    nodes = [cluster.add_node(wait=False) for _ in range(3)]
    leader = cluster.leader(among=nodes)
    wait_until(lambda: leader.call("PUT", "era", "new"))
    with load.on(*nodes):
        load.await_more()
    for _ in range(checkpoints):
        leader.call("CHECKPOINT")
    time.sleep(5 if checkpoints else 0)
    return leader


def expect_shut_out(*nodes):
    for _ in range(3):
        for node in nodes:
            with pytest.raises(redis.RedisError):
                node.call("GET", "era")
            with pytest.raises(redis.RedisError):
                node.call("PUT", "late", "write")
        time.sleep(1)


@pytest.mark.parametrize("checkpoints", [0, MANY_CHECKPOINTS])
def test_paused_leader_and_follower(old, old_cluster, checkpoints):
    nodes, load = [old_cluster.add_node(prefix=old) for _ in range(2)], Load()
    nodes[0].call("PUT", "era", "old")
    with load.on(*nodes):
        load.await_more()
        for node in nodes:
            node.pause()
        leader = upgrade(old_cluster, load, checkpoints)
        for node in nodes:
            node.resume()
        expect_shut_out(*nodes, old_cluster.add_node(prefix=old, wait=False))
    load.expect_in(leader)


def test_leader_whose_clock_stood_still(old, old_cluster, tmp_path):
    clock, load = Clock(tmp_path / "clock"), Load()
    node = old_cluster.add_node(prefix=[*clock.prefix, *old])
    node.call("PUT", "era", "old")
    reader = node.client().connection_pool.get_connection("GET")
    with load.on(node):
        load.await_more()
        node.pause()
        paused_at = time.monotonic()
        leader = upgrade(old_cluster, load, 3)
        reader.send_command("GET", "era")
        clock.miss(time.monotonic() - paused_at)
        node.resume()
        time.sleep(1)
        expect_shut_out(node)
    load.expect_in(leader)
    with contextlib.suppress(redis.RedisError):
        assert reader.read_response() == b"old"
        assert "0.1.0" in varve("--version", executable=old[-1]).stdout
        pytest.xfail("it reads by its lease, and asks the store nothing")


def test_store_that_it_filled(old, start_cluster, tmp_path):
    with mounted_tmpfs(tmp_path / "disk", "size=64m") as disk:
        store, versions = disk / "store", {}
        varve("init", "--store", store, "--checkpoint-interval=1s", executable=old[-1])
        cluster = start_cluster(nodes=0, store=store)
        node = cluster.add_node(prefix=old)
        with contextlib.suppress(redis.RedisError):
            for batch in itertools.count():
                puts = [("PUT", f"{batch}/{i}", os.urandom(2000)) for i in range(50)]
                versions[batch] = node.call("COMMIT", *itertools.chain(*puts))
        node.kill()
        if not (store / "reserve").exists():
            pytest.xfail("it has left no room, no filler and no garbage")
        new = cluster.add_node()
        assert all(new.call("GET", f"{batch}/49") for batch in versions)
        new.kill()


@pytest.mark.parametrize("checkpoints", [0, 3])
def test_its_cache_directory_serves_on(old, old_cluster, checkpoints):
    node, load = old_cluster.add_node(prefix=old), Load()
    with load.on(node):
        load.await_more()
        node.kill()
    upgrade(old_cluster, load, checkpoints)
    load.expect_in(old_cluster.add_node(cache_dir=node.cache_dir))


def test_live_leader_is_waited_for(old, old_cluster):
    node, load = old_cluster.add_node(prefix=old), Load()
    new = old_cluster.add_node(wait=False)
    with load.on(node):
        wait_until(lambda: new.log().count("Stop all such nodes") == 2, "two warnings")
        load.await_more()
        node.kill()
    new.wait_until_ready()
    load.expect_in(new)


@pytest.mark.skipif(os.environ.get("VARVE_TEST_STORE") != "s3", reason="needs a proxy")
@pytest.mark.parametrize("checkpoints", [0, 3, MANY_CHECKPOINTS])
@pytest.mark.parametrize("log_goes_on", [False, True])
def test_paused_candidate(old, old_cluster, proxy, log_goes_on, checkpoints):
    proxied = ["env", f"AWS_ENDPOINT_URL={os.environ['AWS_ENDPOINT_URL']}"]
    os.environ.update(proxy.direct)
    node, load = old_cluster.add_node(prefix=old), Load()
    candidate = old_cluster.add_node(prefix=[*proxied, *old])
    node.call("PUT", "era", "old")
    arrived, released = threading.Event(), threading.Event()

    def hold_fence(method, path):
        if method == "PUT" and "/log/" in path and "." not in path:
            arrived.set()
            released.wait()

    proxy.intercept = hold_fence
    with load.on(node):
        load.await_more()
        node.pause()
        assert arrived.wait(60)
        candidate.pause()
        if log_goes_on:
            node.resume()
            load.await_more()
        node.kill()
    leader = upgrade(old_cluster, load, checkpoints)
    released.set()
    candidate.resume()
    expect_shut_out(candidate)
    load.expect_in(leader)
