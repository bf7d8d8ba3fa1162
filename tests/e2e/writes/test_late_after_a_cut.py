"""A write that a cut in the network has held must not land on a newer one.

These tests leave seconds of slack. The exact limits are in tests/server/late_write_guard_test.cc.
"""

import contextlib
import socket
import time
from types import SimpleNamespace

import pytest
from harness import PATIENCE, wait_until
from rig.resp import frame
from writes.sockets import (
    deafen,
    expect_newer_values_to_stay,
    has_read_all,
    heal,
    hide_a_cut_in_a_pause,
    nodes_end,
    send_with_the_close,
    wait_for_clients,
    window_is_shut,
)

WITHIN_A_HOLD = 0.24  # A suspect write is held for 0.25 s.


@pytest.fixture
def clocked(start_cluster, clock):
    """A lone node, on a clock that the test can stop."""
    return start_cluster(nodes=0).add_node(prefix=clock.prefix)


def while_a_resend_is_expected(clock, expected_until):
    """Stops the clock half a second before the node would take a late write for a fresh one."""
    left = expected_until - 0.5 - time.monotonic()
    assert left > 0, "the node was too slow to take a write after its pause"
    return clock.gaining_at_most(left)


def wait_for_close(node, wire):
    """Until the node has ended its half of a connection that is cut. Resends are then far apart."""
    wait_until(lambda: not nodes_end(node.port, wire), "the close", timeout=30)
    wire.socket.settimeout(30)


def test_a_close_behind_a_write_that_is_slow_to_arrive_after_a_cut_is_giving_up(lone, connect):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    deafen(wire)
    wait_until(lambda: lone.info()["varve_client_cuts"] > 0)
    heal(wire)
    request = frame("SET", "k", "abandoned")
    with contextlib.suppress(OSError):  # On a slow machine the cut may end in a reset.
        wire.send(request[:5])
        time.sleep(1.5)
        send_with_the_close(wire, request[5:])
    assert wire.rest() != b"+OK\r\n"
    assert lone.call("GET", "k") == b"kept"


@pytest.mark.parametrize("reply_in_flight", [False, True])
def test_a_write_that_comes_after_a_cut_is_dropped(lone, connect, reply_in_flight):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    if reply_in_flight:
        # The request is acknowledged before the cut, and answered after it.
        lone.pause()
        wire.send(frame("PING"))
        wait_until(lambda: wire.unacknowledged_bytes() == 0)
    deafen(wire)
    lone.resume()
    wait_for_close(lone, wire)
    heal(wire)
    wire.send(frame("SET", "k", "late"))
    assert wire.rest() == b"+PONG\r\n" * reply_in_flight
    wait_for_clients(lone, 1)
    assert lone.call("GET", "k") == b"kept"


@pytest.mark.parametrize("closes", [False, True])
def test_a_write_that_a_short_cut_held_applies_only_if_its_client_still_waits(
    lone, connect, closes
):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    cuts = lone.info()["varve_client_cuts"]
    deafen(wire)
    wait_until(lambda: lone.info()["varve_client_cuts"] > cuts)
    heal(wire)
    # A kernel resends the write and the close together.
    wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    wire.send(frame("SET", "k", "held") + (b"" if closes else frame("QUIT")))
    if closes:
        wire.socket.shutdown(socket.SHUT_WR)
    assert wire.rest().startswith(b"-LAGGING" if closes else b"+OK")
    assert lone.call("GET", "k") == (b"kept" if closes else b"held")


@pytest.mark.parametrize("seconds", [2.5, 6.2])
def test_a_close_after_a_cut_that_a_pause_hid_is_giving_up(clocked, clock, connect, seconds):
    wire = connect(clocked)
    expected_until = hide_a_cut_in_a_pause(clocked, wire, seconds)
    wait_until(lambda: clocked.call("SET", "k", "newer"))
    with while_a_resend_is_expected(clock, expected_until):
        time.sleep(1.5)  # Until the resend. Just after a pause any close is giving up.
        send_with_the_close(wire, frame("SET", "k", "abandoned"))
        wait_until(lambda: has_read_all(clocked.port, wire))
    assert wire.rest().startswith(b"-LAGGING")
    assert wait_until(lambda: clocked.call("GET", "k")) == b"newer"


def test_a_pause_with_no_cut_costs_a_client_that_waits_nothing_but_time(lone, connect):
    wire = connect(lone)
    assert wire("PING") == "PONG"
    lone.pause()
    time.sleep(3)  # Long enough to hide a cut.
    lone.resume()
    wait_until(lambda: lone.call("SET", "later", 1))
    assert wire("SET", "k", 1) == "OK"


def test_a_write_that_comes_after_a_cut_behind_unread_replies_is_dropped(lone, connect):
    wire = connect(lone)
    assert wire("SET", "large", bytes(16 << 20)) == "OK"
    wire.send(frame("GET", "large"))
    wait_until(lambda: window_is_shut(lone.port, wire), "the window to shut")
    deafen(wire)
    time.sleep(PATIENCE)  # The time within which the node must notice.
    heal(wire)
    wire.send(frame("SET", "k", "late"))
    wire.socket.settimeout(30)
    assert len(wire.read()) == 16 << 20
    assert wire.rest() == b""
    assert lone.call("GET", "k") is None


