"""SIGTERM to a leader whose successors are stopping too."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


def test_the_wait_for_a_successor_counts_toward_the_drain(start_cluster, connect):
    def seconds_until_closed():
        cluster = start_cluster(2, lease="30s")
        leader, follower = cluster.leader(), cluster.follower()
        wait_until(lambda: len(leader.call("NODES")) == 2)
        db = connect(leader)
        wait_until(lambda: db("WATCH", "stock") == "OK")
        follower.pause()
        with ThreadPoolExecutor(1) as pool:
            began = time.monotonic()
            stopped = pool.submit(leader.stop)
            assert db.rest() == b""
            took = time.monotonic() - began
            stopped.result()
        follower.kill()
        return took

    # It is closed after 4 s. If the 3 s of waiting for a successor did not count, it could never
    # be before 7 s, whereas a busy machine can only make a try longer.
    assert any(seconds_until_closed() < 6.5 for _ in range(5))
