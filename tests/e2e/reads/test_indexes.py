"""INDEX, through stock clients and the Python client."""

import json
import random
import threading

import pytest
import redis
import varve as client
from harness import PATIENCE, varve, wait_until
from previous_release import needs_previous, restart, start_previous
from rig.nodes import BINARY
from rig.resp import Failure

CREATE = ["INDEX", "CREATE", "owner", "PREFIX", "s/", "ON", "owner"]


def await_ready(*nodes):
    for node in nodes:
        wait_until(lambda n=node: {each[3] for each in n.call("INDEX", "LIST")} == {b"ready"})


def load(node, rows):
    """Row i belongs to owner i % 100."""
    values = {f"s/{i:05}": json.dumps({"owner": i % 100, "n": {"m": i % 3}}) for i in range(rows)}
    node.client().mset(values)


def look_up(node, *where):
    """The keys that it finds, and how many rows it examines."""
    before = node.info()["varve_filter_examined_rows"]
    _, following, rows = node.call("RANGE", "LATEST", "PREFIX", "s/", *where)
    assert following is None
    return [row[0] for row in rows], node.info()["varve_filter_examined_rows"] - before


def test_a_lookup_reads_only_the_rows_that_match(lone):
    load(lone, 3000)
    where, nested = ["WHERE", "owner", "=", "7.0"], ["WHERE", "n.m", "=", 1]
    keys, examined = look_up(lone, *where)
    assert (len(keys), examined) == (30, 3000)
    both, _ = look_up(lone, *nested, *where)
    lone.call(*CREATE)
    lone.call("INDEX", "CREATE", "both", "PREFIX", "", "ON", "owner", "n.m")
    await_ready(lone)
    assert lone.call("INDEX", "LIST") == [
        [b"both", b"", [b"owner", b"n.m"], b"ready"],
        [b"owner", b"s/", [b"owner"], b"ready"],
    ]
    assert look_up(lone, *where) == (keys, 30)
    assert look_up(lone, *nested, *where) == (both, 10)
    assert look_up(lone, *nested, "LIMIT", 2000)[1] == 3000
    lone.call("INDEX", "DROP", "owner")
    assert look_up(lone, *where) == (keys, 3000)


def test_bad_arguments_change_nothing(lone, connect):
    db = connect(lone)
    assert db(*CREATE) == db(*CREATE) == db("INDEX", "DROP", "absent") == "OK"
    for word, *command in [
        ("ERR", "REBUILD"),
        ("ERR", "LIST", "owner"),
        ("ERR", "DROP"),
        ("ERR", "DROP", "a b"),
        ("ERR", "CREATE", "i", "PREFIX", "s/", "ON"),
        ("ERR", "CREATE", "i", "ON", "a", "PREFIX", "s/"),
        ("ERR", "CREATE", "", "PREFIX", "s/", "ON", "a"),
        ("ERR", "CREATE", "i", "PREFIX", "s" * 4097, "ON", "a"),
        ("ERR", "CREATE", "i", "PREFIX", "s/", "ON", "a..b"),
        ("ERR", "CREATE", "i", "PREFIX", "s/", "ON", "a", "a"),
        ("ERR", "CREATE", "i", "PREFIX", "s/", "ON", *"abcdefghi"),
        ("ERR", "CREATE", "owner", "PREFIX", "t/", "ON", "owner"),
        ("LATE", "CREATE", "i", "PREFIX", "s/", "ON", "a", "MAXTS", 1),
        ("LATE", "DROP", "owner", "NOTAFTER", 1),
    ]:
        reply = db("INDEX", *command)
        assert isinstance(reply, Failure), command
        assert reply.word == word, command
    assert [name for name, *_ in db("INDEX", "LIST")] == [b"owner"]
    replies = [db("INDEX", "CREATE", i, "PREFIX", "s/", "ON", "a") for i in range(16)]
    assert replies[:15] == 15 * ["OK"]
    assert "16 indexes" in replies[15].text


def churn(addresses, stop):
    draw = random.Random(1)
    with client.connect(addresses, patience=PATIENCE) as db:
        while not stop.is_set():
            key, padding = f"s/{draw.randrange(2000):05}", "p" * draw.choice([0, 0, 5000])
            if draw.random() < 0.2:
                db.execute("DEL", key, "s/never")
            else:
                expiry = draw.choice([[], ["PX", draw.randrange(1, 500)]])
                value = json.dumps({"owner": draw.randrange(4), "p": padding})
                db.execute("SET", key, value, *expiry)


def test_lookups_equal_scans_while_rows_change_and_the_leader_dies_in_mid_build(cluster):
    leader, stop = cluster.leader(), threading.Event()
    survivors = [node.address for node in cluster.followers()]
    load(leader, 2000)
    leader.call("CONFIG", "SET", "checkpoint-interval", "200ms")

    def write():
        while not stop.is_set():
            try:
                churn(survivors, stop)
            except client.VarveError:
                continue  # Whatever became of that write, the two reads must agree.

    writer = threading.Thread(target=write)
    writer.start()
    try:
        with client.connect(survivors, patience=PATIENCE) as db:
            db.create_index("owner", "s/", "owner")
            leader.kill()
            wait_until(lambda: db.indexes() == [client.Index("owner", b"s/", ["owner"], True)])
            await_ready(*(node for node in cluster.nodes if node is not leader))
            for owner in 3 * list(range(4)):
                with db.snapshot() as snapshot:
                    between = [("owner", ">=", owner), ("owner", "<=", owner)]
                    scanned = list(snapshot.scan("s/", where=between))
                    equal = [("owner", "=", owner)]
                    assert list(snapshot.scan("s/", where=equal, page_rows=9)) == scanned
                    assert list(snapshot.scan("s/", where=equal, parallel=3)) == scanned
                    assert list(snapshot.scan("s/", where=equal, reverse=True)) == scanned[::-1]
            assert sum(n.info()["varve_index_pages"] for n in cluster.nodes if n is not leader) > 0
            db.drop_index("owner")
            assert db.indexes() == []
    finally:
        stop.set()
        writer.join()


def test_a_restored_cluster_builds_the_same_indexes(lone, start_cluster, new_store):
    backups, store = new_store(), new_store()
    load(lone, 1000)
    lone.call(*CREATE)
    lone.call("INDEX", "CREATE", "nested", "PREFIX", b"\xff", "ON", "n.m", "a\\.b")
    await_ready(lone)
    varve("backup", "--node", lone.address, "--to", backups)
    varve("restore", "--from", backups, "--store", store)

    node = start_cluster(nodes=1, store=store).nodes[0]
    await_ready(node)
    assert node.call("INDEX", "LIST") == lone.call("INDEX", "LIST")
    assert look_up(node, "WHERE", "owner", "=", 7) == look_up(lone, "WHERE", "owner", "=", 7)
    varve("verify", "--store", store)


@needs_previous
def test_indexes_wait_for_format_4(start_cluster, new_store):
    [node] = start_previous(start_cluster, new_store(), nodes=1).nodes
    load(node, 1000)
    restart(node, BINARY)
    assert wait_until(lambda: [node.call("INDEX", "LIST")]) == [[]]
    for command in (CREATE, ["INDEX", "DROP", "owner"]):
        with pytest.raises(redis.ResponseError, match="needs format 4"):
            node.call(*command)
    wait_until(lambda: node.call("UPGRADE", 4))
    node.call(*CREATE)
    await_ready(node)
    assert look_up(node, "WHERE", "owner", "=", 7)[1] == 10
