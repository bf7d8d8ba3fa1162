"""Clients that take large replies slowly."""

import os

import pytest
from harness import wait_until
from wire import frame

MIB = 1 << 20


def test_they_hold_up_no_read_that_there_is_room_for(start_cluster, connect):
    node = start_cluster(nodes=1, client_buffers="256MiB").nodes[0]
    db = connect(node)
    document = os.urandom(MIB)
    db("SET", "document", document)
    db("SET", "large", os.urandom(20 * MIB))
    for _ in range(9):
        connect(node).send(frame("GET", "large"))
    wait_until(lambda: node.info()["varve_buffer_bytes"] > 128 * MIB)

    db.socket.settimeout(4)
    assert db("GET", "document") == document


def test_a_later_write_does_not_cost_them_their_reads(start_cluster, connect):
    node = start_cluster(nodes=1, retention="1s", checkpoint_interval="1s").nodes[0]
    db = connect(node)
    written = db("PUT", "large", bytes(4 * MIB))
    db.send(frame("GET", "large") * 16 + frame("SET", "large", "later"))
    wait_until(lambda: node.info()["varve_horizon_ts"] > written + 1_000_000)
    assert [db.read() == bytes(4 * MIB) for _ in range(16)] == [True] * 16
    assert db.read() == "OK"


@pytest.mark.parametrize("when", ["LATEST", "RECENT"])
def test_nor_does_it_cost_them_reads_that_must_be_fetched(start_cluster, connect, when):
    cluster = start_cluster(nodes=1, retention="1s", checkpoint_interval="500ms")
    values = {b"large/%d" % number: os.urandom(4 * MIB) for number in range(12)}
    for key, value in values.items():
        cluster.leader().call("SET", key, value)
    cold = cluster.add_node(store_delay="10ms", cache_disk=0, never_lead=True)
    sent = cold.call("NOW")
    db = connect(cold)
    db.send(b"".join(frame("GETAT", when, key) for key in values) + frame("SET", "later", "v"))
    wait_until(lambda: cold.info()["varve_horizon_ts"] > sent + 1_000_000)
    for value in values.values():
        reply = db.read()
        assert isinstance(reply, list), reply
        assert (reply[1][0][0] == value) is True
    assert db.read() == "OK"
