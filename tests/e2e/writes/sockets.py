"""Cuts, closes and watches a client's connection, for the tests of late writes."""

import contextlib
import ctypes
import socket
import struct
import time
from pathlib import Path

from harness import wait_until
from rig.resp import frame

SO_ATTACH_FILTER, SO_DETACH_FILTER, SO_MAX_PACING_RATE = 26, 27, 47


class OverwrittenError(Exception):
    pass


def deafen(wire):
    """Makes the kernel drop every packet that comes for this socket, as a cut would."""
    accept_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(accept_nothing))
    wire.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def heal(wire):
    wire.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def nodes_end(port, wire):
    """The kernel's queues and timer for the node's end, accepted or not, while it is open."""
    ends = f"0100007F:{port:04X} 0100007F:{wire.socket.getsockname()[1]:04X} 01 "
    return Path("/proc/net/tcp").read_text().partition(ends)[2].split()[:2]


def window_is_shut(port, wire):
    return any(timer.startswith("04:") for timer in nodes_end(port, wire)[1:])


def has_read_all(port, wire):
    """Whether the node has read all that was sent. A close counts as a byte until then."""
    ends = f"0100007F:{port:04X} 0100007F:{wire.socket.getsockname()[1]:04X} "
    queues = Path("/proc/net/tcp").read_text().partition(ends)[2].split()[1:2]
    return all(int(queue.partition(":")[2], 16) <= 1 for queue in queues)


def wait_for_clients(node, count, **options):
    wait_until(lambda: node.info()["connected_clients"] == count, f"{count} clients", **options)


def send_with_the_close(wire, request):
    """In one packet, as a kernel resends them."""
    wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    wire.send(request)
    wire.socket.shutdown(socket.SHUT_WR)


def send_steadily(wire, seconds):
    """As the other callers do, on a connection that they share."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.02)
        wire.send(frame("PING"))


def give_up_while_busy(leader, wire, key, wait):
    """Closes a follower's connection, with no quiet before it, and leaves the leader paused."""
    wait_until(lambda: wire("SET", key, "kept") == "OK")
    leader.pause()
    # The first waits for the leader, and holds up the write.
    wire.send(frame("SET", "other", 1, "GET") + frame("SET", key, "abandoned"))
    send_steadily(wire, wait)
    send_with_the_close(wire, frame("PING"))


def hide_a_cut_in_a_pause(node, wire, seconds, sent_first=b""):
    """Gives the time until which the node is sure to expect what the cut held up."""
    assert wire("PING") == "PONG"
    node.pause()
    wire.send(sent_first)
    wait_until(lambda: wire.unacknowledged_bytes() == 0)
    deafen(wire)
    time.sleep(seconds)
    heal(wire)
    time.sleep(1.5)  # The kernel's next probe is answered.
    resumed = time.monotonic()
    node.resume()
    return resumed + seconds + 1.5 + 1  # The pause's length, plus 1 s.


def expect_newer_values_to_stay(node, connect, deliver_late, tries=5):
    """`deliver_late(wire, key)` sets the key to "newer", and lets an older write through.

    On a slow machine a try can end in a reset or a refusal, so one that ends well proves little.
    """
    for key in range(tries):
        with contextlib.suppress(ConnectionError):
            deliver_late(connect(node), key)
        if wait_until(lambda key=key: node.call("GET", key)) != b"newer":
            raise OverwrittenError
