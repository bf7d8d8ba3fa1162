"""A recorded connection. It sends each request once, and never reconnects."""

import contextlib
import socket
import time
from collections import deque
from collections.abc import Sequence
from typing import Any

from rig.ports import PORT
from rig.resp import Failure, frames, read_reply

from audit.record import CLOSED, SILENCE, Journal, Request, abridge

PASSWORD = "audit"
# Keys are text in the record, with a character for each byte.
_ENCODING = "latin-1"

Argument = str | bytes | int
Command = Sequence[Argument]


def as_bytes(argument: Argument) -> bytes:
    return argument if isinstance(argument, bytes) else str(argument).encode(_ENCODING)


class Connection:
    """Raises OSError if it cannot connect. Later failures come back as error replies.

    One thread may send while another collects.
    """

    def __init__(
        self, journal: Journal, name: str, node: str, host: str, patience: float, protocol: int
    ) -> None:
        self.node = node
        self.broken = False
        self._journal = journal
        self._name = f"{journal.process}.{name}"
        self._socket = socket.create_connection((host, PORT), timeout=patience)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = self._socket.makefile("rb")
        self._waiting: deque[Request] = deque()
        self._failure = CLOSED
        self.send([["HELLO", protocol, "AUTH", "default", PASSWORD]])

    def pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.send(commands)
        return self.collect()[-len(commands) :]

    def ask(self, *command: Argument) -> Any:
        return self.pipeline([command])[0]

    def send(self, commands: Sequence[Command]) -> None:
        encoded = [[as_bytes(argument) for argument in command] for command in commands]
        data = frames(encoded)
        sent = time.monotonic()
        try:
            self._socket.sendall(data)
        except OSError as error:
            self._fail(error)
        written = time.monotonic()
        for command in encoded:
            args = [abridge(argument) for argument in command]
            self._waiting.append(Request(self._name, self.node, sent, written, 0, args, None))

    def collect(self) -> list[Any]:
        """The replies to all that was sent, with long strings abridged."""
        requests = [self._waiting.popleft() for _ in range(len(self._waiting))]
        for request in requests:
            request.reply = self._next_reply()
            request.received = time.monotonic()
        for request in requests:
            self._journal.request(request)
        return [request.reply for request in requests]

    def close(self) -> None:
        self.broken = True
        with contextlib.suppress(OSError):
            self._reader.close()
        self._socket.close()

    def _fail(self, error: OSError) -> None:
        if not self.broken:
            self._failure = SILENCE if isinstance(error, TimeoutError) else CLOSED
        self.close()

    def _next_reply(self) -> Any:
        try:
            if not self.broken:
                return _as_recorded(read_reply(self._reader, _ENCODING))
        except OSError as error:
            self._fail(error)
        return {"error": self._failure}


def _as_recorded(reply: Any) -> Any:
    """A map becomes a flat list, so that RESP2 and RESP3 leave the same record."""
    if isinstance(reply, bytes):
        return parse_info(reply) if b"\r\nvarve_role:" in reply[:999] else abridge(reply)
    if isinstance(reply, list):
        return [_as_recorded(item) for item in reply]
    if isinstance(reply, dict):
        return [_as_recorded(item) for pair in reply.items() for item in pair]
    return {"error": reply.text} if isinstance(reply, Failure) else reply


def parse_info(text: bytes) -> list[tuple[str, str | int]]:
    """INFO's varve_ fields, without that prefix. A hash of its text would be of no use."""
    lines = [line for line in text.decode().splitlines() if line.startswith("varve_")]
    pairs = [line.removeprefix("varve_").split(":", 1) for line in lines]
    return [(name, int(value) if value.isdigit() else value) for name, value in pairs]
