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
