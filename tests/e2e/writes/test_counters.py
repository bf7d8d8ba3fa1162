"""INCRBY as an op of COMMIT, and in transactions that overlap."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import varve
from harness import PATIENCE
from previous_release import add_previous, needs_previous, start_previous
from rig.resp import Failure
from varve import ops

LARGEST = 2**63 - 1
NO_INTEGER = Failure("ERR value is not an integer or out of range")
OVERFLOW = Failure("ERR increment or decrement would overflow")


def transaction(*steps):
    return [["MULTI"], *steps, ["EXEC"]]


def test_a_commit_adds_once_or_not_at_all(db, key):
    count, text, full, event = (key + name for name in (b"count", b"text", b"full", b"event"))
    db("MSET", text, "07", full, LARGEST)
    commit = ["COMMIT", "TOKEN", key[-60:], "INCRBY", count, -5, "INCRBY", full, -1]
    assert db(*commit) == db(*commit)
    for refusal, *op in [
        (NO_INTEGER, text, 1),
        (OVERFLOW, full, 2),
        (NO_INTEGER, full, "1.5"),
        (NO_INTEGER, full, LARGEST + 1),
    ]:
        assert db("COMMIT", "PUT", event, "v", "INCRBY", count, 1, "INCRBY", *op) == refusal
    assert db("COMMIT", "INCRBY", count, 1, "INCRBY", count, 1).word == "ERR"
    assert db("MGET", count, full, event) == [b"-5", b"%d" % (LARGEST - 1), None]


def test_a_counter_keeps_its_expiry_and_starts_again_after_it(db, key):
    db("COMMIT", "INCRBY", key, 2, "EX", 1000)
    db("COMMIT", "INCRBY", key, 3)
    assert db.pipeline(*transaction(["INCR", key]))[-1] == [6]
    assert db("TTL", key) > 500
    ts = db("PUT", key, "text", "PX", 1)
    db("GETAT", ts + 1000, key)
    db("COMMIT", "INCRBY", key, 4)
    assert (db("GET", key), db("TTL", key)) == (b"4", -1)


def test_adders_never_conflict(shared_cluster, key):
    def add(node):
        with varve.connect(node.address, timeout=PATIENCE) as db:
            for n in range(20):
                db.commit([ops.insert(f"{key}{node.name}/{n}", "v"), ops.increment(key, 2)])

    with ThreadPoolExecutor() as pool:
        list(pool.map(add, shared_cluster.nodes))
    with varve.connect(shared_cluster.leader().address, timeout=PATIENCE) as db:
        assert db.get(key).value == b"120"
        with pytest.raises(varve.InvalidRequestError):
            db.commit([ops.increment(key, LARGEST)])


def mixed_transaction(db, key):
    count, text, full, other = (key + name for name in (b"count", b"text", b"full", b"other"))
    db("MSET", text, "v", full, LARGEST, other, 1, count, 10)
    steps = [["INCR", text], ["DEL", other], ["DECRBY", count, 3], ["INCR", full], ["SET", key, 1]]
    assert db.pipeline(*transaction(*steps))[-1] == [NO_INTEGER, 1, 7, OVERFLOW, "OK"]
    assert db("MGET", count, text, other, key) == [b"7", b"v", None, b"1"]


def test_in_a_transaction_an_increment_fails_alone(db, key):
    mixed_transaction(db, key)


def test_each_increment_has_its_own_reply_however_many_there_are(db, key):
    for count in (62, 63, 64):
        keys = [f"{key}{count}/{n}" for n in range(count)]
        db("MSET", *(word for each in keys[::2] for word in (each, LARGEST)))
        replies = db.pipeline(
            *transaction(["DEL", keys[0]], *(["INCR", each] for each in keys[1:]))
        )
        assert replies[-1] == [1, *(1 if n % 2 else OVERFLOW for n in range(1, count))]


def test_transactions_that_add_share_records(start_cluster, connect):
    node = start_cluster(nodes=1, store_delay="20ms").nodes[0]
    db = connect(node)
    commands = []
    for n in range(500):
        commands += transaction(["SET", f"event/{n}", n], ["INCR", "events"], ["INCRBY", "sum", n])
    before = node.info()["varve_log_records"]
    replies = db.pipeline(*commands)
    assert node.info()["varve_log_records"] - before < 100
    assert replies[4::5] == [["OK", n + 1, n * (n + 1) // 2] for n in range(500)]


@needs_previous
def test_the_previous_release_leads_and_follows_them_alike(start_cluster, new_store, connect):
    cluster = start_previous(start_cluster, new_store(), nodes=1, lease="30s")
    db = connect(cluster.add_node(never_lead=True))
    old_follower = add_previous(cluster, never_lead=True)
    mixed_transaction(db, b"k")
    db("COMMIT", "INCRBY", "kcount", 5, "INCRBY", "new", 1)
    assert old_follower.call("MGET", "kcount", "new") == [b"12", b"1"]
