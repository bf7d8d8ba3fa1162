"""The Python client behind one address, which leads to another node for each new connection."""

import contextlib
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import varve
from harness import PATIENCE, wait_until
from stand_in import serving, stand_in


class Passage(socketserver.BaseRequestHandler):
    """Joins its client to whichever node `server.target` names at the time."""

    def handle(self):
        host, port = self.server.target.split(":")
        with socket.create_connection((host, int(port))) as node:
            threading.Thread(target=carry, args=(node, self.request), daemon=True).start()
            carry(self.request, node)


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)


@contextlib.contextmanager
def balancer(target):
    with serving(Passage) as server:
        server.target = target
        yield server


def test_a_hung_node_is_left_though_another_answers_at_its_address(start_cluster):
    cluster = start_cluster(2)
    leader, hung = cluster.leader(), cluster.follower()
    leader.call("PUT", "k", "v")
    with (
        balancer(hung.address) as front,
        ThreadPoolExecutor(1) as thread,
        varve.connect(front.address, patience=PATIENCE) as db,
    ):
        wait_until(lambda: db.get("k"))
        hung.pause()
        front.target = leader.address
        try:
            assert thread.submit(db.get, "k").result(PATIENCE).value == b"v"
        finally:
            hung.kill()


def test_a_busy_node_is_waited_for_while_the_others_list_it():
    with stand_in("busy") as busy, stand_in("other") as other, balancer(busy.address) as front:
        other.nodes = [("busy", busy.address, "follower"), ("other", other.address, "leader")]
        busy.script = lambda _: time.sleep(7) or b"*2\r\n:1\r\n*1\r\n*2\r\n$1\r\nv\r\n:1"
        with varve.connect(front.address, patience=0) as db:
            front.target = other.address
            assert db.get("k").value == b"v"
