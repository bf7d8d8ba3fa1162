"""A bare RESP client, for tests that care about exact replies and about the socket itself."""

import contextlib
import dataclasses
import socket

from harness import PATIENCE


@dataclasses.dataclass(frozen=True)
class Failure:
    """An error reply."""

    text: str

    @property
    def word(self):
        return self.text.split()[0]


def frame(*words):
    parts = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%b\r\n" % (len(p), p) for p in parts)


class Wire:
    """Simple strings come back as str, bulk strings as bytes, and errors as Failure."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE)
        self._input = self.socket.makefile("rb")
        self.transcript = None  # Make it a bytearray to record what is received.

    def __call__(self, *words):
        self.send(frame(*words))
        return self.read()

    def pipeline(self, *commands):
        """Sends all the commands before it reads any reply."""
        self.send(b"".join(frame(*words) for words in commands))
        return [self.read() for _ in commands]

    def send(self, data):
        self.socket.sendall(data)

    def read(self):
        line = self._record(self._input.readline())
        kind, text = chr(line[0]), line[1:-2].decode()
        if kind in "+-":
            return text if kind == "+" else Failure(text)
        if kind == ":":
            return int(text)
        if kind == "_" or text == "-1":
            return None
        if kind in "$=":
            return self._record(self._input.read(int(text) + 2))[:-2]
        if kind == "%":
            return {self.read(): self.read() for _ in range(int(text))}
        assert kind == "*", line
        return [self.read() for _ in range(int(text))]

    def rest(self):
        """All that arrives until the other end closes."""
        data = b""
        with contextlib.suppress(ConnectionResetError):
            while piece := self._input.read1():
                data += piece
        return data

    def close(self):
        self._input.close()
        self.socket.close()

    def _record(self, data):
        if not data.endswith(b"\r\n"):
            raise ConnectionResetError("the connection closed")
        if self.transcript is not None:
            self.transcript += data
        return data
