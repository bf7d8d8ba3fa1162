"""Every write of the Python client arrives whole, whatever its size."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import varve
from harness import PATIENCE
from stand_in import Relay, stand_in
from varve import ops

# Where a length gains a digit, redis-py starts a piece, or the client starts a slice.
BOUNDARIES = [100, 1000, 6000, 10_000, 12_000, 16 << 10, 32 << 10, 100_000, 128 << 10]


def sizes_around(boundary):
    """Each of a request's other words meets the boundary too."""
    return range(max(boundary - 200, 0), boundary + 10)


@pytest.mark.parametrize("boundary", BOUNDARIES)
def test_every_size_across_a_boundary_is_sent_whole(boundary):
    with stand_in() as node, varve.connect(node.address, timeout=PATIENCE, patience=0) as db:
        node.script = lambda _: b":1"
        for size in sizes_around(boundary):
            value = b"x" * size
            db.put("k", value)
            db.commit([ops.put("a", value[::2]), ops.put("b", value[1::2])])
            halves = [b"PUT", b"a", value[::2], b"PUT", b"b", value[1::2]]
            for meant in ([b"COMMIT", *halves], [b"PUT", b"k", value]):
                *words, _, option, deadline = node.copies.pop()
                assert (words, option) == ([*meant, b"TOKEN"], b"MAXTS")
                assert deadline.isdigit()


def test_a_node_stores_every_size_near_6000_bytes(start_cluster):
    [node] = start_cluster(1).nodes
    rows = {f"{size}": "é" + "x" * size for size in sizes_around(6000)}
    with varve.connect(node.address, patience=PATIENCE) as db, ThreadPoolExecutor(8) as threads:
        list(threads.map(db.put, rows, rows.values()))
        assert [row.value.decode() for row in db.get_many(rows)] == list(rows.values())


def test_a_deadline_is_chosen_once_the_value_has_crossed_a_narrow_link():
    piece, part_way = 10_000, []

    class Narrow(Relay):
        def read_word(self):
            size = int(self.rfile.readline()[1:])
            for number in range(size // piece):
                time.sleep(0.02)
                if number == 3:
                    part_way.append(time.monotonic())
                self.rfile.read(piece)
            return self.rfile.read(size % piece + 2)[:-2]

    with stand_in() as node:
        node.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        node.RequestHandlerClass = Narrow
        node.script = lambda _: b":1"
        with varve.connect(node.address, timeout=PATIENCE) as db:
            # The deadline then says when it was chosen.
            db._session._router._current.clock.reached_in = lambda _: time.monotonic_ns() // 1000
            db.put("k", bytes(10 * piece))
    assert int(node.copies[0][-1]) / 1e6 > part_way[0]
