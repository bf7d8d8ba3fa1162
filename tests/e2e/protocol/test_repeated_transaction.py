"""redis-py takes a connection that breaks during EXEC for a conflict, and starts again."""

import select
import socket
import socketserver
import sys

import pytest
from protocol.test_redis_clients import E2E, newest_python, run
from stand_in import serving


class AppliedTwiceError(Exception):
    pass


class LosesFirstVerdict(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(("127.0.0.1", self.server.node_port)) as node:
            while True:
                source = select.select([self.request, node], [], [])[0][0]
                data = source.recv(1 << 16)
                if source is node and b"*1\r\n+OK\r\n" in data and not self.server.lost:
                    self.server.lost = True
                    return
                if not data:
                    return
                (self.request if source is node else node).sendall(data)


@pytest.mark.xfail(strict=True, raises=AppliedTwiceError, reason="it looks like a new transaction")
@pytest.mark.parametrize("library", ["debian", "newest"])
def test_a_transaction_whose_reply_is_lost_applies_once(start_cluster, library):
    python = sys.executable if library == "debian" else newest_python()
    [node] = start_cluster(1).nodes
    with serving(LosesFirstVerdict) as relay:
        relay.node_port, relay.lost = node.port, False
        run(python, E2E / "transact_with_redis_py.py", relay.server_address[1])
    assert relay.lost
    if node.call("GET", "count") == b"2":
        raise AppliedTwiceError
    assert node.call("GET", "count") == b"1"
