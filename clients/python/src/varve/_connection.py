"""A connection whose unsent bytes die with it, on redis-py's lowest layer, which never resends."""

import math
import os
import selectors
import socket
import struct
import sys
from dataclasses import dataclass, field
from typing import Any

import redis

from ._forks import in_child
from ._login import log_in
from ._signals import raise_interrupt_behind
from ._sockets import dial, is_ready, secure

_NO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)
# Whatever the timeout, the kernel gives up bytes that go unacknowledged for this long, plus a large
# write's extra time.
_DELIVERY_SECONDS = 10
# A request is handed to the kernel in slices of this size, and it keeps about one of them unsent.
SLICE_BYTES = 16 << 10
# Linux's numbers.
_TCP_USER_TIMEOUT = 18
_TCP_NOTSENT_LOWAT = 25
# Without it redis-py looks up its version at each connection, and drops a signal handler's error.
_DRIVER = {"driver_info": redis.DriverInfo()} if hasattr(redis, "DriverInfo") else {}


@dataclass(frozen=True)
class Access:
    """How to reach any node."""

    password: str | None = field(repr=False)
    tls: bool
    tls_ca: str | None
    timeout: float
    strict_deadlines: bool = False
    user: str | None = None


class Connection(redis.Connection):
    """Its timeout is `greeting_seconds` until `limit`, and then `extra_seconds` over the usual."""

    _sock: socket.socket
    node_name: str | None = None
    deadline_word = "NOTAFTER"  # Or MAXTS.
    accepted = False  # By whatever listens at its address.

    def __init__(
        self, host: str, port: int, access: Access, greeting_seconds: float, extra_seconds: float
    ) -> None:
        timeout = access.timeout + extra_seconds
        super().__init__(host=host, port=port, socket_timeout=timeout, **_DRIVER)
        self.extra_seconds = extra_seconds
        self._access = access
        self._greeting_seconds = greeting_seconds

    def open(self, advertised: str) -> None:
        """Connects and logs in, at the node that advertises that address, or at any if empty."""

        def log_in_first(connection: Any) -> None:
            # redis-py's own greeting may include HELLO, which a node refuses before a login.
            connection._parser.on_connect(connection)
            password = connection.encoder.encode(self._access.password)
            log_in(connection, password, advertised, self._access.user)
            connection.on_connect()

        self.redis_connect_func = log_in_first if self._access.password else None
        self.connect()

    def limit(self, seconds: float = math.inf) -> None:
        """Waits no longer than `seconds` from now on, nor than its timeout."""
        if seconds <= 0:
            raise redis.TimeoutError("no time is left to deliver it")
        self._sock.settimeout(min(seconds, self._access.timeout + self.extra_seconds))

    def await_departure(self) -> None:
        """Waits until the kernel has put nearly all that was sent on the network."""
        if not is_ready(self._sock, selectors.EVENT_WRITE, self._sock.gettimeout()):
            raise redis.TimeoutError("the network takes no more of the request")

    def has_input(self, seconds: float = 0) -> bool:
        """Whether bytes or a close come in that time.

        It reads nothing. `can_read` does, and drops that if a signal handler raises TimeoutError.
        """
        return is_ready(self._sock, selectors.EVENT_READ, seconds)

    def disconnect(self, *arguments: Any, **options: Any) -> None:
        """redis-py's drops any OSError, though it may be a signal handler's."""
        opened, self._sock = self._sock, None  # type: ignore[assignment]
        try:
            if opened and self.pid == os.getpid():
                opened.shutdown(socket.SHUT_RDWR)
        except OSError as error:
            raise_interrupt_behind(error)
        finally:
            if opened:
                opened.close()
        super().disconnect(*arguments, **options)

    def _connect(self) -> socket.socket:
        opened = dial(self.host, self.port, self._greeting_seconds)
        self.accepted = True
        opened.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # After a plain close, the kernel would go on sending an abandoned write for minutes.
        opened.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        if sys.platform == "linux":
            milliseconds = int(1000 * (_DELIVERY_SECONDS + self.extra_seconds))
            opened.setsockopt(socket.IPPROTO_TCP, _TCP_USER_TIMEOUT, milliseconds)
            opened.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, SLICE_BYTES)
        if self._access.tls:
            opened = secure(opened, self.host, self._access.tls_ca, self._greeting_seconds)
        # Only the last close of a socket resets it, so no child may keep one.
        in_child(opened, lambda inherited: inherited.close())
        return opened
