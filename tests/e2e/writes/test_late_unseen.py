"""Late writes that a node cannot tell from fresh ones. Each test is expected to fail."""

import select
import socket
import threading
import time

import pytest
from harness import wait_until
from rig.delay import delayed
from rig.resp import frame
from writes.sockets import (
    OverwrittenError,
    deafen,
    expect_newer_values_to_stay,
    give_up_while_busy,
    heal,
    hide_a_cut_in_a_pause,
    window_is_shut,
)


@pytest.mark.xfail(
    strict=True, raises=OverwrittenError, reason="a request does not say when it was sent"
)
def test_a_write_that_a_proxy_held_does_not_land_on_a_newer_one(lone, connect, free_port):
    released = threading.Event()

    def hold(piece):
        released.wait()
        return piece

    with delayed(("127.0.0.1", free_port), ("127.0.0.1", lone.port), lambda: 0, edit=hold):
        # Whatever its client does on giving up lies behind the write.
        wire = connect(free_port)
        wire.send(frame("SET", "k", "abandoned"))
        assert lone.call("SET", "k", "newer")
        released.set()
        wire.read()
    if lone.call("GET", "k") != b"newer":
        raise OverwrittenError


@pytest.mark.xfail(
    strict=True, raises=OverwrittenError, reason="a shut window is probed ever more seldom"
)
def test_a_write_that_a_cut_held_behind_unread_replies_does_not_land_on_a_newer_one(lone, connect):
    def deliver_late(wire, key):
        wire.send(frame("GET", "large"))
        wait_until(lambda: window_is_shut(lone.port, wire), "the window to shut")
        time.sleep(7)  # The third probe from then, which would end the connection, is 40 s away.
        deafen(wire)
        wait_until(lambda: lone.call("SET", key, "newer"))
        time.sleep(9)  # Longer than the silence that ends a connection.
        heal(wire)
        wire.send(frame("SET", key, "abandoned"))
        wire.read()
        wire.read()

    wait_until(lambda: lone.call("SET", "large", bytes(2 << 20)))
    expect_newer_values_to_stay(lone, connect, deliver_late)


@pytest.mark.xfail(
    strict=True, raises=OverwrittenError, reason="a client that goes on sending must be served"
)
def test_a_pipeline_that_is_slow_to_arrive_after_a_cut_does_not_land_on_a_newer_write(
    lone, connect
):
    def deliver_late(wire, key):
        wait_until(lambda: lone.call("SET", key, "newer"))
        assert wire("PING") == "PONG"
        deafen(wire)
        time.sleep(3.5)  # Long enough for the node to notice, and too short for a reset.
        heal(wire)
        wire.send(frame("SET", key, "abandoned"))
        # The rest of the pipeline trickles in for 20 s, or until the node has decided.
        for _ in range(400):
            if select.select([wire.socket], [], [], 0.05)[0]:
                break
            wire.send(frame("PING"))
        else:
            wire.socket.shutdown(socket.SHUT_WR)
        wire.read()

    expect_newer_values_to_stay(lone, connect, deliver_late)


@pytest.mark.xfail(strict=True, raises=OverwrittenError, reason="a paused node sees no silence")
def test_a_write_that_a_cut_held_while_the_node_was_paused_does_not_land_on_a_newer_one(
    lone, connect
):
    def deliver_late(wire, key):
        hide_a_cut_in_a_pause(lone, wire, 6.2)  # Longer than the silence that ends a connection.
        wait_until(lambda: lone.call("SET", key, "newer"))
        wire("SET", key, "abandoned")

    expect_newer_values_to_stay(lone, connect, deliver_late)


@pytest.mark.xfail(
    strict=True, raises=OverwrittenError, reason="it looks like a pipeline's half-close"
)
def test_a_write_that_a_busy_connection_soon_gave_up_does_not_land_on_a_newer_one(pair, connect):
    leader, follower = pair

    def deliver_late(wire, key):
        elsewhere = connect(leader)
        give_up_while_busy(leader, wire, key, 0.1)
        elsewhere.send(frame("SET", key, "newer"))
        leader.resume()
        assert elsewhere.read() == "OK"
        wire.rest()

    expect_newer_values_to_stay(follower, connect, deliver_late, tries=50)
