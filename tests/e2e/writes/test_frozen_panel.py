"""Deadlines, when a leader is frozen with its clocks, alone or with its deputies."""

import threading
import time

from harness import PATIENCE, wait_until
from rig.clocks import Clock
from rig.resp import frame

SECOND = 1_000_000


def freeze(nodes, clock, seconds):
    """Leaves them paused, with that time missing from their clocks."""
    for node in nodes:
        node.pause()
    began = time.monotonic()
    time.sleep(seconds)
    length = time.monotonic() - began
    clock.miss(length)
    clock.set_wall_error(-length)


def test_a_leader_learns_from_its_deputies_that_a_maxts_passed_while_it_was_frozen(
    start_cluster, connect, tmp_path
):
    clock, cluster = Clock(tmp_path / "clock"), start_cluster(0, deputies=2, lease="10s")
    leader = cluster.add_node(prefix=clock.prefix)
    for _ in range(2):
        cluster.add_node(never_lead=True)
    wait_until(lambda: "," in leader.info()["varve_deputies"], "two deputies")
    wire = connect(leader)
    deadline = wire("PUT", "k", "old") + 2 * SECOND
    freeze([leader], clock, 5)
    wire.send(frame("PUT", "k", "late", "MAXTS", deadline))
    leader.resume()
    assert wire.read().word in ("LATE", "OVERLOADED", "LAGGING")
    assert wait_until(lambda: leader.call("GET", "k")) == b"old"


def test_a_thawed_panel_shows_no_write_absent_that_still_awaits_the_stores_date(
    start_cluster, connect, proxy, proxied_store, tmp_path
):
    clock, cluster = Clock(tmp_path / "clock"), start_cluster(0, store=proxied_store)
    nodes = [cluster.add_node(prefix=clock.prefix) for _ in range(3)]
    wait_until(lambda: cluster.leader().call("CONFIG", "SET", "deputies", 2, "lease", "10s"))
    wait_until(lambda: "," in cluster.leader().info()["varve_deputies"], "two deputies")
    leader = cluster.leader()
    deadline = leader.call("PUT", "k", "old") + 3 * SECOND
    asked, thawed, was_read, was_judged = (threading.Event() for _ in range(4))
    arrival = threading.local()

    def hold_the_reply(method, path):
        arrival.date = time.time()
        if (method, path.rpartition("/")[2]) == ("HEAD", "cluster"):
            asked.set()
        (was_judged if thawed.is_set() else was_read).wait()

    def verdicts():
        counts = leader.info()
        return counts["varve_commits"] + counts["varve_refusals"]

    writer, reader, before = connect(leader), connect(leader), verdicts()
    proxy.intercept, proxy.clock = hold_the_reply, lambda: getattr(arrival, "date", None)
    try:
        writer.send(frame("PUT", "k", "late", "NOTAFTER", deadline))
        assert asked.wait(PATIENCE)
        freeze(nodes, clock, 7)
        thawed.set()
        for node in nodes:
            node.resume()
        seen = reader("GET", "k")
        was_read.set()
        wait_until(lambda: verdicts() > before, "the verdict")
    finally:
        was_read.set()
        was_judged.set()
    writer.read()
    assert (seen, wait_until(lambda: leader.call("GET", "k"))) != (b"old", b"late")
