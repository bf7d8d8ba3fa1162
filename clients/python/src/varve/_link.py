"""One node's connections. They are redis-py's lowest layer, which never sends anything twice."""

import contextlib
import os
import socket
import struct
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

import redis

from . import errors
from .values import Word

_NO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)


@dataclass(frozen=True)
class Access:
    """How to reach any node."""

    password: str | None = field(repr=False)
    tls: bool
    tls_ca: str | None
    timeout: float


class NoReplyError(errors.UnreachableError):
    """The request may have reached the node."""


class Link:
    """Any thread may use it. Each request has a connection to itself."""

    def __init__(self, address: str, access: Access) -> None:
        parts = urlsplit(f"//{address}")
        if parts.netloc != address or not parts.hostname or not parts.port:
            raise ValueError(f"a node's address is HOST:PORT, not {address!r}")
        self.address = address
        self._place = parts.hostname, parts.port
        self._access = access
        self._idle: deque[tuple[int, Any]] = deque()  # Each with the process that opened it.
        self._closed = False

    def open(self, extra_seconds: float) -> Any:
        """A connection for one request. If this fails, no request was sent."""
        with contextlib.suppress(IndexError):
            while not extra_seconds:
                process, connection = self._idle.pop()
                if process == os.getpid() and _is_quiet(connection):
                    return connection
                connection.disconnect()
        connection = self._new_connection(self._access.timeout + extra_seconds)
        try:
            connection.connect()
        except redis.RedisError as error:
            connection.disconnect()
            raise self._translate(error, errors.UnreachableError) from None
        _reset_on_close(connection)
        return connection

    def exchange(self, connection: Any, words: Sequence[Word]) -> Any:
        self.send(connection, words)
        return self.receive(connection)

    def send(self, connection: Any, words: Sequence[Word]) -> None:
        """Follow it with `receive`, or else disconnect."""
        sent = False
        try:
            connection.send_command(*words)
            sent = True
        except redis.DataError as error:
            raise TypeError(str(error)) from None
        except redis.RedisError as error:
            raise self._translate(error, NoReplyError) from None
        finally:
            if not sent:
                connection.disconnect()

    def receive(self, connection: Any) -> Any:
        reusable = False
        try:
            reply = connection.read_response()
            reusable = True
        except redis.RedisError as error:
            reusable = isinstance(error, redis.ResponseError)
            raise self._translate(error, NoReplyError) from None
        finally:
            if reusable and not self._closed and connection.socket_timeout == self._access.timeout:
                self._idle.append((os.getpid(), connection))
            else:
                connection.disconnect()
        return reply

    def close(self) -> None:
        self._closed = True
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop()[1].disconnect()

    def _new_connection(self, timeout: float) -> Any:
        access = self._access
        options: dict[str, Any] = {
            "host": self._place[0],
            "port": self._place[1],
            "password": access.password,
            "socket_timeout": timeout,
            "socket_connect_timeout": access.timeout,
        }
        if not access.tls:
            return redis.Connection(**options)
        return redis.SSLConnection(ssl_ca_certs=access.tls_ca, ssl_check_hostname=True, **options)

    def _translate(
        self, error: redis.RedisError, broken: type[errors.UnreachableError]
    ) -> errors.VarveError:
        if isinstance(error, redis.AuthenticationError):
            refused = errors.WrongPasswordError if self._access.password else errors.NoAuthError
            return refused(str(error))
        if isinstance(error, redis.exceptions.ExecAbortError):
            return errors.ExecAbortError(str(error))
        if isinstance(error, redis.ResponseError):
            return errors.from_reply(str(error))
        return broken(f"no answer from {self.address}: {error}")


def _reset_on_close(connection: Any) -> None:
    """Makes closing discard unsent bytes, which the kernel would go on sending for minutes.

    It must be set beforehand: redis-py closes a connection that times out, and a process can die.
    """
    with contextlib.suppress(OSError):  # Some systems refuse once the connection has broken.
        connection._sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)


def _is_quiet(connection: Any) -> bool:
    """False if the node closed it while it was idle. A write sent on it would be in doubt."""
    try:
        return not connection.can_read()
    except redis.RedisError:
        return False
