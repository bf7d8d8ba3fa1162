"""Clients that take their replies slowly, or stop part way."""

import signal
import socket
import time

import pytest
from harness import wait_until
from rig.resp import frame

MIB = 1 << 20


def take(wire, size):
    """Reads that many bytes from the socket."""
    while size > 0:
        piece = wire.socket.recv(min(size, MIB))
        assert piece
        size -= len(piece)


@pytest.mark.parametrize("ending", ["drain", "quit"])
def test_the_last_replies_arrive_though_the_client_sends_more(start_cluster, connect, ending):
    node, value = start_cluster(1).nodes[0], bytes(200_000)
    node.call("SET", "k", value)
    wire, idle = connect(node), connect(node)
    assert idle("PING") == "PONG"
    wire.send(frame("GET", "k") + frame("INCR", "n") + frame("QUIT") * (ending == "quit"))
    wait_until(lambda: node.call("GET", "n"))
    if ending == "drain":
        node.process.send_signal(signal.SIGTERM)
        assert idle.rest() == b""
    time.sleep(0.5)  # The node has then done all that it would do by itself.
    wire.send(frame("PING"))
    assert (wire.read(), wire.read()) == (value, 1)
    if ending == "drain":
        assert node.wait_for_exit() == 0


def test_a_value_counts_whole_until_all_of_it_is_sent(start_cluster, connect):
    node = start_cluster(1).nodes[0]
    node.call("SET", "k", bytes(48 * MIB))
    wire = connect(node)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
    wire.send(frame("GET", "k"))
    take(wire, 32 * MIB)
    # A request makes the node count again.
    wire.send(frame("ECHO", bytes(MIB)))
    wait_until(lambda: node.info()["varve_buffer_bytes"] > 48.5 * MIB, timeout=20)


def test_a_slow_reader_is_not_taken_for_stalled(start_cluster, connect):
    node = start_cluster(1, client_buffers="32MiB").nodes[0]
    node.call("SET", "k", bytes(20 * MIB))
    wire = connect(node)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    wire.send(frame("GET", "k"))
    for _ in range(140):  # For longer than a stall may last.
        take(wire, 6000)
        time.sleep(0.1)
    take(wire, 20 * MIB - 140 * 6000)
    assert node.info()["varve_evicted_connections"] == 0