def test_a_close_after_a_cut_in_the_handshake_is_giving_up(lone):
    with socket.socket() as client:
        wire = SimpleNamespace(socket=client)
        deafen(wire)
        client.setblocking(False)
        client.connect_ex(("127.0.0.1", lone.port))
        time.sleep(1.5)  # The node's answer is sent again after 1 s.
        heal(wire)
        client.settimeout(PATIENCE)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        client.sendall(frame("SET", "k", "held"))
        client.shutdown(socket.SHUT_WR)
        assert client.recv(100).startswith(b"-LAGGING")


def test_a_cut_does_not_cost_a_client_its_watch_unawares(lone, connect):
    wire, control = connect(lone), connect(lone)
    assert wire("WATCH", "k") == "OK"
    deafen(wire)
    time.sleep(3)  # So that the first has been cut off for longer when the second is closed.
    assert control("PING") == "PONG"
    deafen(control)
    wait_for_close(lone, control)
    heal(wire)
    late, *_, outcome = wire.pipeline(("SET", "j", 1), ("MULTI",), ("SET", "k", 9), ("EXEC",))
    assert late.word == outcome.word == "LAGGING"
    assert wire.rest() == b""
    assert lone.call("MGET", "j", "k") == [None, None]


def test_a_client_that_only_waits_gets_its_reply_and_the_close_after_a_cut(lone, connect):
    wire = connect(lone)
    assert wire("PING") == "PONG"
    lone.pause()
    wire.send(frame("INCR", "n"))
    wait_until(lambda: wire.unacknowledged_bytes() == 0)
    deafen(wire)
    lone.resume()
    wait_for_close(lone, wire)
    heal(wire)
    assert wire.rest() == b":1\r\n"


def test_a_cut_that_comes_while_the_node_is_paused_ends_in_a_reset(lone, connect):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    lone.pause()
    deafen(wire)
    wait_for_close(lone, wire)
    heal(wire)
    lone.resume()
    wait_for_clients(lone, 1)


def test_a_client_that_only_rests_keeps_its_connection(lone, connect):
    value = bytes(16 << 20)
    idle, unread = connect(lone), connect(lone)
    assert idle("SET", "large", value) == "OK"
    unread.send(frame("GET", "large"))
    time.sleep(9)  # Longer than the silence that ends a connection.
    assert unread.read() == value
    assert [wire("SET", "k", 1) for wire in (idle, unread)] == ["OK", "OK"]


def test_a_wait_to_be_accepted_is_not_taken_for_the_clients_silence(lone, connect):
    lone.pause()
    wire = connect(lone)
    time.sleep(7)  # Longer than the silence that ends a connection.
    deafen(wire)  # So that the node looks before any answer from after the pause has come.
    lone.resume()
    wait_until(lambda: lone.info()["varve_client_cuts"] > 0)
    heal(wire)
    assert wire("PING") == "PONG"


def test_a_client_that_is_cut_off_before_it_is_accepted_is_reset(lone, connect):
    lone.pause()
    wire = connect(lone)
    deafen(wire)
    wait_for_close(lone, wire)
    heal(wire)
    wire.send(frame("SET", "k", "late"))
    assert wire.rest() == b""


def test_a_client_that_never_comes_back_is_forgotten(lone, connect):
    idle, watching = connect(lone), connect(lone)
    assert (idle("PING"), watching("WATCH", "k")) == ("PONG", "OK")
    deafen(idle)
    deafen(watching)
    wait_for_clients(lone, 2, timeout=30)
    wait_for_clients(lone, 1, timeout=90)


def close_in_the_next_segment(wire, request):
    wire.send(request)
    time.sleep(0.2)
    wire.socket.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("resend", [send_with_the_close, close_in_the_next_segment])
def test_a_close_after_a_hidden_cut_is_giving_up_though_earlier_input_was_waiting(
    clocked, clock, connect, resend
):
    def deliver_late(wire, key):
        expected_until = hide_a_cut_in_a_pause(clocked, wire, 2.5, sent_first=frame("PING"))
        wait_until(lambda: clocked.call("SET", key, "newer"))
        with while_a_resend_is_expected(clock, expected_until):
            time.sleep(2)  # Until the resend.
        with clock.gaining_at_most(WITHIN_A_HOLD):
            resend(wire, frame("SET", key, "abandoned"))
        wire.rest()

    expect_newer_values_to_stay(clocked, connect, deliver_late)


def test_a_close_that_comes_during_a_hold_counts_though_the_node_was_not_running(
    clocked, clock, connect
):
    def deliver_late(wire, key):
        expected_until = hide_a_cut_in_a_pause(clocked, wire, 2.5)
        wait_until(lambda: clocked.call("SET", key, "newer"))
        with while_a_resend_is_expected(clock, expected_until):
            time.sleep(2)  # Until the resend.
        try:
            with clock.gaining_at_most(WITHIN_A_HOLD):
                wire.send(frame("SET", key, "abandoned"))
                time.sleep(0.05)
                clocked.pause()
                wire.socket.shutdown(socket.SHUT_WR)
            time.sleep(0.22)  # Past the end of the hold, but too short to be noticed as a pause.
        finally:
            clocked.resume()
        wire.rest()

    expect_newer_values_to_stay(clocked, connect, deliver_late, tries=3)
