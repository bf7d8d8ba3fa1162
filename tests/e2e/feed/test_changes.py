"""CHANGES, CURSOR and `varve changes`, through stock clients and the Python client."""

import base64
import itertools
import json
import subprocess

import pytest
import redis
import varve as client
from backups import forget_history
from harness import PATIENCE, fetch, varve, wait_until
from previous_release import needs_previous, restart, start_previous
from rig.nodes import BINARY
from rig.resp import Failure, frame


def await_block(node, count=1):
    """Until that many connections have asked for changes, and have no answer."""
    wait_until(lambda: node.info()["blocked_clients"] == count, f"{count} blocked clients")


def test_replies(db, key, shared_cluster):
    a, b, large = key + b"a", key + b"b", bytes(range(256)) * 40
    start = db("NOW")
    first = db("COMMIT", "PUT", b, large, "PUT", a, "")
    db("PUT", b"other/" + key, "v")
    second = db("COMMIT", "DELETE", b, "PUT", a, "2", "DEL", key + b"absent")
    for _ in ("ingest", "tables"):
        until, changes = db("CHANGES", start, "PREFIX", key)
        assert until >= second
        assert changes == [[a, b"", first], [b, large, first], [a, b"2", second], [b, None, second]]
        assert db("CHANGES", start, "PREFIX", key, "LIMIT", 1, "KEYSONLY") == [
            first,
            [[a, b"", first], [b, b"", first]],
        ]
        assert db("CHANGES", first, "AFTER", a, "TO", b, "WITHOLD")[1] == [[b, None, second, large]]
        shared_cluster.checkpoint()
    later, changes = db("CHANGES", until, "PREFIX", key, "BLOCK", 1)
    assert later > until
    assert changes == []
    assert db("CHANGES", "LATEST", "PREFIX", key)[1] == []


def test_a_transaction_shows_the_last_write_of_each_key(db, key):
    start = db("NOW")
    db.pipeline(["MULTI"], ["SET", key, 1], ["DEL", key], ["SET", key, 5], ["INCR", key], ["EXEC"])
    assert [change[:2] for change in db("CHANGES", start, "PREFIX", key)[1]] == [[key, b"6"]]


def test_bad_arguments_change_nothing(db):
    for word, *command in [
        ("ERR", "CHANGES", "soon"),
        ("ERR", "CHANGES", "LATEST", "REV"),
        ("ERR", "CHANGES", "LATEST", "LIMIT", 0),
        ("ERR", "CHANGES", "LATEST", "BLOCK", -1),
        ("ERR", "CHANGES", "LATEST", "BLOCK"),
        ("TOOOLD", "CHANGES", 0),
        ("TOOOLD", "CHANGES", "-1d"),
        ("FUTURE", "CHANGES", 2**62),
        ("ERR", "CURSOR", "MOVE", "bad"),
        ("ERR", "CURSOR", "SET", "bad"),
        ("ERR", "CURSOR", "SET", "bad name", "LATEST"),
        ("ERR", "CURSOR", "SET", "b" * 129, "LATEST"),
        ("ERR", "CURSOR", "GET", ""),
        ("TOOOLD", "CURSOR", "SET", "bad", 0),
        ("FUTURE", "CURSOR", "SET", "bad", 2**62),
        ("LATE", "CURSOR", "SET", "bad", "LATEST", "MAXTS", 1),
    ]:
        reply = db(*command)
        assert isinstance(reply, Failure), command
        assert reply.word == word, command
    assert db("CURSOR", "GET", "bad") is None


def test_block_ends_at_a_change_at_a_close_and_at_a_stop(start_cluster, connect):
    node = start_cluster(nodes=1, threads=1).nodes[0]
    start = node.call("NOW")
    woken, gone, stopped = (connect(node) for _ in range(3))
    for wire, prefix in [(woken, "k"), (gone, "never"), (stopped, "never")]:
        wire.send(frame("CHANGES", start, "PREFIX", prefix, "BLOCK", 0))
    await_block(node, 3)
    ts = node.call("PUT", "k", "v")
    assert woken.read()[1] == [[b"k", b"v", ts]]
    gone.close()
    await_block(node, 1)
    assert not [entry for entry in node.call("SLOWLOG", "GET") if b"CHANGES" in entry["command"]]
    node.stop()
    until, changes = stopped.read()
    assert (until >= ts, changes) == (True, [])


