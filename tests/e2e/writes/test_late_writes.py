"""A write that its client gave up on, or that has waited for long, must not land on a newer one.

These tests leave seconds of slack. The exact limits are in tests/server/late_write_guard_test.cc.
"""

import contextlib
import ctypes
import resource
import select
import socket
import struct
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import PATIENCE, wait_until
from rig.delay import delayed
from rig.resp import frame, frames

SO_ATTACH_FILTER, SO_DETACH_FILTER, SO_MAX_PACING_RATE = 26, 27, 47


class OverwrittenError(Exception):
    pass


@pytest.fixture
def lone(start_cluster):
    return start_cluster(nodes=1).nodes[0]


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


def wait_for_close(node, wire):
    """Until the node has ended its half of a connection that is cut. Resends are then far apart."""
    wait_until(lambda: not nodes_end(node.port, wire), "the close", timeout=30)
    wire.socket.settimeout(30)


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


@pytest.fixture
def pair(start_cluster):
    """A leader that keeps the lead through a short pause, and its follower."""
    cluster = start_cluster(nodes=1, lease="10s")
    return cluster.nodes[0], cluster.add_node(never_lead=True)


def give_up_while_busy(leader, wire, key, wait):
    """Closes a follower's connection, with no quiet before it, and leaves the leader paused."""
    wait_until(lambda: wire("SET", key, "kept") == "OK")
    leader.pause()
    # The first waits for the leader, and holds up the write.
    wire.send(frame("SET", "other", 1, "GET") + frame("SET", key, "abandoned"))
    send_steadily(wire, wait)
    send_with_the_close(wire, frame("PING"))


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
    wire.close()
    lone.resume()
    wait_for_clients(lone, 1)
    wait_until(lambda: lone.call("SET", "later", 1))
    assert lone.call("GET", "k") == b"kept"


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
    wire.close()
    lone.resume()
    wait_for_clients(lone, 1)
    wait_until(lambda: lone.call("SET", "later", 1))
    assert lone.call("GET", "k") == b"kept"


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
    def reply_after_a_cut():
        wire = connect(lone)
        assert wire("SET", "k", "kept") == "OK"
        cuts = lone.info()["varve_client_cuts"]
        deafen(wire)
        wait_until(lambda: lone.info()["varve_client_cuts"] > cuts)
        heal(wire)
        # A kernel resends the write and the close together.
        wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        with contextlib.suppress(OSError):  # On a slow machine the cut may end in a reset.
            wire.send(frame("SET", "k", "held") + (b"" if closes else frame("QUIT")))
            if closes:
                wire.socket.shutdown(socket.SHUT_WR)
        return wire.rest()

    assert wait_until(reply_after_a_cut).startswith(b"-LAGGING" if closes else b"+OK")
    assert lone.call("GET", "k") == (b"kept" if closes else b"held")


def hide_a_cut_in_a_pause(node, wire, seconds, sent_first=b""):
    assert wire("PING") == "PONG"
    node.pause()
    wire.send(sent_first)
    wait_until(lambda: wire.unacknowledged_bytes() == 0)
    deafen(wire)
    time.sleep(seconds)
    heal(wire)
    time.sleep(1.5)  # The kernel's next probe is answered.
    node.resume()


@pytest.mark.parametrize("seconds", [2.5, 6.2])
def test_a_close_after_a_cut_that_a_pause_hid_is_giving_up(lone, connect, seconds):
    def reply_after_a_cut():
        wire = connect(lone)
        hide_a_cut_in_a_pause(lone, wire, seconds)
        wait_until(lambda: lone.call("SET", "k", "newer"))
        time.sleep(1.5)  # Until the resend. Just after a pause any close is giving up.
        with contextlib.suppress(OSError):  # On a slow machine the cut may end in a reset.
            send_with_the_close(wire, frame("SET", "k", "abandoned"))
        return wire.rest()

    assert wait_until(reply_after_a_cut, timeout=60).startswith(b"-LAGGING")
    assert wait_until(lambda: lone.call("GET", "k")) == b"newer"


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


def test_a_half_close_behind_a_slow_commit_is_not_giving_up(start_cluster, connect):
    node = start_cluster(1, store_delay="700ms", lease="10s").nodes[0]

    def is_served():  # On a busy machine one try may be held up for long enough to be refused.
        wire = connect(node)
        wire.send(frame("SET", "first", 1))
        time.sleep(0.6)
        send_with_the_close(wire, frame("SET", "last", 1))
        return wire.rest() == b"+OK\r\n" * 2

    wait_until(is_served)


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


@pytest.mark.xfail(raises=AssertionError, reason="it looks like a timeout")
def test_an_upload_that_is_half_closed_a_moment_later_is_served(start_cluster, connect):
    [node] = start_cluster(nodes=1, lease="10s", store_delay="400ms").nodes
    wire = connect(node)
    wire.send(frame("SET", "k", bytes(8192)))
    time.sleep(0.2)
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read() == "OK"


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


def test_a_long_pipeline_that_is_half_closed_is_applied_whole(lone, connect):
    wire = connect(lone)
    send_with_the_close(wire, frame("INCR", "n") * 20_000)
    assert wire.rest() == b"".join(b":%d\r\n" % count for count in range(1, 20_001))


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


def expect_newer_values_to_stay(node, connect, deliver_late, tries=5):
    """`deliver_late(wire, key)` sets the key to "newer", and lets an older write through.

    On a slow machine a try can end in a reset or a refusal, so one that ends well proves little.
    """
    for key in range(tries):
        with contextlib.suppress(ConnectionError):
            deliver_late(connect(node), key)
        if wait_until(lambda key=key: node.call("GET", key)) != b"newer":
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


def close_in_the_next_segment(wire, request):
    wire.send(request)
    time.sleep(0.2)  # Less than a suspect write is held.
    wire.socket.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("resend", [send_with_the_close, close_in_the_next_segment])
def test_a_close_after_a_hidden_cut_is_giving_up_though_earlier_input_was_waiting(
    lone, connect, resend
):
    def deliver_late(wire, key):
        hide_a_cut_in_a_pause(lone, wire, 2.5, sent_first=frame("PING"))
        wait_until(lambda: lone.call("SET", key, "newer"))
        time.sleep(2)  # Until the resend.
        resend(wire, frame("SET", key, "abandoned"))
        wire.rest()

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
