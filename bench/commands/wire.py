"""A connection for timing. Requests are framed before the clock runs, and replies parsed after."""

import select
import socket
from collections.abc import Iterable, Sequence
from typing import Any

import hiredis
from rig import resp

Command = Sequence[object]

_MARK = b"$16\r\nend of a request\r\n"
_PATIENCE_S = 120


def frames(commands: Iterable[Command]) -> bytes:
    """A pipeline. It ends with an ECHO, so that the end of the replies shows without parsing."""
    return resp.frames(commands) + b"*2\r\n$4\r\nECHO\r\n" + _MARK


def parse(received: list[bytes]) -> list[Any]:
    """The replies to a pipeline. An error is a string: its first word."""
    reader = hiredis.Reader(replyError=lambda text: text.split()[0])
    reader.feed(b"".join(received))
    replies = []
    while (reply := reader.gets()) is not False:
        replies.append(reply)
    return replies[:-1]


class Wire:
    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self._socket = socket.create_connection((host, int(port)))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setblocking(False)

    def __call__(self, *command: object) -> Any:
        return self.pipeline([command])[0]

    def pipeline(self, commands: Iterable[Command]) -> list[Any]:
        return parse(self.exchange(frames(commands)))

    def exchange(self, request: bytes) -> list[bytes]:
        """Sends what `frames` gave, and gives what `parse` takes."""
        unsent = memoryview(request)[self._socket.send(request) :]
        received, end = [], b""
        while end != _MARK:
            writers = [self._socket] if unsent else []
            readable, writable, _ = select.select([self._socket], writers, [], _PATIENCE_S)
            if writable:
                unsent = unsent[self._socket.send(unsent) :]
            elif readable and (piece := self._socket.recv(120_000)):
                received.append(piece)
                end = (end + piece[-len(_MARK) :])[-len(_MARK) :]
            else:
                raise ConnectionError("the server closed the connection, or fell silent")
        return received
