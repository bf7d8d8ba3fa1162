"""A follower whose messages take long to reach the leader."""

import contextlib
import queue
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

# A read and a commit fit in a request's time, and a second read does not.
DELAY = 1.35
# The leader gives this address to its peers, and does not listen on it.
PROXY_HOST = "127.0.0.2"


def carry(source, target, delay):
    """Passes bytes on until either end closes, each `delay()` seconds after it came."""
    chunks = queue.SimpleQueue()

    def deliver():
        with contextlib.suppress(OSError):
            for due, data in iter(chunks.get, None):
                time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=deliver, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay(), data))
    chunks.put(None)


@pytest.fixture
def slowed(start_cluster):
    """A leader and a follower. The link is slow once the follower is ready."""
    cluster = start_cluster(1, advertise=PROXY_HOST)
    leader, slow = cluster.leader(), threading.Event()

    class Forward(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", leader.peer_port)) as far:
                back = (far, self.request, lambda: 0)
                threading.Thread(target=carry, args=back, daemon=True).start()
                carry(self.request, far, lambda: DELAY * slow.is_set())

    class Proxy(socketserver.ThreadingTCPServer):
        daemon_threads = allow_reuse_address = True

    with Proxy((PROXY_HOST, leader.peer_port), Forward) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        follower = cluster.add_node(advertise="127.0.0.1")
        slow.set()
        yield leader, follower
        proxy.shutdown()


def test_a_retry_that_runs_out_of_time_does_not_blame_the_store(slowed, connect):
    leader, follower = slowed
    with ThreadPoolExecutor(1) as pool:
        swap = pool.submit(connect(follower), "SET", "k", "mine", "GET")
        while not swap.done():
            leader.call("SET", "k", "theirs")
            time.sleep(0.05)
    assert swap.result().word == "OVERLOADED"
