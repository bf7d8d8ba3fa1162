"""Connections must leave the store its descriptors."""

import contextlib
import select
import socket
from pathlib import Path

from harness import wait_until
from rig.ports import HTTP_OFFSET, LOOPBACK

LIMIT = 512


def test_idle_connections_on_every_port_leave_room_for_the_store(start_cluster):
    node = start_cluster(0).add_node(prefix=["prlimit", f"--nofile={LIMIT}"], threads=16)
    with contextlib.ExitStack() as stack:
        for port in (node.port, node.port + HTTP_OFFSET, node.peer_port):
            crowd = [
                stack.enter_context(socket.create_connection((LOOPBACK, port))) for _ in range(280)
            ]
        # A peer is greeted when it is accepted.
        wait_until(lambda: select.select(crowd[-1:], [], [], 0)[0], "the last to be accepted")
        # The store and the disk cache may each keep an eighth open, and links take some.
        assert len(list(Path(f"/proc/{node.process.pid}/fd").iterdir())) <= LIMIT * 3 / 4 - 64
        assert node.call("SET", "k", bytes(20_000))
    assert "Too many open files" not in node.log()


def test_the_table_of_descriptors_need_not_grow_under_load(start_cluster):
    node = start_cluster(0).add_node(prefix=["prlimit", "--nofile=8192"])
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    assert "FDSize:\t8192\n" in status
