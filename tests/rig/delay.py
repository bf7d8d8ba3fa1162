"""A slow link on loopback."""

import contextlib
import queue
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator

Address = tuple[str, int]


def _carry(
    source: socket.socket,
    target: socket.socket,
    delay: Callable[[], float],
    pace: float | None,
    edit: Callable[[bytes], bytes] = bytes,
) -> None:
    """Passes bytes on until either end closes, each `delay()` seconds after it came."""
    chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

    def deliver() -> None:
        with contextlib.suppress(OSError):
            while chunk := chunks.get():
                time.sleep(max(0, chunk[0] - time.monotonic()))
                time.sleep(len(chunk[1]) / pace if pace else 0)
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=deliver, daemon=True).start()
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 18):
            chunks.put((time.monotonic() + delay(), edit(data)))
    chunks.put(None)


@contextlib.contextmanager
def delayed(
    near: Address,
    far: Address,
    delay: Callable[[], float],
    pace: float | None = None,
    edit: Callable[[bytes], bytes] = bytes,
) -> Iterator[str]:
    """Listens at `near`, and gives that address. What is sent to `far` takes `delay()` seconds.

    Each connection carries at most `pace` bytes a second each way. `edit` may change each
    piece on its way to `far`.
    """

    class Forward(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(far) as onward:
                back = (onward, self.request, lambda: 0, pace)
                threading.Thread(target=_carry, args=back, daemon=True).start()
                _carry(self.request, onward, delay, pace, edit)

    class Proxy(socketserver.ThreadingTCPServer):
        daemon_threads = allow_reuse_address = True
        request_queue_size = socket.SOMAXCONN

    with Proxy(near, Forward) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield f"{near[0]}:{proxy.socket.getsockname()[1]}"
        finally:
            proxy.shutdown()
