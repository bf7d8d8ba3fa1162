"""SIGTERM to a leader whose successors are stopping too."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


def test_the_wait_for_a_successor_counts_toward_the_drain(start_cluster, connect, clock):
    cluster = start_cluster(0, lease="30s")
    leader, follower = cluster.add_node(prefix=clock.prefix), cluster.add_node()
    assert cluster.leader() is leader
    wait_until(lambda: len(leader.call("NODES")) == 2)
    db = connect(leader)
    wait_until(lambda: db("WATCH", "stock") == "OK")
    follower.pause()
    with ThreadPoolExecutor(1) as pool:
        # It is closed after 4 s. If the 3 s of waiting for a successor did not count, it could
        # never be before 7 s.
        with clock.gaining_at_most(6.5):
            stopped = pool.submit(leader.stop)
            db.socket.settimeout(30)  # Before `stop` loses patience, and kills it.
            assert db.rest() == b""
        stopped.result()
    follower.kill()
