"""Reads that wait in the sockets of a machine that is frozen with all of its clocks."""

import time
from pathlib import Path

import pytest
from harness import wait_until
from rig.clocks import Clock
from rig.resp import Failure, frame


@pytest.mark.parametrize("leads", [True, False])
def test_a_thawed_node_serves_nothing_stale(start_cluster, connect, leads):
    cluster = start_cluster(nodes=2)
    clock = Clock(cluster.directory / "clock")
    frozen = cluster.add_node(prefix=clock.prefix, never_lead=not leads)
    other = cluster.nodes[0]
    if leads:
        wait_until(lambda: other.call("STEPDOWN", frozen.name), "the handover")
    written = wait_until(lambda: frozen.call("PUT", "k", "old"), "a write")
    wait_until(lambda: frozen.call("NOW") > written + 1_500_000, "the write to age")
    reads = [(connect(frozen), when) for when in ("LATEST", "RECENT", "-1s") * 3]
    for db, _ in reads:
        db("PING")

    frozen.pause()
    stopped = time.monotonic()
    wait_until(lambda: other.call("PUT", "k", "new"), "a write elsewhere")
    time.sleep(6.5)  # Past the 5 s by which a read may be stale, and the age.
    for db, when in reads:
        db.send(frame("GETAT", when, "k"))
    missed = time.monotonic() - stopped
    clock.miss(missed)
    clock.set_wall_error(-missed)
    frozen.resume()

    for db, when in reads:
        reply = db.read()
        assert (reply.word if isinstance(reply, Failure) else reply[1][0][0]) in (
            b"new",
            "LAGGING",
        ), when


@pytest.mark.parametrize("trusted", [True, False])
def test_only_a_trusted_clock_spares_the_round_trip(start_cluster, trusted):
    [node] = start_cluster(nodes=1, trust_clock=trusted, lease="30s").nodes
    node.call("PUT", "k", "v")
    before = node.info()["varve_lead_checks"]
    for _ in range(50):
        assert node.call("GET", "k") == b"v"
    checks = node.info()["varve_lead_checks"] - before
    if not trusted and checks == 0 and any(Path("/dev").glob("ptp*")):
        pytest.skip("this machine may have a host clock")
    assert (checks == 0) == trusted
