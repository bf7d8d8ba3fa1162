"""What a connection may do to a node: bad input, limits, passwords, pauses and drains."""

import contextlib
import random
import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE, wait_until
from rig.resp import Failure, frame
from wire import Wire

MIB = 1 << 20
PASSWORD = "correct horse"


@pytest.fixture
def start_node(start_cluster):
    return lambda **options: start_cluster(nodes=1, **options).nodes[0]


@pytest.fixture
def guarded(start_node, tmp_path):
    (tmp_path / "password").write_text(PASSWORD + "\n")
    return start_node(password_file=tmp_path / "password", client_options={"password": PASSWORD})


def test_inline_commands_and_single_bytes_are_understood(db):
    db.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for byte in b'\r\nset inline "a b"\n' + frame("GET", "inline"):
        db.send(bytes([byte]))
    assert [db.read(), db.read()] == ["OK", b"a b"]


def test_a_client_that_has_stopped_sending_still_gets_its_replies(db, key):
    db.send(frame("SET", key, 1) + frame("GET", key) + b"*2\r\n$3\r\nDEL")
    db.socket.shutdown(socket.SHUT_WR)
    assert db.rest() == b"+OK\r\n$1\r\n1\r\n"


def test_nothing_runs_after_quit(db, node, key):
    db.send(frame("SET", key, 1) + frame("QUIT") + frame("DEL", key))
    assert db.rest() == b"+OK\r\n+OK\r\n"
    assert node.call("GET", key) == b"1"


def test_a_client_that_goes_on_sending_is_told_that_the_connection_is_over(db):
    db.send(frame("QUIT") + frame("PING"))
    assert db.read() == "OK"
    # The node throws input away for up to 5 s before it closes the socket.
    for _ in range(100):
        if select.select([db.socket], [], [], 0.03)[0]:
            break
        db.send(frame("PING"))
    else:
        pytest.fail("the node still seems to listen")
    assert db.rest() == b""


@pytest.mark.parametrize(
    "bad",
    [b"*many\r\n", b"*1\r\n$-5\r\n", b"x" * 70_000],
    ids=["count", "length", "inline"],
)
def test_a_bad_frame_is_refused_after_the_requests_before_it(db, node, key, bad):
    db.send(frame("SET", key, 1) + bad)
    assert db.read() == "OK"
    assert db.read().text.startswith("ERR Protocol error")
    assert db.rest() == b""
    assert node.call("GET", key) == b"1"


@pytest.mark.parametrize(
    ("count", "size"), [(1, 64 * MIB + 1), (131_072, 1), (3, 43 * MIB)], ids=["one", "many", "sum"]
)
def test_too_large_a_request_is_refused_and_the_pipeline_goes_on(db, key, count, size):
    large = ("DEL", *[bytes(size)] * count)
    first, refusal, second = db.pipeline(("INCR", key), large, ("INCR", key))
    assert (first, refusal.word, second) == (1, "ERR", 2)
    assert "the limit is 67108864" in refusal.text
    assert "131072 arguments and 134217728 bytes" in refusal.text
    assert db.pipeline(["MULTI"], ("INCR", key), large, ["EXEC"])[-1].word == "EXECABORT"


def test_too_many_arguments_are_refused_before_any_arrives_and_the_watch_still_fails(db, key):
    head, _, rest = frame("WATCH", *[key] * 131_072).partition(b"\r\n")
    db.send(head + b"\r\n")
    assert "131072 arguments" in db.read().text
    db.send(rest)
    assert db.pipeline(["MULTI"], ("SET", key, 1), ["EXEC"])[:2] == ["OK", "QUEUED"]
    assert db("GET", key) is None


def test_http_is_dropped_before_it_can_write(db, node):
    db.send(b"PUT /page HTTP/1.1\r\nHost: localhost\r\n\r\nSET body 1\r\n")
    assert db.rest() == b""
    assert node.call("EXISTS", "/page", "body") == 0