def test_cursors_and_their_lag(lone, connect):
    db = connect(lone)
    ts = db("PUT", "k", "v")
    assert db("CURSOR", "SET", 'a"b', ts) == db("CURSOR", "SET", "A", ts - 5_000_000) == "OK"
    assert db("CURSOR", "LIST") == [[b"A", ts - 5_000_000], [b'a"b', ts]]
    assert lone.info()["varve_oldest_cursor_lag_ms"] >= 5000
    metrics = fetch(f"{lone.url}/metrics")[1]
    assert 'varve_cursor_lag_ms{cursor="a\\"b"} ' in metrics
    assert metrics.count("# TYPE varve_cursor_lag_ms ") == 1
    assert db("CURSOR", "DEL", "A") == db("CURSOR", "DEL", "A") == "OK"
    assert (db("CURSOR", "GET", "A"), db("CURSOR", "GET", 'a"b')) == (None, ts)
    assert db("CONFIG", "SET", "cursor-retention", "1d12h") == "OK"
    assert db("CONFIG", "GET", "cursor-*") == [b"cursor-retention", b"36h"]


def test_the_python_client_follows_through_a_failover_and_resumes_at_its_cursor(cluster):
    leader = cluster.leader()
    with client.connect(leader.address, patience=PATIENCE) as db:
        pages = db.follow(keys=client.KeyRange("k"), cursor="mirror", with_old=True)
        first = db.put("k", "1")
        assert next(pages).changes == [(b"k", b"1", first, None)]
        cluster.checkpoint()
        second = db.delete("k")
        leader.kill()
        assert next(pages).changes == [(b"k", None, second, b"1")]
        assert first <= db.cursors()["mirror"] < second
        assert next(db.follow(cursor="mirror")).changes == [client.KeyChange(b"k", None, second)]
        assert db.changes(second, block=0.01).changes == []
        db.cursor_delete("mirror")
        assert db.cursor_get("mirror") is None


def printed(node, *arguments):
    lines = varve("changes", "--node", node.address, *arguments).stdout.splitlines()
    return [json.loads(line) for line in lines]


