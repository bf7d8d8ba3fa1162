"""The Python client behind one address, which leads to another node for each new connection."""

import contextlib
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import varve
from harness import PATIENCE, wait_until
from harness import varve as run
from stand_in import serving, stand_in


class Passage(socketserver.BaseRequestHandler):
    """Joins its client to whichever node `server.target` names at the time."""

    def handle(self):
        self.target = self.server.target
        host, port = self.target.split(":")
        with socket.create_connection((host, int(port))) as node:
            threading.Thread(target=self.carry, args=(node, self.request), daemon=True).start()
            self.carry(self.request, node)

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if self.target == self.server.cut_off:
                    self.server.healed.wait()
                sink.sendall(data)


@contextlib.contextmanager
def balancer(target):
    with serving(Passage) as server:
        server.target, server.cut_off, server.healed = target, None, threading.Event()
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
        other.script = lambda _: b"-OVERLOADED later"
        busy.script = lambda _: time.sleep(7) or b"*2\r\n:1\r\n*1\r\n*2\r\n$1\r\nv\r\n:1"
        with varve.connect(front.address, patience=0) as db:
            front.target = other.address
            assert db.get("k").value == b"v"


def ends_though_only_the_balancer_loses_the_node(cluster, request, seconds=20):
    leader, follower = cluster.leader(), cluster.follower()
    pin, _ = leader.call("PIN", "LATEST", 600)
    with (
        balancer(follower.address) as front,
        ThreadPoolExecutor(1) as thread,
        varve.connect(front.address, patience=PATIENCE) as db,
    ):
        db.get("k")
        front.cut_off, front.target = follower.address, leader.address
        sent = thread.submit(request, db, pin)
        ended = bool(wait([sent], seconds).done)
        front.healed.set()
        sent.result()
    return ended


def test_a_pin_is_renewed_though_the_balancer_loses_a_live_node(start_cluster):
    assert ends_though_only_the_balancer_loses_the_node(
        start_cluster(2), lambda db, pin: db.repin(pin, 600)
    )


def test_a_read_moves_on_though_the_balancer_loses_a_live_node(start_cluster):
    assert ends_though_only_the_balancer_loses_the_node(start_cluster(2), lambda db, _: db.get("k"))


def test_a_checkpoint_moves_on_though_the_balancer_loses_a_live_node(start_cluster):
    assert ends_though_only_the_balancer_loses_the_node(
        start_cluster(2), lambda db, _: db.checkpoint(), PATIENCE
    )


def test_a_client_returns_to_the_balancer_if_it_cannot_reach_the_nodes():
    with stand_in() as front, socket.socket() as closed, pytest.MonkeyPatch.context() as patch:
        closed.bind(("", 0))
        port = closed.getsockname()[1]
        front.nodes = [(f"n{i}", f"127.0.0.{i}:{port}", "leader") for i in range(2, 22)]
        replies = [b"-LAGGING now", b"*2\r\n:1\r\n*1\r\n*2\r\n$1\r\nv\r\n:1"]
        front.script = lambda _: replies.pop(0)
        dial, dialled = socket.create_connection, []
        patch.setattr(
            socket, "create_connection", lambda to, *how: dialled.append(to[1]) or dial(to, *how)
        )
        with varve.connect(front.address) as db:
            assert db.get("k").value == b"v"
    assert dialled.count(port) == 1


def test_a_tool_tries_a_balancer_again_if_its_first_node_fails(start_cluster):
    node, closed = start_cluster(1).leader(), []

    class FailFirst(Passage):
        def handle(self):
            super().handle() if closed else closed.append(True)

    with serving(FailFirst) as front:
        front.target, front.cut_off = node.address, None
        run("scan", "--node", front.address)