def test_a_users_bytes_cannot_break_a_reply_line(db, key):
    forged = key + b"\r\n+OK\r\n\xff"
    replies = db.pipeline([forged], ("UPDATE", forged, 1), ("GETAT", forged, 1), ["PING"])
    assert [reply.word for reply in replies[:3]] == ["ERR", "CONFLICT", "ERR"]
    assert replies[3] == "PONG"


def test_nonsense_is_answered_and_harms_nothing(start_node, connect):
    node = start_node()
    db = connect(node)
    written = db("PUT", "kept", "v")
    draw = random.Random(1)
    names = [row[0] for row in db("COMMAND") if row[0] not in (b"quit", b"stepdown")]
    words = "LATEST RECENT FROM BEFORE PREFIX REV LIMIT PUT CHECK DEL READAT TOKEN GET SET NX IFEQ"
    words = [*words.split(), "", "-1s", "-87000h", 0, 1, -1, 2**63 - 1, -(2**63), "x" * 9000]
    for _ in range(4000):
        db(name := draw.choice(names), *draw.choices(words, k=draw.randint(0, 5)))
        if name == b"select":
            db("SELECT", 0)  # Or the commands that follow would all be refused.
    for _ in range(100):
        noise = bytearray(frame("COMMIT", "PUT", "other", "v") * 3)
        noise[draw.randrange(len(noise))] = draw.randrange(256)
        with socket.create_connection(("127.0.0.1", node.port)) as careless:
            careless.sendall(noise[: draw.randrange(len(noise))])
    assert connect(node)("HISTORY", "kept") == [[written, b"v"]]


def test_a_pipeline_larger_than_the_sockets_buffers_may_be_sent_before_reading(db, key):
    db("SET", key, "v" * 100)
    assert db.pipeline(*[("GET", key)] * 200_000) == [b"v" * 100] * 200_000


def test_pipelined_reads_see_the_writes_before_them_and_none_after(db, key):
    draw, commands, expected, value = random.Random(1), [], [], None
    for step in range(3000):
        if draw.random() < 0.2:
            commands.append(["SET", key, "refused", "XX" if value is None else "NX"])
            expected.append(None)
        else:
            value = b"%d" % step * draw.choice([1, 1, 1, 2000])
            commands.append(["SET", key, value])
            expected.append("OK")
        reads = draw.choice([0, 1, 1, 2, 20]) if step % 500 else 1000
        commands += [["GET", key]] * reads
        expected += [value] * reads
    assert db.pipeline(*commands) == expected


def test_writes_with_reads_between_them_share_records(start_node, connect):
    node = start_node(store_delay="20ms")
    before = node.info()["varve_log_records"]
    replies = connect(node).pipeline(*[("PUT", "k", "v"), ("GETAT", "LATEST", "k")] * 200)
    assert node.info()["varve_log_records"] - before < 100
    assert [read[1] for read in replies[1::2]] == [[[b"v", ts]] for ts in replies[::2]]
    times = [reply if isinstance(reply, int) else reply[0] for reply in replies]
    assert times == sorted(times)


def test_unread_replies_between_writes_do_not_pile_up(start_node, connect):
    node = start_node()
    db, other = connect(node), connect(node)
    db("SET", "k", bytes(MIB))
    # All of these are taken in one turn, before any reply can back up and hold the rest.
    db.send((frame("INCR", "n") + frame("GET", "k")) * 30)
    wait_until(lambda: other("GET", "n") == b"30" and node.info()["varve_buffer_bytes"] > MIB)
    assert node.info()["varve_buffer_bytes"] < 8 * MIB
    for count in range(1, 31):
        assert (db.read(), db.read()) == (count, bytes(MIB))


def test_cold_reads_at_many_timestamps_are_answered_in_order(start_node, connect):
    db = connect(start_node(store_delay="5ms", cache_disk=0))
    values = [b"%d" % number * 1000 for number in range(40)]
    times = [db("PUT", f"k{number % 7}", value) for number, value in enumerate(values)]
    db("CHECKPOINT")
    reads = [("GETAT", ts, f"k{number % 7}") for number, ts in enumerate(times)]
    replies = db.pipeline(*reads[:30], ("PUT", "k0", "new"), *reads[30:], ("GET", "k0"))
    assert replies.pop() == b"new"
    assert replies.pop(30) > times[-1]
    assert replies == [[ts, [[value, ts]]] for ts, value in zip(times, values, strict=True)]


