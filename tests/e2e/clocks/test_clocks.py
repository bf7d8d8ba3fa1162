"""Wall clocks that are wrong, and machines that are frozen with their monotonic clocks."""

import datetime
import time

from harness import varve, wait_until
from rig.clocks import Clock
from rig.resp import Failure, frame

FIVE_MINUTES = 300


def add_node_with_clock(cluster, wall_error=0):
    clock = Clock(cluster.directory / f"clock{len(cluster.nodes)}")
    clock.set_wall_error(wall_error)
    return cluster.add_node(prefix=clock.prefix), clock


def true_date():
    return datetime.datetime.now(datetime.UTC).isoformat()


def read_between_writes(node):
    node.call("PUT", "other", "before")
    date = true_date()
    node.call("PUT", "other", "after")
    return node.call("GETAT", date, "other")


def test_a_fast_first_node_does_not_move_the_clock_of_a_cold_start(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.nodes[0].kill()
    fast, _ = add_node_with_clock(cluster, FIVE_MINUTES)
    time.sleep(3)  # Long enough to stop waiting for other nodes.
    written = fast.call("PUT", "k", "v")
    assert written / 1e6 < time.time() + 1

    nodes = [fast, cluster.add_node(), cluster.add_node()]
    written = nodes[-1].call("PUT", "k", "v")
    wait_until(lambda: fast.call("GETAT", true_date(), "k"), "the write to be out of doubt")
    for node in nodes:
        node.call("NOW")
        assert node.call("GETAT", true_date(), "k")[1] == [[b"v", written]]


def test_nor_does_one_that_is_a_little_fast_on_a_directory(start_cluster, tmp_path):
    varve("init", "--store", tmp_path / "store")
    cluster = start_cluster(nodes=1, store=tmp_path / "store")
    cluster.nodes[0].kill()
    fast, _ = add_node_with_clock(cluster, 1.2)
    assert fast.call("PUT", "k", "v") / 1e6 < time.time() + 0.1


def test_cold_starts_do_not_add_up_a_directorys_slow_clock(start_cluster, tmp_path):
    varve("init", "--store", tmp_path / "store")
    node, _ = add_node_with_clock(start_cluster(nodes=0, store=tmp_path / "store"), 0.24)
    for _ in range(3):
        time.sleep(1)  # For the leader to note how far behind it is.
        node.kill()
        node.start()
        sent = time.time()
        assert node.call("PUT", "k", "v") / 1e6 > sent - 0.6


def test_dates_are_right_while_the_clusters_clock_is_ahead(start_cluster):
    cluster = start_cluster(nodes=0)
    nodes, clocks = zip(*(add_node_with_clock(cluster, FIVE_MINUTES) for _ in "abc"), strict=True)
    wait_until(lambda: nodes[0].call("NOW") / 1e6 > time.time() + 200, "a step")
    written = nodes[0].call("PUT", "k", "v")
    for clock in clocks:
        clock.set_wall_error(0)
    wait_until(lambda: "ahead of the cluster's" in cluster.leader().log(), "a warning", 20)
    wait_until(lambda: read_between_writes(nodes[0]), "the clocks to agree")
    date = true_date()
    time.sleep(0.05)  # Clocks are compared to 10 ms.
    assert nodes[0].call("PUT", "k", "later") / 1e6 > time.time() + 200

    for restart in (False, True):
        for node in nodes if restart else []:
            node.kill()
        for node in nodes:
            if restart:
                node.start()
            node.call("NOW")
            ts, entries = node.call("GETAT", date, "k")
            assert entries == [[b"v", written]]
            assert node.call("RANGE", date)[0] == node.call("DIGEST", date)[0] == ts
            assert node.call("GETAT", written, "k")[1] == [[b"v", written]]


def test_a_write_that_waited_through_a_freeze_is_not_applied(start_cluster, connect):
    cluster = start_cluster(nodes=2)
    leader = cluster.leader()
    frozen, clock = add_node_with_clock(cluster)
    db = connect(frozen)
    db("PUT", "k", "first")

    frozen.pause()
    db.send(frame("PUT", "k", "stale", "TOKEN", "t"))
    time.sleep(12)  # Until the leader has closed its link.
    leader.call("PUT", "k", "newer")
    clock.miss(12)
    frozen.resume()

    assert isinstance(db.read(), Failure)
    wait_until(lambda: frozen.call("PUT", "after", "the thaw"), "writes to work again")
    assert leader.call("GET", "k") == b"newer"
    assert frozen.info()["varve_freezes_noticed"] > 0
