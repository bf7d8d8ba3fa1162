"""Pipelines and transactions whose rows have to come from the store."""

import random

from harness import varve
from rig.resp import Failure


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
    assert words == [b"x" * 75_000, b"value", "UNAVAILABLE", b"x" * 75_000, b"value"]