def test_a_transaction_queues_only_so_much(db):
    replies = db.pipeline(["MULTI"], *[["PING"]] * 100_001, ["EXEC"])
    assert replies[-3] == "QUEUED"
    assert "at most 100000 commands" in replies[-2].text
    assert replies[-1].word == "EXECABORT"


def test_connections_past_the_limit_are_refused_until_one_closes(start_node, connect):
    node = start_node(max_connections=4)
    wires = [connect(node) for _ in range(3)]  # The harness has the fourth.
    assert [wire("PING") for wire in wires] == ["PONG"] * 3
    assert connect(node).rest() == b"-ERR max number of clients reached\r\n"
    wires[0].close()
    wait_until(lambda: node.info()["connected_clients"] == 3)
    assert connect(node)("PING") == "PONG"


def test_unread_replies_do_not_pile_up(start_node, connect):
    node = start_node()
    db = connect(node)
    db("SET", "k", bytes(MIB))
    db.send(requests := frame("GET", "k") * 100_000)
    assert db.socket.recv(1, socket.MSG_PEEK) == b"$"
    wait_until(lambda: node.info()["varve_buffer_bytes"] > len(requests))
    assert connect(node)("STRLEN", "k") == MIB
    # Five reads can end together, behind a reply that is partly sent, and 1,024 wait their turn.
    assert node.info()["varve_buffer_bytes"] - len(requests) < 8 * MIB
    db.close()
    wait_until(lambda: node.info()["varve_buffer_bytes"] == 0)


