"""Keys that expire, through real nodes and tools. test_redis_commands.py compares with Redis."""

import json
import os

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until
from previous_release import PREVIOUS, needs_previous, restart, start_previous
from rig.nodes import BINARY

HOUR = 3600 * 10**6


def rows_of(node, when="LATEST"):
    """Each is [key, value, version, expiry]."""
    _, rest, rows = node.call("RANGE", when, "WITHEXPIRES")
    assert rest is None
    return rows


def test_every_read_at_every_node_ends_a_key_at_one_timestamp(shared_cluster, connect, db, key):
    written = db("COMMIT", "PUT", key, "v", "PX", 5, "PUT", key + b"stays", "w")
    end = written + 5000
    for node in map(connect, shared_cluster.nodes):
        assert node("GETAT", end - 1, key)[1] == [[b"v", written]]
        assert node("GETAT", end, key)[1] == [[None, 0]]
        keys = ("PREFIX", key, "KEYSONLY", "WITHEXPIRES")
        stays = [key + b"stays", None, written, 0]
        assert node("RANGE", end - 1, *keys)[2] == [[key, None, written, end], stays]
        assert node("RANGE", end, *keys)[2] == [stays]
        assert [node("DIGEST", at, "PREFIX", key)[1] for at in (end - 1, end)] == [2, 1]
        assert node("HISTORY", key) == [[end, None], [written, b"v"]]
        assert node.pipeline(("TTL", key), ("TTL", key + b"stays")) == [-2, -1]


def test_a_watched_key_that_expires_breaks_the_transaction(db, key):
    transaction = [["MULTI"], ("SET", key + b"x", 1), ["EXEC"]]
    watch = [("SET", key, 1, "PX", 300), ("WATCH", key), ("EXISTS", key)]
    wait_until(lambda: db.pipeline(["UNWATCH"], *watch)[-1], "a watch that begins in time")
    wait_until(lambda: not db("EXISTS", key), "the key to expire")
    assert db.pipeline(*transaction)[-1] is None
    assert db.pipeline(("WATCH", key), *transaction)[-1] == ["OK"]


def test_a_transaction_counts_lifetimes_from_its_commit(db, key):
    steps = [("SET", key, 1, "EX", 3600), ("INCR", key), ("TTL", key), ("GET", key + b"other")]
    assert db.pipeline(["MULTI"], *steps, ["EXEC"])[-1] == ["OK", 2, 3600, None]
    [[_, value, version, expiry]] = db("RANGE", "LATEST", "PREFIX", key, "WITHEXPIRES")[2]
    assert (value, expiry) == (b"2", version + HOUR)


def test_a_large_value_is_whole_after_each_change_of_its_expiry(db, key):
    value = os.urandom(3_000_000)
    replies = db.pipeline(("SET", key, value), ("EXPIRE", key, 3600), ("PERSIST", key))
    assert replies == ["OK", 1, 1]
    assert db("GETEX", key, "EX", 7200) == value
    assert db.pipeline(("EXPIRE", key, 1, "GT"), ("GET", key)) == [0, value]
    assert 3600 < db("TTL", key) <= 7200


def test_a_value_that_fills_the_room_for_reads_can_be_read_and_renewed(start_cluster):
    node = start_cluster(1, lease=STEADY_LEASE, client_buffers="16MiB").leader()
    value = os.urandom(1_200_000)
    node.call("SET", "k", value)
    assert node.call("GETEX", "k", "EX", 7200) == value
    assert 3600 < node.call("TTL", "k") <= 7200
    with node.client().pipeline() as pipeline:
        pipeline.watch("k")
        pipeline.multi()
        assert pipeline.get("k").persist("k").ttl("k").execute() == [value, True, -1]


def test_backups_and_exports_keep_expiries(start_cluster, new_store, tmp_path):
    node = start_cluster(1, lease=STEADY_LEASE).leader()
    backups, restored, exported = new_store(), new_store(), tmp_path / "rows.jsonl"
    node.call("COMMIT", "PUT", "a", 1, "EX", 3600, "PUT", "b", 2, "PUT", "c", "3" * 9000)
    varve("backup", "--node", node.address, "--to", backups)
    node.call("COMMIT", "PERSIST", "a", "EXPIRE", "c", 3600, "PUT", "d", 4, "EX", 7200)
    at = node.call("PUT", "brief", "5" * 9000, "PX", 1)
    varve("backup", "--node", node.address, "--to", backups, "--at", at)
    varve("export", "--node", node.address, "--at", at, exported)
    lasting = [row for row in rows_of(node, at) if row[0] != b"brief"]
    assert [bool(row[3]) for row in lasting] == [False, False, True, True]
    lines = [json.loads(line) for line in exported.read_text().splitlines()]
    assert lines[2]["expires"] == at + 1000

    varve("restore", "--from", backups, "--store", restored)
    varve("verify", "--store", restored)
    copy = start_cluster(1, store=restored).leader()
    assert rows_of(copy) == lasting
    wait_until(lambda: copy.info()["varve_expired_keys"] == 1, "the expired key to be deleted")

    # The last row of a key counts, with its own expiry.
    earlier = '{"key":"a","value":"","expires":1}\n{"key":"d","value":""}\n'
    varve("import", "--node", copy.address, "--prefix", "x", input=earlier + exported.read_text())
    imported = [(key[1:], value, end) for key, value, _, end in rows_of(copy)[len(lasting) :]]
    assert imported == [(key, value, end) for key, value, _, end in lasting]


@needs_previous
def test_no_backup_builds_on_one_that_lost_an_expiry(start_cluster, new_store):
    node, backups = start_cluster(1, lease=STEADY_LEASE).leader(), new_store()
    node.call("SET", "k", 1, "EX", 3600)
    varve("backup", "--node", node.address, "--to", backups, executable=PREVIOUS)
    node.call("SET", "j", 1)
    refused = varve("backup", "--node", node.address, "--to", backups, check=False)
    assert refused.returncode == 2
    assert "'k' without its expiry" in refused.stderr


@needs_previous
def test_expiry_waits_for_the_upgrade(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), 2, lease=STEADY_LEASE)
    old, new = cluster.leader(), cluster.follower()
    restart(new, BINARY)
    wait_until(lambda: new.call("SET", "k", 1, "KEEPTTL"))
    for refused in (
        lambda: new.call("SET", "k", 2, "EX", 3600),
        lambda: new.call("EXPIRE", "k", 3600),
        lambda: new.client().pipeline().set("j", 1).setex("k", 3600, 2).execute(),
    ):
        with pytest.raises(redis.ResponseError, match="UPGRADE 4"):
            refused()
    assert (new.call("MGET", "j", "k"), new.call("TTL", "k")) == ([None, b"1"], -1)
    assert '"key":"k"' in varve("export", "--node", old.address).stdout
    restart(old, BINARY)
    wait_until(lambda: new.call("UPGRADE", 4), "the upgrade")
    assert new.call("EXPIRE", "k", 3600) == 1
