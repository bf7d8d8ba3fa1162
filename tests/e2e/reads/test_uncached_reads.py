"""Pipelines and transactions whose rows have to come from the store."""

import random
import time
from datetime import UTC, datetime, timedelta

from harness import varve
from rig.resp import Failure, frames


def stored(cluster, rows):
    for key, value in rows.items():
        cluster.nodes[0].call("PUT", key, value)
    cluster.checkpoint()


def test_a_transaction_reads_more_rows_than_it_has_time_for_one_by_one(start_cluster, connect):
    cluster, draw = start_cluster(nodes=1), random.Random(1)
    rows = {f"row/{number:03}": draw.randbytes(3000) for number in range(120)}
    stored(cluster, rows)
    distant = connect(cluster.add_node(store_delay="50ms", cache_disk=0))
    replies = distant.pipeline(["MULTI"], *(["GET", key] for key in rows), ["EXEC"])
    assert replies[-1] == list(rows.values())


def test_pipelined_reads_of_all_sizes_are_answered_in_order(start_cluster, connect):
    cluster, draw = start_cluster(nodes=1), random.Random(1)
    sizes = [0, 100, 100, 3000, 3000, 75_000, 600_000, 2_000_000]
    rows = {f"row/{number:03}": draw.randbytes(draw.choice(sizes)) for number in range(100)}
    stored(cluster, rows)
    keys = draw.choices([*rows, "absent"], k=300)
    replies = connect(cluster.add_node()).pipeline(*(["GET", key] for key in keys))
    assert replies == [rows.get(key) for key in keys]


def test_a_lost_value_fails_only_its_own_read(start_cluster, connect, tmp_path):
    varve("init", "--store", tmp_path)
    cluster = start_cluster(nodes=1, store=tmp_path, cache_disk=0)
    stored(cluster, {"lost": bytes(75_000)})
    for blob in (tmp_path / "blobs").rglob("*"):
        if blob.is_file():
            blob.unlink()
    stored(cluster, {"small": "value", "large": b"x" * 75_000})
    keys = ["large", "small", "lost", "large", "small"]
    replies = connect(cluster.add_node()).pipeline(*(["GET", key] for key in keys))
    words = [reply.word if isinstance(reply, Failure) else reply for reply in replies]
    assert words == [b"x" * 75_000, b"value", "CORRUPT", b"x" * 75_000, b"value"]


def test_reads_of_every_kind_overlap_and_keep_their_order(start_cluster, connect):
    """One by one, these would wait for the store for over ten minutes."""
    cluster, draw = start_cluster(nodes=1), random.Random(1)
    rows = {b"row/%04d" % number: draw.randbytes(3000) for number in range(3000)}
    near = connect(cluster.nodes[0])
    near.pipeline(*(["PUT", key, value] for key, value in rows.items()))
    cluster.checkpoint()
    now, keys = near("NOW"), list(rows)
    commands = []
    for key in draw.sample(keys, 1500):
        forms = [
            ["GET", key],
            ["MGET", key, draw.choice(keys), "absent"],
            ["GETAT", now - draw.randrange(2), key],
            ["RANGE", now, "FROM", key, "LIMIT", 1],
            ["HISTORY", key],
            ["GETRANGE", key, -9, -3],
            ["GETRANGE", key, "not", "numbers"],
            ["STRLEN", key],
        ]
        commands.append(draw.choice(forms))
    distant = connect(cluster.add_node(store_delay="500ms", cache_disk=0))
    began = time.monotonic()
    replies = distant.pipeline(*commands)
    assert list(map(repr, replies)) == list(map(repr, near.pipeline(*commands)))
    assert time.monotonic() - began < 100


def test_uncached_reads_between_writes_see_just_the_writes_before_them(start_cluster, connect):
    cluster, draw = start_cluster(nodes=1), random.Random(1)
    rows = {b"row/%03d" % number: draw.randbytes(3000) for number in range(100)}
    stored(cluster, rows)
    commands, expected = [], []
    for number in range(2000):
        key, other = draw.sample(sorted(rows), 2)
        if draw.random() < 0.2:
            rows[key] = b"%d" % number * draw.choice([1, 1, 5000])
            commands.append(["SET", key, rows[key]])
            expected.append("OK")
        elif draw.random() < 0.5:
            commands.append(["GET", key])
            expected.append(rows[key])
        else:
            commands.append(["MGET", key, other])
            expected.append([rows[key], rows[other]])
    distant = connect(cluster.add_node(store_delay="10ms", cache_disk=0, cache_memory="64KiB"))
    assert distant.pipeline(*commands) == expected


def test_a_pause_while_a_date_settles_is_not_taken_for_lag(start_cluster, connect):
    cluster, value = start_cluster(nodes=1), random.Random(1).randbytes(75_000)
    stored(cluster, {"k": value})
    node = cluster.add_node(cache_disk=0, never_lead=True)
    db = connect(node)
    date = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(microseconds=db("NOW"))
    db.send(frames([["PING"], ("GETAT", date.isoformat(), "k")]))
    assert db.read() == "PONG"
    time.sleep(0.1)  # The read's turn begins.
    node.pause()
    time.sleep(4.5)  # Longer than a read may take.
    node.resume()
    assert db.read()[1][0][0] == value
