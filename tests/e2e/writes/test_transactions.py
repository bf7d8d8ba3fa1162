"""Transactions, and the commands that read and then write: their limits, races and slow stores."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from rig.resp import Failure, frames

MIB = 1 << 20


def transact(db, *steps):
    return db.pipeline(["MULTI"], *steps, ["EXEC"])[-1]


@contextlib.contextmanager
def incrementing(wires, key):
    """Keeps writes of the key in flight. Gives a list that has an item for each that committed."""
    stop, committed = threading.Event(), []

    def increment(wire):
        while not stop.is_set():
            if isinstance(wire("INCR", key), int):
                committed.append(1)

    with ThreadPoolExecutor(len(wires)) as pool:
        running = [pool.submit(increment, wire) for wire in wires]
        try:
            wait_until(lambda: committed)
            yield committed
        finally:
            stop.set()
        for future in running:
            future.result()


@pytest.mark.parametrize(
    "step",
    [
        ("LPUSH", "k", 1),
        ("SELECT", 1),
        ("SELECT", "one"),
        ("COMMAND", "DOCS"),
        ("WATCH", "k"),
    ],
    ids=lambda step: "-".join(map(str, step)),
)
def test_a_step_that_cannot_be_honoured_aborts_the_transaction(db, key, step):
    replies = db.pipeline(["MULTI"], ("INCR", key), step, ("INCR", key), ["EXEC"], ("GET", key))
    assert (replies[2].word, replies[4].word, replies[5]) == ("ERR", "EXECABORT", None)
    assert transact(db, ("INCR", key)) == [1]


def test_a_read_that_is_too_large_fails_the_whole_transaction(start_cluster, connect):
    db = connect(start_cluster(1).nodes[0])
    db("SET", "k", bytes(MIB))
    reply = transact(db, ("MGET", *["k"] * 300), ("DEL", "k"))
    assert isinstance(reply, Failure)
    assert db("STRLEN", "k") == MIB


def test_too_many_keys_fail_the_whole_transaction(db, key):
    keys = [b"%b%d" % (key, number) for number in range(10_001)]
    assert transact(db, ("SET", key, 1), ("DEL", *keys[:9999]), ("GET", keys[-1])).word == "ERR"
    assert db("GET", key) is None
    assert transact(db, ("EXISTS", *keys)) == [0]


def test_the_keys_that_a_transaction_writes_are_charged_for(start_cluster, connect):
    node = start_cluster(1, store_delay="100ms").nodes[0]
    db = connect(node)
    pairs = [word for number in range(1000) for word in (b"%04000d" % number, "")]

    def most_charged():
        with ThreadPoolExecutor(1) as pool:
            running, most = pool.submit(transact, db, ["MSET", *pairs]), 0
            while not running.done():
                most = max(most, node.info()["varve_read_bytes"])
            return most

    wait_until(lambda: most_charged() >= 2 * 1000 * 4000, timeout=20)


def test_a_false_condition_does_not_pass_a_write_that_got_unknown(start_behind_link, connect):
    stalled = threading.Event()
    node = start_behind_link(lambda: 5 * stalled.is_set(), lease="20s")
    releases = [("DELIFEQ", "a", "mine"), ("GETDEL", "b"), ("SET", "c", "free", "IFEQ", "mine")]
    wires = [connect(node) for _ in releases]
    stalled.set()
    for wire, release in zip(wires, releases, strict=True):
        wire.send(frames([("SET", release[1], "mine", "NX"), release]))
    assert [wire.read().word for wire in wires] == ["UNKNOWN"] * 3
    stalled.clear()
    replies = [wire.read() for wire in wires]
    wait_until(lambda: node.call("SET", "later", 1))
    for release, reply in zip(releases, replies, strict=True):
        assert isinstance(reply, Failure) or node.call("GET", release[1]) != b"mine"


def test_a_busy_counter_can_be_drained_and_loses_no_count(start_cluster, connect):
    node = start_cluster(1, store_delay="20ms").nodes[0]
    db, drained = connect(node), 0
    with incrementing([connect(node) for _ in range(4)], "hits") as committed:
        for turn in range(3):
            drained += int(db("GETDEL", "hits") or 0)
            drained += int(db("SET", "hits", 0, "GET") or 0)
            drained += int(db("SET", "hits", 0, "XX", "GET"))
            created, kept, _ = transact(
                db, ("SETNX", "x", 1), ("SETNX", "hits", 9), ("INCR", "hits")
            )
            assert (created, kept) == (turn == 0, 0)
    assert drained + int(db("GET", "hits")) == len(committed) + 3


def test_racing_conditions_beside_a_busy_counter_have_one_winner(shared_cluster, connect, key):
    wires = [connect(node) for node in shared_cluster.nodes * 2]

    def compete(wire):
        won = 0
        for turn in range(20):
            lock = b"%b%d" % (key, turn)
            for step in (("SETNX", lock, "held"), ("SET", lock, "free", "IFEQ", "held")):
                won += transact(wire, step, ("INCR", key))[0] in (1, "OK")
        return won

    with ThreadPoolExecutor(len(wires)) as pool:
        assert sum(pool.map(compete, wires)) == 2 * 20
    assert int(wires[0]("GET", key)) == 2 * 20 * len(wires)


def test_a_large_value_has_time_to_move_in_a_transaction(start_behind_link, connect):
    node = start_behind_link(pace=3 * MIB, cache_disk=0, cache_memory="16MiB")
    db, value = connect(node), random.Random(1).randbytes(14 * MIB)
    with incrementing([connect(node)], "documents"):
        assert transact(db, ("SET", "document", value), ("INCR", "documents"))[0] == "OK"
    node.restart()
    assert connect(node)("GETDEL", "document") == value


def test_a_transaction_with_many_words_gives_way(start_cluster, connect):
    node = start_cluster(1, threads=1).nodes[0]
    db, other = connect(node), connect(node)
    assert db.pipeline(["MULTI"], *[["INFO", *[""] * 131_000]] * 40)[-1] == "QUEUED"
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(db, "EXEC")
        other.socket.settimeout(4)
        while not running.done():
            assert other("PING") == "PONG"


def test_a_drain_lets_a_watch_come_to_its_exec(start_cluster, connect):
    node, other = start_cluster(2).nodes
    db, idle = connect(node), connect(node)
    assert (db("WATCH", "stock"), idle("PING")) == ("OK", "PONG")
    other.call("SET", "stock", 50)
    with ThreadPoolExecutor(1) as pool:
        stopped = pool.submit(node.stop)
        assert idle.rest() == b""
        assert transact(db, ("SET", "stock", 9)) is None
        stopped.result()


@pytest.mark.parametrize("watching", [True, False], ids=["watch", "backlog"])
def test_a_drain_that_runs_out_of_time_answers_each_write_that_commits(
    start_cluster, connect, watching
):
    cluster = start_cluster(1, store_delay="20ms", lease="5s")
    other, node = cluster.nodes[0], cluster.add_node(never_lead=True)
    db, committed, unknown_after = connect(node), 0, []
    # With the read, each waits for a commit of its own, so they outlast the drain.
    increments = [("MULTI",), ("INCR", "count"), ("GET", "count"), ("EXEC",)] * 1000
    if watching:
        assert db("WATCH", "stock") == "OK"
    else:
        db.send(frames(increments))
        wait_until(lambda: other.call("GET", "count"))
    with ThreadPoolExecutor(1) as pool:
        began, stopped = time.monotonic(), pool.submit(node.stop)
        with contextlib.suppress(ConnectionError):
            while True:
                reply = db("INCR", "count") if watching else db.read()
                committed += isinstance(reply, int | list)
                if getattr(reply, "word", None) == "UNKNOWN":
                    unknown_after.append(time.monotonic() - began)
        stopped.result()
    other.call("SET", "later", "than any write of that node")
    # Only the last write may lack its verdict, and only if that took the rest of the drain.
    assert len(unknown_after) <= 1
    assert all(seconds > 4.8 for seconds in unknown_after)
    assert 0 < committed <= int(other.call("GET", "count")) <= committed + len(unknown_after) < 1000


def test_a_drain_lets_no_slow_write_commit_unanswered(start_cluster, connect):
    cluster = start_cluster(1, lease="10s")
    leader, node = cluster.nodes[0], cluster.add_node(never_lead=True)
    db = connect(node)
    assert db("WATCH", "stock") == "OK"
    with ThreadPoolExecutor(1) as pool:
        stopped = pool.submit(node.stop)
        time.sleep(3)
        leader.pause()
        db.send(frames([("INCR", "count")]))
        time.sleep(2.5)
        leader.resume()
        reply = None
        with contextlib.suppress(ConnectionError):
            reply = db.read()
        stopped.result()
    wait_until(lambda: leader.call("SET", "later", "than any write of that node"))
    if getattr(reply, "word", None) != "UNKNOWN":
        assert (reply == 1) == (leader.call("GET", "count") is not None)


def test_a_drain_lets_no_earlier_large_write_commit_unanswered(start_cluster, connect):
    cluster = start_cluster(1, lease="30s")
    leader, node = cluster.nodes[0], cluster.add_node(never_lead=True)
    db, reply = connect(node), None
    assert db("SET", "small", 1) == "OK"
    leader.pause()
    db.send(frames([("SET", "large", bytes(12 << 20))]))
    time.sleep(0.5)
    node.stop()
    leader.resume()
    with contextlib.suppress(ConnectionError):
        reply = db.read()
    wait_until(lambda: leader.call("SET", "later", "than any write of that node"))
    assert getattr(reply, "word", None) == "UNKNOWN" or leader.call("EXISTS", "large") == 0


@pytest.mark.parametrize("database", [[1], ["one"], ["01"], [""], [1 << 64], [1, 2], []], ids=str)
def test_nothing_meant_for_another_database_reaches_this_one(db, key, database):
    commands = ("SET", key, 1), ("GET", key), ("SCAN", 0), ("DIGEST", "LATEST")
    *refusals, pong = db.pipeline(("SELECT", *database), *commands, ["PING"])
    assert ([reply.word for reply in refusals], pong) == (["ERR"] * 5, "PONG")
    assert transact(db, ("SET", key, 1)).word == "ERR"
    assert db.pipeline(("SELECT", 0), ("GET", key)) == ["OK", None]
