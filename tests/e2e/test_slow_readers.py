"""Clients that take large replies slowly."""

import os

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
