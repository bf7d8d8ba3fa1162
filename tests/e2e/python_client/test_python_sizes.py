"""The Python client's large requests, on a narrow link or a node with little room."""

import socket
import time

import varve
from stand_in import Relay, stand_in
from varve import ops

PIECE = 64 << 10


class Narrow(Relay):
    def setup(self):
        self.request.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * PIECE)
        super().setup()

    def read_word(self):
        word = bytearray()
        size = int(self.rfile.readline()[1:])
        while size - len(word) > PIECE and (piece := self.rfile.read(PIECE)):
            word += piece
            time.sleep(0.01)
        return bytes(word + self.rfile.read(size - len(word) + 2)[:-2])


def test_a_write_that_keeps_moving_outlasts_the_timeout(monkeypatch):
    monkeypatch.setattr(varve._writer, "_SECONDS_PER_MIB", 0)
    with stand_in() as node:
        node.RequestHandlerClass = Narrow
        node.script = lambda _: b":7"
        with varve.connect(node.address, timeout=5, patience=1) as db:
            assert db.put("k", bytes(800 * PIECE)) == 7


def test_a_scan_fits_its_pages_to_small_buffers(start_cluster):
    [node] = start_cluster(nodes=1, client_buffers="1MiB").nodes
    keys = [b"%05d" % number for number in range(10_000)]
    with varve.connect(node.address, patience=5) as db:
        for first in range(0, len(keys), 50):
            db.commit(ops.put(key, bytes(600)) for key in keys[first : first + 50])
        with db.snapshot() as snapshot:
            assert [row.key for row in snapshot.scan()] == keys
