"""What the status page's verdict says while something is wrong."""

import json
import threading
import time

from harness import fetch, wait_until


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
