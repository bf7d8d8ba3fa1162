"""Who pays when --client-buffers runs out. A client that is closed may send its writes again."""

import contextlib
import itertools
import os
import random
import time
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from harness import wait_until
from rig.resp import Failure, frame

MIB = 1 << 20
THREADS = 4


def test_small_holders_are_not_closed_for_a_large_one_on_another_thread(start_cluster, connect):
    node = start_cluster(1, client_buffers="16MiB", threads=THREADS).nodes[0]
    # Threads take connections in turn. So many make an even share smaller than each request.
    wires = [connect(node) for _ in range(400)]
    large, small = wires[0], [wire for i, wire in enumerate(wires) if i % THREADS][:150]
    queued = connect(node)
    assert queued.pipeline(["MULTI"], ("SET", "k", "v")) == ["OK", "QUEUED"]
    large.send(frame("ECHO", bytes(11 * MIB))[:100])
    wait_until(lambda: node.info()["varve_buffer_bytes"] >= 11 * MIB)
    request = frame("ECHO", bytes(60_000))
    for wire in small:
        wire.send(request[:100])
    assert large.rest() == b""
    for wire in small:
        with contextlib.suppress(ConnectionError):
            wire.send(request[100:])
        assert wire.read() == bytes(60_000)
    assert queued("EXEC") == ["OK"]


@pytest.mark.parametrize("part", ["queue", "watches"])
def test_a_transaction_that_outgrows_the_buffers_is_refused_and_not_closed(
    start_cluster, connect, part
):
    db = connect(start_cluster(1, client_buffers="8MiB").nodes[0])
    keys = [[b"%04000d" % (10 * row + column) for column in range(10)] for row in range(300)]
    if part == "queue":
        commands = [["MULTI"], *(("DEL", *row) for row in keys)]
    else:
        commands = [*(("WATCH", *row) for row in keys), ["MULTI"]]
    *replies, outcome = db.pipeline(*commands, ("SET", "k", 1), ["EXEC"])
    assert {reply.word for reply in replies if isinstance(reply, Failure)} == {"OVERLOADED"}
    assert outcome is None or outcome.word == "EXECABORT"
    assert db("GET", "k") is None


def test_conditional_writes_of_uncached_keys_are_slowed_by_a_lack_of_room(start_cluster, connect):
    node = start_cluster(1, cache_disk=0, cache_memory="16MiB").nodes[0]
    keys = [f"k{number:05}" for number in range(60_000)]
    db = connect(node)
    for first in range(0, len(keys), 500):
        rows = [(key, os.urandom(800)) for key in keys[first : first + 500]]  # Too small for blobs.
        assert db("MSET", *itertools.chain(*rows)) == "OK"
    db("CHECKPOINT")
    node.options |= {"store_delay": "100ms", "client_buffers": "16MiB"}
    node.restart()
    wait_until(lambda: node.call("CHECKPOINT") and node.info()["varve_ingest_bytes"] < 16 * MIB)
    replies = connect(node).pipeline(
        *(("UPDATE", key, "x") for key in random.Random(1).sample(keys, 3000))
    )
    assert [reply for reply in replies if isinstance(reply, Failure)] == []


def test_reading_on_after_a_pause_does_not_make_memory_tight(start_cluster, connect):
    node = start_cluster(1, client_buffers="64MiB").nodes[0]
    wires = [connect(node) for _ in range(12)]
    assert [wire("PING") for wire in wires] == ["PONG"] * len(wires)

    def load(wire):
        """The write is held, in case a close follows. What is behind it takes no memory to run."""
        return wire.pipeline(("SET", "k", 1), *[("UNWATCH", bytes(60_000))] * 130)

    node.pause()
    with ThreadPoolExecutor(len(wires)) as pool:
        loads = [pool.submit(load, wire) for wire in wires]
        time.sleep(1.5)  # Long enough for a client to give up.
        node.resume()
        most = 0
        while not all(map(Future.done, loads)):
            most = max(most, node.info()["varve_buffer_bytes"])
    assert [len(load.result()) for load in loads] == [131] * len(wires)
    assert most < 32 * MIB