def test_large_values_are_overloaded_until_a_stalled_holder_is_closed(start_node, connect):
    node = start_node(client_buffers="16MiB")
    db, holder = connect(node), connect(node)
    assert db("SET", "k", bytes(4 * MIB)) == "OK"
    holder.send(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n" % (10 * MIB))
    wait_until(lambda: node.info()["varve_buffer_bytes"] >= 10 * MIB)
    refused = db.pipeline(("SET", "k", bytes(5 * MIB)), ("GET", "k"), ("STRLEN", "k"))
    assert (refused[0].word, refused[1].word, refused[2]) == ("OVERLOADED", "OVERLOADED", 4 * MIB)
    assert holder.rest() == b""
    wait_until(lambda: node.info()["varve_buffer_bytes"] == 0)
    assert db("SET", "k", bytes(5 * MIB)) == "OK"


def test_values_are_not_fetched_until_there_is_room(start_node, connect):
    node = start_node(client_buffers="16MiB", store_delay="300ms", cache_disk=0)
    values = {f"k{number}": random.Random(number).randbytes(5 * MIB) for number in range(12)}
    readers = {key: connect(node) for key in values}
    for key, reader in readers.items():
        assert reader("SET", key, values[key]) == "OK"
    before = node.info()["varve_store_read_bytes"]
    began = time.monotonic()
    for key, reader in readers.items():
        reader.send(frame("GET", key))
    wait_until(lambda: node.info()["varve_waiting_reads"] > 0)
    # Until the store first answers, no bytes would have been read in any case.
    assert select.select([reader.socket for reader in readers.values()], [], [], PATIENCE)[0]
    assert node.info()["varve_store_read_bytes"] - before < len(values) * 5 * MIB
    with ThreadPoolExecutor(len(readers)) as pool:
        assert list(pool.map(Wire.read, readers.values())) == list(values.values())
    # At most three values fit at once, so the twelve wait for the store four times over.
    assert time.monotonic() - began >= 4 * 0.3
    assert node.info()["varve_store_read_bytes"] - before < (len(values) + 1) * 5 * MIB
    wait_until(lambda: node.info()["varve_buffer_bytes"] == 0)


def test_only_the_password_opens_a_connection(guarded, connect):
    db = connect(guarded)
    for words in (["PING"], ("SET", "k", 1), ["INFO"], ["MULTI"], ("HELLO", 3), ["NONSENSE"]):
        assert db(*words).word == "NOAUTH"
    for guess in ("", PASSWORD[:-1], PASSWORD + "\n"):
        assert db("AUTH", guess).word == "WRONGPASS"
    assert db("HELLO", 3, "AUTH", "admin", PASSWORD).word == "WRONGPASS"
    assert db.pipeline(("AUTH", PASSWORD), ("SET", "k", bytes(MIB))) == ["OK", "OK"]
    assert PASSWORD not in db("INFO").decode() + guarded.log()
    assert db.pipeline(["RESET"], ("GET", "k"))[1].word == "NOAUTH"
    assert db("HELLO", 3, "AUTH", "default", PASSWORD)[b"proto"] == 3
    assert db("STRLEN", "k") == MIB


def test_a_stranger_gets_little_room_and_little_time(guarded, connect):
    silent, talkative = connect(guarded), connect(guarded)
    talkative.send(b"*2\r\n$4\r\nAUTH\r\n$100000\r\n")
    assert talkative.rest().startswith(b"-ERR Protocol error")
    assert silent.rest() == b""


def test_writes_that_waited_through_a_long_pause_are_refused(start_node, connect):
    node = start_node()
    waiting, queued, idle = connect(node), connect(node), connect(node)
    assert (waiting("PING"), queued("MULTI"), idle("PING")) == ("PONG", "OK", "PONG")
    node.pause()
    in_backlog = connect(node)
    for wire in (waiting, in_backlog):
        wire.send(frame("SET", "stale", 1) + frame("PING"))
    queued.send(frame("SET", "stale", 1) + frame("EXEC"))
    time.sleep(5.5)  # The pause itself is what is tested.
    node.resume()

    for wire in (waiting, in_backlog):
        assert (wire.read().word, wire.read()) == ("LAGGING", "PONG")
    assert (queued.read(), queued.read().word) == ("QUEUED", "LAGGING")
    wait_until(lambda: node.call("SET", "awake", 1))
    for wire in (waiting, queued, in_backlog, idle, connect(node)):
        assert wire.pipeline(("SET", "fresh", 1), ("GET", "stale")) == ["OK", None]


def test_a_write_far_behind_replies_that_are_read_slowly_is_refused(start_node, connect):
    node = start_node()
    node.call("SET", "large", bytes(4 << 20))
    wire = connect(node)
    wire.send(frame("GET", "large") * 64 + frame("PUT", "stale", 1, "TOKEN", "t"))
    for index in range(64):
        assert len(wire.read()) == 4 << 20
        time.sleep(1 if index < 48 else 0)  # The wait itself is what is tested.
    assert wire.read().word == "LAGGING"
    assert wire.pipeline(("SET", "fresh", 1), ("GET", "stale")) == ["OK", None]


def test_a_write_held_up_for_long_behind_unread_replies_is_refused(start_node, connect):
    node = start_node()
    node.call("SET", "large", bytes(4 << 20))
    wire = connect(node)
    wire.send(frame("GET", "large") * 16 + frame("PUT", "stale", 1, "TOKEN", "t"))
    time.sleep(50)  # The wait itself is what is tested. A longer one would outlast the token.
    assert [len(wire.read()) for _ in range(16)] == [4 << 20] * 16
    assert wire.read().word == "LAGGING"
    assert wire.pipeline(("SET", "fresh", 1), ("GET", "stale")) == ["OK", None]


def test_a_drain_answers_every_write_that_it_applies(cluster, connect):
    node, other = cluster.followers()
    db, idle = connect(node), connect(node)
    assert idle("PING") == "PONG"
    db.send(frame("INCR", "n") * 20_000)
    assert db.read() == 1
    node.process.send_signal(signal.SIGTERM)
    replies = [1]
    with contextlib.suppress(ConnectionResetError):
        while True:
            replies.append(db.read())
    assert not any(isinstance(reply, Failure) for reply in replies)
    assert int(other.call("GET", "n")) == len(replies)
    assert idle.rest() == b""
    process, node.process = node.process, None
    assert process.wait(PATIENCE) == 0
