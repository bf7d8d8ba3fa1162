"""What the status page's verdict says while something is wrong."""

import json
import threading
import time

from harness import fetch, varve, wait_until
from s3_proxy import failure


def problems(node):
    return json.loads(fetch(node.url + "/status.json")[1])["problems"]


def test_a_node_that_died_is_a_problem_until_it_is_back(start_cluster):
    cluster = start_cluster(2)
    leader, follower = cluster.leader(), cluster.follower()
    wait_until(lambda: len(leader.call("NODES")) == 2 and problems(leader) == [])
    follower.kill()
    wait_until(lambda: len(leader.call("NODES")) == 1)
    assert f"{follower.name} does not answer" in problems(leader)
    follower.start()
    wait_until(lambda: problems(leader) == [])


def test_a_stalled_store_is_a_problem_before_any_node_lags(start_behind_link):
    stalled = threading.Event()
    node = start_behind_link(lambda: 6 * stalled.is_set())
    wait_until(lambda: problems(node) == [])
    stalled.set()
    time.sleep(1.2)  # Longer than the lease.
    assert problems(node)
    stalled.clear()
    wait_until(lambda: problems(node) == [])


def test_a_follower_that_alone_has_lost_the_store_is_not_ready(proxy, proxied_store, start_cluster):
    cluster = start_cluster(0, store=proxied_store)
    leader = cluster.add_node(prefix=["env", f"AWS_ENDPOINT_URL={proxy.store.geturl()}"])
    follower = cluster.add_node(never_lead=True)

    def status():
        return varve("status", "--expect=2", f"--node={leader.address}", check=False)

    wait_until(lambda: status().returncode == 0)
    proxy.intercept = lambda *_: failure(503, "ServiceUnavailable")
    wait_until(lambda: fetch(follower.url + "/readyz") == (503, "store unreachable\n"))
    wait_until(lambda: f"{follower.name} cannot read the store" in status().stderr)
    assert status().returncode == 1
    wait_until(lambda: fetch(leader.url + "/readyz")[0] == 200)
    proxy.intercept = lambda *_: None
    wait_until(lambda: fetch(follower.url + "/readyz")[0] == 200)
    wait_until(lambda: status().returncode == 0)


def test_an_outage_that_all_share_singles_out_no_node(proxy, proxied_store, start_cluster):
    cluster = start_cluster(2, store=proxied_store)
    proxy.intercept = lambda *_: failure(503, "ServiceUnavailable")

    def has_lasted():
        infos = [node.info() for node in cluster.nodes]
        assert all(info["varve_store"] != "unreachable" for info in infos)
        return all(info["varve_lag_ms"] > 10_000 for info in infos)

    wait_until(has_lasted, "10 s of outage", timeout=120)
    proxy.intercept = lambda *_: None
