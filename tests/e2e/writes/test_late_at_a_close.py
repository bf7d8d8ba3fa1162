"""Which closes of a connection mean that its client has given up on a write.

These tests leave seconds of slack. The exact limits are in tests/server/late_write_guard_test.cc.
"""

import socket
import time

import pytest
from harness import wait_until
from rig.resp import frame, frames
from writes.sockets import OverwrittenError, has_read_all, send_with_the_close, window_is_shut


def test_a_half_close_behind_a_slow_commit_is_not_giving_up(start_cluster, connect, clock):
    node = start_cluster(0, store_delay="700ms", lease="10s").add_node(prefix=clock.prefix)
    wire = connect(node)
    assert wire("PING") == "PONG"
    # The second write has 0.1 s from the close in which to leave for the leader.
    with clock.gaining_at_most(0.69):
        wire.send(frame("SET", "first", 1))
        time.sleep(0.6)
        send_with_the_close(wire, frame("SET", "last", 1))
        wait_until(lambda: has_read_all(node.port, wire))
        node.info()  # It has had a turn since.
    assert wire.rest() == b"+OK\r\n" * 2


def test_a_pipeline_that_is_half_closed_a_moment_later_is_served(lone, connect):
    wire, value = connect(lone), bytes(16 << 20)
    assert wire("SET", "large", value) == "OK"
    # The transactions wait until the first reply is read, however slow this machine is.
    wire.send(frames([("GET", "large"), *[["MULTI"], ("INCR", "n"), ["EXEC"]] * 10]))
    wait_until(lambda: window_is_shut(lone.port, wire), "the window to shut")
    time.sleep(1)  # Long enough for a client's timeout.
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read() == value
    assert [wire.read() for _ in range(30)][2::3] == [[count] for count in range(1, 11)]


@pytest.mark.parametrize(
    "requests",
    [
        [("GET", "a"), ("SET", "k", "abandoned")],
        [["MULTI"], ("GET", "a"), ("SET", "k", "abandoned"), ["EXEC"]],
        [("SET", "k", bytes(8192))],
    ],
    ids=["behind a read", "in a transaction", "in its upload"],
)
@pytest.mark.parametrize("newer", [b"newer", None], ids=["set", "deleted"])
def test_a_write_that_timed_out_quickly_does_not_land_on_a_newer_one(
    start_cluster, connect, requests, newer
):
    [node] = start_cluster(nodes=1, lease="10s", store_delay="400ms").nodes
    wait_until(lambda: node.call("SET", "a", "old"))
    wire, elsewhere = connect(node), connect(node)
    wire.send(frames(requests))
    time.sleep(0.2)  # Shorter than any wait that counts as giving up by itself.
    wire.socket.shutdown(socket.SHUT_RDWR)
    assert (elsewhere("SET", "k", newer) if newer else elsewhere("DEL", "k")) in ("OK", 0, 1)
    for _ in range(2):  # Time for a write that was on its way.
        assert elsewhere("SET", "other", 1) == "OK"
    if elsewhere("GET", "k") != newer:
        raise OverwrittenError


@pytest.mark.xfail(raises=AssertionError, reason="it looks like a timeout")
def test_an_upload_that_is_half_closed_a_moment_later_is_served(start_cluster, connect):
    [node] = start_cluster(nodes=1, lease="10s", store_delay="400ms").nodes
    wire = connect(node)
    wire.send(frame("SET", "k", bytes(8192)))
    time.sleep(0.2)
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read() == "OK"


def test_a_long_pipeline_that_is_half_closed_is_applied_whole(lone, connect):
    wire = connect(lone)
    send_with_the_close(wire, frame("INCR", "n") * 20_000)
    assert wire.rest() == b"".join(b":%d\r\n" % count for count in range(1, 20_001))