def test_the_subcommand(lone):
    assert printed(lone, "--cursor", "tool") == []
    first = lone.call("COMMIT", "PUT", "a", "text", "PUT", "b", b"\xff")
    second = lone.call("DELETE", "a")
    assert printed(lone, "--cursor", "tool") == [
        {"key": "a", "value": "text", "version": first},
        {"key": "b", "value_base64": base64.b64encode(b"\xff").decode(), "version": first},
        {"key": "a", "value": None, "version": second},
    ]
    assert printed(lone, "--cursor", "tool") == []
    assert printed(lone, "--since", first, "--prefix", "a", "--with-old") == [
        {"key": "a", "value": None, "version": second, "old": "text"}
    ]
    assert varve("changes", "--node", lone.address, check=False).returncode == 2
    assert "TOOOLD" in varve("changes", "--node", lone.address, "--since", 1, check=False).stderr

    command = [BINARY, "changes", "--node", lone.address, "--cursor", "tool", "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as tool:
        try:
            third = lone.call("PUT", "c", "later")
            assert json.loads(tool.stdout.readline())["version"] == third
            wait_until(lambda: lone.call("CURSOR", "GET", "tool") >= third, "the cursor to move")
        finally:
            tool.terminate()


def test_after_a_restore_a_consumer_goes_on_exactly_or_is_told_that_it_cannot(
    lone, start_cluster, new_store
):
    backups, store = new_store(), new_store()
    places = {name: lone.call("PUT", "k", name) for name in ("behind", "level", "ahead")}
    for name, ts in places.items():
        lone.call("CURSOR", "SET", name, ts)
    lone.call("CONFIG", "SET", "cursor-retention", "2d")
    varve("backup", "--node", lone.address, "--to", backups, "--at", places["level"])
    varve("restore", "--from", backups, "--store", store)

    node = start_cluster(nodes=1, store=store).nodes[0]
    ts = node.call("PUT", "k", "restored")
    assert {name.decode(): place for name, place in node.call("CURSOR", "LIST")} == places
    assert node.call("CHANGES", places["level"], "WITHOLD")[1] == [
        [b"k", b"restored", ts, b"level"]
    ]
    for name in ("behind", "ahead"):
        with pytest.raises(redis.ResponseError, match="TOOOLD"):
            node.call("CHANGES", places[name])
    assert node.client().config_get("cursor-retention") == {"cursor-retention": "48h"}


@pytest.mark.parametrize(
    ("earlier", "by"),
    [
        ("no backup", "scan"),
        *itertools.product(["a backup without it", "a backup with it"], ["feed", "scan"]),
    ],
)
def test_a_restored_feed_deletes_a_key_that_expired_just_before_the_backup(
    lone, start_cluster, new_store, earlier, by
):
    backups, store, value = new_store(), new_store(), b"v" * 9000
    before = lone.call("PUT", "a", "stays")
    # The leader could delete a key at the very timestamp of its end.
    while True:
        written = lone.call("COMMIT", "PUT", "k", value, "PX", 1, "PUT", "z", "stays")
        [delete] = wait_until(lambda since=written: lone.call("CHANGES", since)[1], "the delete")
        if delete[2] > (end := written + 1000):
            break
    if earlier != "no backup":
        at = written if earlier == "a backup with it" else before
        varve("backup", "--node", lone.address, "--to", backups, "--at", at)
        if by == "scan":
            lone.call("PIN", end, 600)
            forget_history(lone, end)
    done = varve("backup", "--node", lone.address, "--to", backups, "--at", end)
    assert ("Backed up 2 rows" if by == "scan" else "Backed up the rows") in done.stdout
    assert "Restored 2 rows" in varve("restore", "--from", backups, "--store", store).stdout

    node = start_cluster(nodes=1, store=store).nodes[0]
    assert node.call("DIGEST", end) == lone.call("DIGEST", end)
    [change] = wait_until(lambda: node.call("CHANGES", end, "WITHOLD")[1], "the delete")
    assert (change[0], change[1], change[3]) == (b"k", None, value)


def test_changes_give_expiries(lone):
    since, far = lone.call("NOW"), lone.call("NOW") + 10**10
    versions = [
        lone.call("PUT", "k", "v", "EXPIRES", far),
        lone.call("COMMIT", "PERSIST", "k"),
        lone.call("PUT", "k", bytes(9000), "EXPIRES", far + 1),
        lone.call("DELETE", "k"),
    ]
    expiries = [far, 0, far + 1, 0]
    for options in ([], ["KEYSONLY"]):
        changes = lone.call("CHANGES", since, "WITHEXPIRES", *options)[1]
        assert [tuple(change[2:]) for change in changes] == list(
            zip(versions, expiries, strict=True)
        )
        changes = lone.call("CHANGES", since, "WITHEXPIRES", "WITHOLD", *options)[1]
        assert [change[4:] for change in changes] == [
            [far, 0],
            [0, far],
            [far + 1, 0],
            [0, far + 1],
        ]


@needs_previous
def test_changes_work_beside_the_previous_release_and_cursors_wait_for_format_4(
    start_cluster, new_store
):
    cluster = start_previous(start_cluster, new_store(), nodes=2)
    old, new = cluster.leader(), cluster.follower()
    ts = old.call("PUT", "k", "v")
    cluster.checkpoint()
    for node in (new, old):
        restart(node, BINARY)
        assert wait_until(lambda: new.call("CHANGES", ts - 1))[1] == [[b"k", b"v", ts]]
        for command in (
            ["CURSOR", "SET", "c", ts],
            ["CURSOR", "DEL", "c"],
            ["CONFIG", "SET", "cursor-retention", "1h"],
            ["CONFIG", "SET", "durability", "deputies"],
        ):
            with pytest.raises(redis.ResponseError, match="needs format 4"):
                new.call(*command)
    wait_until(lambda: new.call("UPGRADE", 4))
    wait_until(lambda: old.call("CURSOR", "SET", "c", ts))
