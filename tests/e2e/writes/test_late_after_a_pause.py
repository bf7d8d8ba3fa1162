"""A write that a pause of its node has held must not land on a newer one.

These tests leave seconds of slack. The exact limits are in tests/server/late_write_guard_test.cc.
"""

import contextlib
import socket
import struct
import time

import pytest
from harness import PATIENCE, wait_until
from rig.resp import frame, frames
from writes.sockets import (
    SO_MAX_PACING_RATE,
    give_up_while_busy,
    send_steadily,
    send_with_the_close,
    wait_for_clients,
)


def value_after_giving_up(node, wire):
    wire.close()
    node.resume()
    wait_for_clients(node, 1)
    wait_until(lambda: node.call("SET", "later", 1))
    return node.call("GET", "k")


def test_a_busy_connection_that_closes_in_a_pause_has_given_up(lone, connect):
    wire = connect(lone)
    assert wire("SET", "k", "kept") == "OK"
    lone.pause()
    wire.send(frame("SET", "k", "abandoned"))
    send_steadily(wire, 1.5)
    wire.socket.shutdown(socket.SHUT_WR)
    lone.resume()
    assert wire.read().word == "LAGGING"
    assert wait_until(lambda: lone.call("GET", "k")) == b"kept"


def test_a_busy_connection_that_closes_after_a_long_wait_has_given_up(pair, connect):
    leader, wire = pair[0], connect(pair[1])
    give_up_while_busy(leader, wire, "k", 1.2)
    time.sleep(1)  # The client goes on elsewhere.
    leader.resume()
    wire.read()
    assert wire.read().word == "LAGGING"
    assert leader.call("GET", "k") == b"kept"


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
    assert value_after_giving_up(lone, wire) == b"kept"


@pytest.mark.parametrize(("count", "size"), [(1, 300_000), (3000, 100)])
def test_a_close_that_a_short_pause_left_behind_a_full_window_is_giving_up(
    lone, connect, count, size
):
    wire = connect(lone)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    assert wire("SET", "k", "kept") == "OK"
    lone.pause()
    wire.send(frame("SET", "k", bytes(size)) * count)
    time.sleep(1.2)  # The client's timeout.
    assert value_after_giving_up(lone, wire) == b"kept"


def send_in_a_long_pause(node, wire, *commands):
    wait_until(lambda: wire("SET", "k", "kept") == "OK")
    node.pause()
    wire.send(frames(commands))
    wait_until(lambda: wire.unacknowledged_bytes() == 0)
    time.sleep(5.5)  # The wait itself is what is tested.


def test_a_transaction_is_as_late_as_its_first_part(lone, connect):
    wire = connect(lone)
    send_in_a_long_pause(lone, wire, ["MULTI"], ("SET", "k", "late"))
    lone.resume()
    assert [wire.read(), wire.read()] == ["OK", "QUEUED"]
    # As if a full window had kept it in the client's machine.
    assert wire("EXEC").word == "LAGGING"
    wait_until(lambda: lone.call("SET", "later", 1))
    assert wire.pipeline(["MULTI"], ("GET", "k"), ["EXEC"])[-1] == [b"kept"]


@contextlib.contextmanager
def pipeline_through_a_long_pause(node, commands):
    """Gives the client's socket and its replies. Most of the pipeline waits in its machine."""
    with socket.socket() as client:
        client.settimeout(PATIENCE)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        # A link that is slower than the node, so that the node's socket runs empty on the way.
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        client.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 1_000_000)
        node.pause()
        client.connect(("127.0.0.1", node.port))
        client.sendall(frames(commands))
        time.sleep(6)  # The wait itself is what is tested.
        node.resume()
        with client.makefile("rb") as replies:
            yield client, replies


def test_a_write_that_a_long_pause_left_behind_a_full_window_is_refused(lone):
    wait_until(lambda: lone.call("SET", "k", "kept"))
    commands = [("SET", "filler", bytes(400_000)), ("SET", "k", "late")]
    with pipeline_through_a_long_pause(lone, commands) as (client, replies):
        assert all(b"waited" in replies.readline() for _ in commands)
        client.sendall(frame("SET", "later", 1))
        assert replies.readline() == b"+OK\r\n"
    assert lone.call("GET", "k") == b"kept"


@pytest.fixture
def guarded(start_cluster, tmp_path):
    (tmp_path / "password").write_text("secret")
    options = {"password_file": tmp_path / "password", "client_options": {"password": "secret"}}
    return start_cluster(nodes=1, **options).nodes[0]


def test_a_write_that_follows_the_reply_to_a_login_after_a_long_pause_is_fresh(guarded, connect):
    guarded.pause()
    wire = connect(guarded)
    wire.send(frame("AUTH", "secret"))
    time.sleep(5.5)  # The wait itself is what is tested.
    guarded.resume()
    assert wire.read() == "OK"
    assert wire("SET", "k", "fresh") == "OK"


def test_a_pipeline_behind_a_login_does_not_outlive_a_long_pause(guarded):
    node = guarded
    wait_until(lambda: node.call("SET", "k", "kept"))
    writes = [("SET", "k", bytes(1000))] * 400
    with pipeline_through_a_long_pause(node, [("AUTH", "secret"), *writes]) as (_, replies):
        assert replies.readline() == b"+OK\r\n"
        assert sum(b"waited" in replies.readline() for _ in writes) == len(writes)
    wait_until(lambda: node.call("SET", "later", 1))
    assert node.call("GET", "k") == b"kept"


def test_a_large_write_that_timed_out_in_a_short_pause_is_refused(lone, connect):
    wire = connect(lone)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    assert wire("SET", "k", "kept") == "OK"
    lone.pause()
    wire.send(frame("SET", "k", bytes(300_000)))  # The close waits behind a shut window.
    time.sleep(0.55)
    wire.socket.shutdown(socket.SHUT_WR)
    lone.resume()
    assert wire.rest().startswith(b"-LAGGING")
    assert wait_until(lambda: lone.call("GET", "k")) == b"kept"


def test_a_pause_casts_no_doubt_on_a_connection_that_has_since_been_heard_from(lone, connect):
    idle, talking = connect(lone), connect(lone)
    assert idle("PING") == "PONG"
    began = time.monotonic()
    lone.pause()
    talking.send(frame("PING"))
    time.sleep(3)  # Long enough to hide a cut.
    lone.resume()
    assert talking.read() == "PONG"
    paused = time.monotonic() - began
    assert talking("SET", "k", 0) == "OK"
    send_with_the_close(talking, frame("SET", "k", 1) * 100)
    assert talking.rest() == b"+OK\r\n" * 100
    time.sleep(paused + 4)  # Whatever a cut in the pause held up would have been resent.
    send_with_the_close(idle, frame("SET", "k", 2) * 100)
    assert idle.rest() == b"+OK\r\n" * 100
