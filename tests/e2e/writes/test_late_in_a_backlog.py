"""A write that has waited for long in a queue must not land on a newer one.

These tests leave seconds of slack. The exact limits are in tests/server/late_write_guard_test.cc.
"""

import contextlib
import resource
import socket
import threading
import time
from pathlib import Path

import pytest
from harness import wait_until
from rig.resp import frame, frames
from writes.sockets import (
    window_is_shut,
)


def test_a_loader_that_never_lets_its_socket_drain_is_served_again_after_a_long_pause(
    lone, connect
):
    wire, write = connect(lone), frame("SET", "k", "v")
    count = (200 << 20) // len(write)

    def load():
        with contextlib.suppress(OSError):
            wire.socket.sendall(write * count)

    wait_until(lambda: wire("SET", "k", "kept") == "OK")
    lone.pause()
    loader = threading.Thread(target=load)
    loader.start()
    time.sleep(5.5)  # The wait itself is what is tested.
    lone.resume()
    refused = 0
    while b"+OK" not in (replies := wire.socket.recv(1 << 20)) and refused < count // 4:
        assert replies
        refused += replies.count(b"\n")
    wire.socket.shutdown(socket.SHUT_RDWR)
    loader.join()
    assert 0 < refused < count // 4


def test_a_loader_of_puts_is_served_again_after_its_backlog_was_overdue(lone, connect):
    wire, writes = connect(lone), frame("PUT", "k", "v" * 20) * 1_000_000
    enough = 1_000_000  # Far more than the node and the two sockets hold.

    def load():
        with contextlib.suppress(OSError):
            while True:
                wire.socket.sendall(writes)

    loader = threading.Thread(target=load)
    loader.start()
    pause_at = time.monotonic() + 3  # The node looks at backlogs every second.
    while time.monotonic() < pause_at:
        wire.socket.recv(1 << 20)
    lone.pause()
    time.sleep(41)  # The wait itself is what is tested.
    lone.resume()
    refused = 0
    while refused < enough:
        replies = wire.socket.recv(1 << 20)
        assert replies
        if refused > 50_000 and b"LAGGING" not in replies and len(replies) > 1000:
            break
        refused += replies.count(b"-LAGGING")
    wire.socket.shutdown(socket.SHUT_RDWR)
    loader.join()
    assert refused < enough


def test_a_backlog_is_timed_by_the_clock_on_a_node_that_seldom_runs(lone, connect):
    lone.call("SET", "large", bytes(4 << 20))
    wire = connect(lone)
    wire.send(frame("GET", "large") * 16 + frame("PUT", "stale", 1, "TOKEN", "t"))
    # A read that had yet to be answered could rightly fail, since each pause ends the lease.
    wait_until(lambda: window_is_shut(lone.port, wire), "the window to shut")
    end = time.monotonic() + 52
    while time.monotonic() < end:  # The waits themselves are what is tested.
        lone.pause()
        time.sleep(3)
        lone.resume()
        time.sleep(0.3)
    assert [len(wire.read()) for _ in range(16)] == [4 << 20] * 16
    assert "waited" in wire.read().text


def test_a_backlog_that_keeps_moving_refuses_only_what_may_carry_a_token(start_cluster, connect):
    wire = connect(start_cluster(1, store_delay="100ms").nodes[0])
    # Each waits for a commit of its own, so the last has its turn after 45 s.
    swaps = [("SET", "k", count + 1, "GET") for count in range(450)]
    wire.send(frames([("SET", "k", 0), *swaps, ("PUT", "late", 1, "TOKEN", "t")]))
    assert wire.read() == "OK"
    assert [wire.read() for _ in swaps] == [b"%d" % count for count in range(450)]
    assert wire.read().word == "LAGGING"


def test_a_write_that_waited_at_the_port_for_a_descriptor_is_refused(lone, connect):
    if "jemalloc" not in Path(f"/proc/{lone.process.pid}/maps").read_text():
        pytest.skip("a sanitizer needs descriptors of its own")
    limits = resource.prlimit(lone.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(lone.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    wire = connect(lone)
    wire.send(frame("SET", "k", "late"))
    time.sleep(5.5)  # The wait itself is what is tested.
    resource.prlimit(lone.process.pid, resource.RLIMIT_NOFILE, limits)
    assert "waited" in str(wire.read())
