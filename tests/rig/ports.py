"""A node's ports, and free ones on loopback."""

import contextlib
import fcntl
import os
import random
import socket
from pathlib import Path

LOOPBACK = "127.0.0.1"
# A node that has a network namespace to itself serves clients on the default port.
PORT = 7400
# Its other ports lie this far above its port for clients.
PEER_OFFSET = 1000
HTTP_OFFSET = 2000


def _is_free(port: int) -> bool:
    with socket.socket() as listener, contextlib.suppress(OSError):
        listener.bind((LOOPBACK, port))
        return True
    return False


class Ports:
    """Ports that no other test or benchmark takes until close(), even while nothing listens.

    They lie below those that the kernel gives to outgoing connections, and above those that
    `varve bench` picks. The first is no multiple of four, as are the leaders' ports in tests/data,
    which a node on such a store dials.
    """

    def __init__(self) -> None:
        self._locks = contextlib.ExitStack()
        # The ports are the whole machine's, so every run must look here, whatever its TMPDIR.
        self._directory = Path("/tmp") / f"varve-test-ports-{os.getuid()}"
        self._directory.mkdir(exist_ok=True)

    def take(self) -> int:
        """The first of four ports in a row, each free along with its peer and HTTP ports."""
        while True:
            first = random.choice([21_002, 24_002, 27_002]) + 4 * random.randrange(250)
            lock = self._locks.enter_context((self._directory / str(first)).open("w"))
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                offsets = (0, PEER_OFFSET, HTTP_OFFSET)
                if all(_is_free(first + i + offset) for i in range(4) for offset in offsets):
                    return first

    def close(self) -> None:
        self._locks.close()
