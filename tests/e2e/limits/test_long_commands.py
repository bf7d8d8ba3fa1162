"""Commands and pipelines that are too long, or outlast their clients."""

import os
import socket
import time

import pytest
from harness import PATIENCE
from rig.resp import Failure, frame

MIB = 1 << 20


@pytest.fixture
def start_node(start_cluster):
    return lambda **options: start_cluster(nodes=1, **options).nodes[0]


def test_a_history_that_cannot_be_whole_says_so(start_node, connect):
    db = connect(start_node())
    while (missing := 100_000 - int(db("GET", "k") or 0)) > 0:
        db.pipeline(*[("INCR", "k")] * min(missing, 5000))
    assert db("HISTORY", "k")[-1][1] == b"1"
    db("INCR", "k")
    assert "over 100000 versions" in db("HISTORY", "k").text
    assert len(db("HISTORY", "k", "LIMIT", 100_000)) == 100_000


def test_several_settings_change_in_one_commit(start_node, connect):
    node = start_node()
    db, before = connect(node), node.info()["varve_commits"]
    assert db("CONFIG", "SET", "retention", "7m", "checkpoint-interval", "9s") == "OK"
    assert node.info()["varve_commits"] == before + 1
    assert db("CONFIG", "SET", "retention", "8m", "lease", "1000h").word == "ERR"
    assert db("CONFIG", "GET", "retention", "check*")[1::2] == [b"7m", b"9s"]


def test_a_costly_pattern_ends_its_page_early(start_node, connect):
    db = connect(start_node())
    keys = [b"a" * 4000 + b"%03d" % number for number in range(100)]
    db("MSET", *[word for key in keys for word in (key, 1)])
    cursor, pages = 0, []
    while cursor != b"0":
        cursor, page = db("SCAN", cursor, "MATCH", "*" + "?" * 1000, "COUNT", 1000)
        pages.append(page)
    assert [key for page in pages for key in page] == keys
    assert max(map(len, pages)) < 40


def test_a_digest_stops_when_its_client_gives_up(start_cluster, connect):
    cluster = start_cluster(1, cache_disk=0)
    db = connect(cluster.nodes[0])
    for number in range(24):
        db("SET", number, b"%d" % number * (4 * MIB))
    cluster.checkpoint()
    reader = cluster.add_node(store_delay="500ms", cache_memory="16MiB", never_lead=True)
    cluster.nodes[0].kill()  # Or it would serve its cache.
    wire = connect(reader)
    wire.send(frame("DIGEST", reader.info()["varve_applied_ts"]))
    time.sleep(0.5)  # The client's timeout.
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read().word == "LAGGING"


def test_a_pipeline_of_over_64_mib_may_be_sent_before_reading(start_node, connect):
    value = bytes(MIB)
    assert connect(start_node()).pipeline(*[("ECHO", value)] * 120) == [value] * 120


def test_a_pipeline_that_cannot_be_held_is_answered_and_not_cut_off(start_node, connect):
    db, value = connect(start_node(client_buffers="16MiB")), bytes(10_000)
    steps = [["MULTI"], ("INCR", "n"), ("ECHO", value), ("INCR", "n"), ["EXEC"]]
    if os.environ.get("VARVE_TEST_STORE") == "s3":  # One send lasts for hundreds of its commits.
        db.socket.settimeout(5 * PATIENCE)
    replies = db.pipeline(*steps * 5000)
    applied = [reply for reply in replies[4::5] if not isinstance(reply, Failure)]
    assert replies[4] == [1, value, 2]
    assert any(isinstance(reply, Failure) and reply.word == "OVERLOADED" for reply in replies)
    assert int(db("GET", "n")) == 2 * len(applied)
