"""A follower whose messages take long to reach the leader."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig.delay import delayed

# A read and a commit fit in a request's time, and a second read does not.
DELAY = 1.35
# The leader gives this address to its peers, and does not listen on it.
PROXY_HOST = "127.0.0.2"


@pytest.fixture
def slowed(start_cluster):
    """A leader and a follower. The link is slow once the follower is ready."""
    cluster = start_cluster(1, advertise=PROXY_HOST)
    leader, slow = cluster.leader(), threading.Event()
    port = leader.peer_port
    with delayed((PROXY_HOST, port), ("127.0.0.1", port), lambda: DELAY * slow.is_set()):
        follower = cluster.add_node(advertise="127.0.0.1")
        slow.set()
        yield leader, follower


def test_a_retry_that_runs_out_of_time_does_not_blame_the_store(slowed, connect):
    leader, follower = slowed
    leader.call("SET", "k", "theirs")
    with ThreadPoolExecutor(1) as pool:
        swap = pool.submit(connect(follower), "SET", "k", "mine", "IFEQ", "theirs")
        while not swap.done():
            leader.call("SET", "k", "theirs")
            time.sleep(0.05)
    assert swap.result().word == "OVERLOADED"
