"""Reads are charged before they allocate, and wait their turn when there is no room."""

import random
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until
from rig.resp import frame

MIB = 1 << 20
ROWS = {b"k%04d" % number: random.Random(number).randbytes(3000) for number in range(2000)}
KEYS, VALUES = list(ROWS), list(ROWS.values())
CLIENTS = 80


@pytest.fixture
def start_node(start_cluster):
    return lambda **options: start_cluster(nodes=1, cache_disk=0, **options).nodes[0]


def peak_mib(node):
    """Zero under a sanitizer, whose allocator keeps what is freed."""
    process = Path(f"/proc/{node.process.pid}")
    if "jemalloc" not in (process / "maps").read_text():
        return 0
    return int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1]) >> 10


def read_page(db):
    rows = db("RANGE", "LATEST", "PREFIX", "k", "LIMIT", 10_000)[2]
    assert rows
    assert [tuple(row[:2]) for row in rows] == list(ROWS.items())[: len(rows)]


def read_many(db):
    assert db("MGET", *KEYS) == VALUES


def read_many_with_versions(db):
    assert [value for value, _ in db("GETAT", "LATEST", *KEYS)[1]] == VALUES


def read_history(db):
    assert [value for _, value in db("HISTORY", "history")] == VALUES[::-1]


def read_digest(db):
    assert db("DIGEST", "LATEST", "PREFIX", "k")[1] == len(ROWS)


def read_presence(db):
    assert db("EXISTS", *KEYS) == len(ROWS)


def read_in_transaction(db):
    replies = db.pipeline(["MULTI"], ["MGET", *KEYS[:500]], ["MGET", *KEYS[500:]], ["EXEC"])
    assert replies[-1] == [VALUES[:500], VALUES[500:]]


def read_large_value(db):
    whole = b"".join(VALUES)
    replies = db.pipeline(("GET", "large"), ("GET", KEYS[0]), ("GETRANGE", "large", 1, -1))
    assert replies == [whole, VALUES[0], whole[1:]]


@pytest.mark.parametrize(
    "read",
    [
        read_page,
        read_many,
        read_many_with_versions,
        read_history,
        read_digest,
        read_presence,
        read_in_transaction,
        read_large_value,
    ],
)
def test_a_crowd_of_large_reads_is_served_within_the_budget(start_node, connect, read):
    node = start_node(client_buffers="64MiB", cache_memory="16MiB")
    db = connect(node)
    writes = [("SET", *row) for row in ROWS.items()] + [("SET", "history", v) for v in VALUES]
    # In one pipeline, the last writes could time out behind the first.
    for first in range(0, len(writes), 200):
        assert db.pipeline(*writes[first : first + 200]) == ["OK"] * 200
    assert db("SET", "large", b"".join(VALUES)) == "OK"
    node.call("CHECKPOINT")
    node.restart()
    before = peak_mib(node)
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(read, [connect(node) for _ in range(CLIENTS)]))
    # The buffers, the cache, and as much again as the buffers for the allocator's waste.
    assert peak_mib(node) - before <= 64 + 16 + 64
    wait_until(lambda: node.info().get("varve_read_bytes", 0) == 0)


@pytest.mark.parametrize("command", ["MGET", "EXISTS"])
def test_deep_pipelines_behind_a_slow_read_stay_within_the_budget(start_cluster, connect, command):
    cluster = start_cluster(nodes=1, cache_disk=0)
    keys = "abcdefghijklmnop"
    db = connect(cluster.nodes[0])
    db.pipeline(("SET", "slow", bytes(9000)), *(("SET", key, bytes(2000)) for key in keys))
    expected = [bytes(9000)] + [db(command, *keys)] * 64
    node = cluster.add_node(client_buffers="64MiB", store_delay="300ms")
    wires = [connect(node) for _ in range(CLIENTS)]
    before = peak_mib(node)
    for wire in wires:
        wire.send(frame("GET", "slow") + frame(command, *keys) * 64)
    for wire in wires:
        assert [wire.read() for _ in expected] == expected
    assert peak_mib(node) - before <= 64 + 32  # The buffers, and the allocator's waste.


def test_deep_pipelines_whose_replies_go_unread_stay_within_the_budget(start_node, connect):
    node = start_node(client_buffers="64MiB")
    keys = "abcdefghijklmnop"
    connect(node).pipeline(*(("SET", key, bytes(1500)) for key in keys))
    before = peak_mib(node)
    for _ in range(CLIENTS):
        wire = connect(node)
        wire.send(frame("MGET", *keys) * 64)
        assert [wire.read() for _ in range(64)] == [[bytes(1500)] * 16] * 64
        wire.send(frame("MGET", *keys) * 400)
    assert peak_mib(node) - before <= 64 + 32


@pytest.fixture
def blocked(start_node, connect):
    """A node on which large reads must wait, and the connection whose unread reply causes that."""
    node = start_node(client_buffers="64MiB")
    db, holder = connect(node), connect(node)
    assert db("SET", "huge", bytes(44 * MIB)) == "OK"
    assert db("MSET", "large", bytes(8 * MIB), "document", bytes(200_000), "n", 1) == "OK"
    holder.send(frame("GET", "huge"))
    assert holder.socket.recv(1, socket.MSG_PEEK) == b"$"
    return node, holder


def test_small_requests_go_on_while_a_large_read_waits_past_the_time_limit(blocked, connect):
    node, holder = blocked
    waiting, db = connect(node), connect(node)
    waiting.send(frame("GET", "large") + frame("INCR", "n"))
    assert db.pipeline(("GET", "document"), ("SET", "k", 1)) == [bytes(200_000), "OK"]
    assert len(db("RANGE", "LATEST", "FROM", "k", "LIMIT", 1)[2]) == 1
    time.sleep(4)  # The time limit itself is what is tested.
    assert db("GET", "n") == b"1"
    assert node.info()["varve_waiting_reads"] == 1
    assert holder.read() == bytes(44 * MIB)
    assert (waiting.read(), waiting.read()) == (bytes(8 * MIB), 2)


def test_a_client_that_takes_no_replies_is_closed_to_make_room(blocked, connect):
    node, holder = blocked
    assert connect(node)("GET", "large") == bytes(8 * MIB)
    assert len(holder.rest()) < 44 * MIB


def test_a_write_that_must_read_first_does_not_wait_past_its_time(blocked, connect):
    node, holder = blocked
    db = connect(node)
    assert db("GETDEL", "large").word == "OVERLOADED"
    holder.close()
    assert db("GETDEL", "large") == bytes(8 * MIB)


@pytest.mark.parametrize(
    ("command", "count", "most_mib"),
    [(("MSET", "k", bytes(2040), bytes(20), ""), 1030, 320), (("PING",), 33_000, 270)],
    ids=["spare-in-requests", "spare-in-the-list"],
)
def test_queued_commands_take_about_what_is_counted(start_node, connect, command, count, most_mib):
    """Each size is just past one at which a buffer doubles."""
    node = start_node(client_buffers="256MiB")
    before = peak_mib(node)
    while node.info()["varve_buffer_bytes"] < 180 * MIB:
        replies = connect(node).pipeline(["MULTI"], *[command] * count)
        assert replies == ["OK"] + ["QUEUED"] * count
    assert peak_mib(node) - before < most_mib
