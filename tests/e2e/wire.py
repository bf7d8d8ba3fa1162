"""A bare RESP client, for tests that care about exact replies and about the socket itself."""

import contextlib
import fcntl
import socket
import struct
import termios

from harness import PATIENCE
from rig.resp import frame, frames, read_reply


class Wire:
    """Simple strings come back as str, bulk strings as bytes, and errors as Failure."""

    def __init__(self, port, tls=None):
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE)
        if tls:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket = tls.wrap_socket(
                self.socket, server_hostname="127.0.0.1", suppress_ragged_eofs=False
            )
        self._input = self.socket.makefile("rb")
        self.transcript = None  # Make it a bytearray to record what is received.

    def __call__(self, *words):
        self.send(frame(*words))
        return self.read()

    def pipeline(self, *commands):
        """Sends all the commands before it reads any reply."""
        self.send(frames(commands))
        return [self.read() for _ in commands]

    def send(self, data):
        self.socket.sendall(data)

    def read(self):
        return read_reply(self._input, "utf-8", self.transcript)

    def rest(self):
        """All that arrives until the other end closes."""
        data = b""
        with contextlib.suppress(ConnectionResetError):
            while piece := self._input.read1():
                data += piece
        return data

    def unacknowledged_bytes(self):
        return struct.unpack("i", fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4)))[0]

    def close(self):
        self._input.close()
        self.socket.close()
