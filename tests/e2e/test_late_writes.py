"""A write that its client gave up on, or that has waited for long, must not land on a newer one."""

import ctypes
import socket
import struct
import time

import pytest
from harness import wait_until
from rig.resp import frame

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


@pytest.fixture
def lone(start_cluster):
    return start_cluster(nodes=1).nodes[0]


def deafen(wire):
    """Makes the kernel drop every packet that comes for this socket, as a cut would."""
    accept_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(accept_nothing))
    wire.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def wait_for_clients(node, count, **options):
    wait_until(lambda: node.info()["connected_clients"] == count, f"{count} clients", **options)


@pytest.mark.parametrize("ending", ["close", "reset"])
def test_a_write_that_was_given_up_in_a_short_pause_is_not_applied(lone, connect, ending):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    lone.pause()
    wire.send(frame("SET", "k", "abandoned"))
    if ending == "reset":
        wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    else:
        time.sleep(0.5)  # The client's timeout.
    wire.close()
    lone.resume()
    wait_for_clients(lone, 1)
    wait_until(lambda: lone.call("SET", "later", 1))
    assert lone.call("GET", "k") == b"kept"


@pytest.mark.parametrize("reply_in_flight", [False, True])
def test_a_write_that_comes_after_a_cut_meets_a_reset(lone, connect, reply_in_flight):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    if reply_in_flight:
        # The request is acknowledged before the cut, and answered after it.
        lone.pause()
        wire.send(frame("PING"))
        wait_until(lambda: wire.unacknowledged_bytes() == 0)
    deafen(wire)
    lone.resume()
    wait_for_clients(lone, 1, timeout=30)
    wire.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    wire.send(frame("SET", "k", "late"))
    assert wire.rest() == b""
    assert lone.call("GET", "k") == b"kept"


def test_a_client_that_only_rests_keeps_its_connection(lone, connect):
    value = bytes(16 << 20)
    idle, unread = connect(lone), connect(lone)
    assert idle("SET", "large", value) == "OK"
    unread.send(frame("GET", "large"))
    time.sleep(9)  # Longer than the silence that ends a connection.
    assert unread.read() == value
    assert [wire("SET", "k", 1) for wire in (idle, unread)] == ["OK", "OK"]


def test_a_long_pipeline_that_is_half_closed_is_applied_whole(lone, connect):
    wire = connect(lone)
    wire.send(frame("INCR", "n") * 20_000)
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.rest() == b"".join(b":%d\r\n" % count for count in range(1, 20_001))


def test_a_backlog_is_timed_by_the_clock_on_a_node_that_seldom_runs(lone, connect):
    lone.call("SET", "large", bytes(4 << 20))
    wire = connect(lone)
    wire.send(frame("GET", "large") * 16 + frame("PUT", "stale", 1, "TOKEN", "t"))
    end = time.monotonic() + 52
    while time.monotonic() < end:  # The waits themselves are what is tested.
        lone.pause()
        time.sleep(3)
        lone.resume()
        time.sleep(0.3)
    assert [len(wire.read()) for _ in range(16)] == [4 << 20] * 16
    assert "waited" in wire.read().text
