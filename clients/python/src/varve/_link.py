"""One node's connections."""

import contextlib
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import urlsplit

import redis

from . import errors
from ._clock import ClusterClock
from ._connection import Access, Connection
from ._login import ReferralError
from ._packing import Deadline, pack
from ._signals import own, raise_interrupt_behind
from .values import Word, parse_info, parse_nodes

# How much of the timeout passes before a silent node is asked whether it still runs.
_SHARE_BEFORE_PING = 2 / 3
# A second copy of one of these does no harm, so two nodes may work on it at once.
_COPYABLE = frozenset(
    {"GETAT", "RANGE", "HISTORY", "DIGEST", "NOW", "PINS", "NODES", "INFO", "CHECKPOINT"}
    | {"GET", "MGET", "EXISTS", "STRLEN", "GETRANGE", "TYPE", "PING", "ECHO", "TIME"}
)
_COPY_POLL_SECONDS = 0.05

Limit = Callable[[], float]  # Gives the seconds that are left.


class NoReplyError(errors.UnreachableError):
    """The request may have reached the node."""


# After these, a request may still take effect.
DOUBTFUL = (NoReplyError, errors.UnknownOutcomeError)


class Identity:
    """Whose nodes a client uses: those of the first cluster that it reaches."""

    def __init__(self) -> None:
        self._cluster: str | None = None

    def check(self, address: str, info: dict[str, str]) -> None:
        cluster = info.get("varve_cluster_id")
        if cluster is None:
            raise errors.UnreachableError(f"{address} is not a Varve node")
        self._cluster = self._cluster or cluster
        if cluster != self._cluster:
            raise errors.UnreachableError(
                f"{address} belongs to another cluster, {cluster}, and not to {self._cluster}"
            )


class _Copy:
    """A second copy of a read. One that fails is forgotten, since the first may yet succeed."""

    def __init__(self) -> None:
        self.connection: Any = None
        self.replies: list[Any] = []

    def loses_to(self, first: Any, seconds: float) -> bool:
        """Whether `first` has something to read within `seconds`, and before this has its reply."""
        end = time.monotonic() + seconds
        while self.connection and time.monotonic() < end:
            if first.has_input(_COPY_POLL_SECONDS):
                return True
            try:
                if self.connection.has_input():
                    self.replies.append(self.connection.read_response())
                    return False
            except redis.RedisError as error:
                self.close()
                raise_interrupt_behind(error)
        return bool(first.has_input(max(end - time.monotonic(), 0)))

    def close(self) -> None:
        if self.connection:
            self.connection.disconnect()
        self.connection = None


class Link:
    """Any thread may use it. Each request has a connection to itself."""

    def __init__(self, address: str, access: Access, identity: Identity) -> None:
        parts = urlsplit(f"//{address}")
        if parts.netloc != address or not parts.hostname or not parts.port:
            raise ValueError(f"a node's address is HOST:PORT, not {address!r}")
        self.address = address
        self.advertised = False  # Whether a node has given it as its own, unlike a balancer's.
        self.accepts = False  # Whether anything took its latest connection.
        self.referral = ""  # What the node here has lately said that it advertises instead.
        self.clock = ClusterClock()  # As this node tells it.
        self._place = parts.hostname, parts.port
        self._access = access
        self._identity = identity
        self._idle: deque[Any] = deque()
        self._closed = False

    def open(self, extra_seconds: float, greeting_seconds: float | None = None) -> Any:
        """A connection to the client's own cluster, for one request. If this fails, none was sent.

        A new connection is given up after a silence of `greeting_seconds`, or else of the timeout.
        """
        with contextlib.suppress(IndexError):
            while not extra_seconds:
                connection = self._idle.pop()
                # The node may have closed it. A write that was sent on it would be in doubt.
                if is_own(connection) and not connection.has_input():
                    return connection
                connection.disconnect()
        greeting_seconds = greeting_seconds or self._access.timeout
        connection = Connection(*self._place, self._access, greeting_seconds, extra_seconds)
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(connection.disconnect)
            try:
                connection.open(self.address if self.advertised else "")
                self._greet(connection)
            except redis.RedisError as error:
                if isinstance(error, ReferralError):
                    self.referral = error.address
                raise self._translate(error, errors.UnreachableError) from None
            finally:
                self.accepts = connection.accepted
            connection.limit()
            on_failure.pop_all()
        return connection

    def read_clock(self, connection: Any, limit: Limit | None) -> None:
        """Makes `clock` fresh. If this fails, the connection is closed."""
        if self.clock.is_fresh():
            return
        try:
            if limit:
                connection.limit(limit())
            self._greet(connection)
        except redis.RedisError as error:
            connection.disconnect()
            raise self._translate(error, errors.UnreachableError) from None

    def exchange(
        self,
        connection: Any,
        words: Sequence[Word],
        limit: Limit | None = None,
        deadline: Deadline | None = None,
    ) -> Any:
        """With no reply by the end of `limit`, the connection is reset."""
        self.send(connection, words, limit, deadline)
        return self.receive(connection, limit)

    def send(
        self,
        connection: Any,
        words: Sequence[Word],
        limit: Limit | None = None,
        deadline: Deadline | None = None,
    ) -> None:
        """Follow it with `receive`, or else disconnect."""
        sent = False
        try:
            for piece in pack(connection, words, deadline):
                if limit:
                    connection.limit(limit())
                connection.send_packed_command([piece])
            sent = True
        except redis.DataError as error:
            raise TypeError(str(error)) from None
        except redis.RedisError as error:
            raise self._translate(error, NoReplyError) from None
        finally:
            if not sent:
                connection.disconnect()

    def await_reply(
        self, connection: Any, words: Sequence[Word], seconds: float, on_alive: Callable[[], None]
    ) -> Any:
        """The reply to `words`, which have been sent.

        It waits up to `seconds` past the timeout, for as long as the node shows that it runs. A
        balancer may have lost a node that runs, so any other that answers gets a copy of a read.
        """
        timeout = self._access.timeout
        end = time.monotonic() + timeout + seconds
        greeting_seconds = timeout * (1 - _SHARE_BEFORE_PING)
        may_copy = words[0] in _COPYABLE
        with contextlib.ExitStack() as on_failure, contextlib.closing(_Copy()) as copy:
            on_failure.callback(connection.disconnect)
            try:
                while not copy.loses_to(connection, timeout * _SHARE_BEFORE_PING):
                    if copy.replies:
                        self.drop_idle()  # They may lead the same way.
                        return copy.replies[0]
                    if time.monotonic() >= end:
                        raise redis.TimeoutError("it runs, but has not replied in time")
                    same = self._check_alive(connection.node_name, greeting_seconds)
                    on_alive()
                    if may_copy and not same and not copy.connection:
                        try:
                            other = self.open(0, greeting_seconds)
                            self.send(other, words)
                            copy.connection = other
                        except own(errors.VarveError):
                            pass
            except redis.RedisError as error:
                raise self._translate(error, NoReplyError) from None
            on_failure.pop_all()
        return self.receive(connection)

    def receive(self, connection: Any, limit: Limit | None = None) -> Any:
        reusable = False
        try:
            if limit:
                connection.limit(limit())
            reply = connection.read_response()
            reusable = True
        except redis.RedisError as error:
            refusal = self._translate(error, NoReplyError)
            # A node closes the connection after a request that it cannot parse.
            closing = str(error).startswith("Protocol error")
            reusable = isinstance(error, redis.ResponseError) and not closing
            raise refusal from None
        finally:
            if reusable and not self._closed and connection.socket_timeout == self._access.timeout:
                if limit:
                    connection.limit()
                self._idle.append(connection)
            else:
                connection.disconnect()
        return reply

    def close(self) -> None:
        self._closed = True
        self.drop_idle()

    def drop_idle(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().disconnect()

    def _greet(self, connection: Any) -> None:
        connection.send_command("INFO")
        info = parse_info(connection.read_response())
        self._identity.check(self.address, info)
        connection.node_name = info.get("varve_name")
        # A rolling upgrade may have left a node of the release before MAXTS.
        strict = self._access.strict_deadlines or info.get("varve_version") == "0.4.0"
        connection.deadline_word = "NOTAFTER" if strict else "MAXTS"
        self.clock.read(info)

    def _check_alive(self, name: str | None, seconds: float) -> bool:
        """False if another node answers, as behind a balancer, and says that this one is live."""
        try:
            other = self.open(0, seconds)
            same = other.node_name == name
            reply = self.exchange(other, ["PING" if same else "NODES"], lambda: seconds)
        except own(errors.VarveError) as error:  # The request that is waiting has been sent.
            raise NoReplyError(str(error)) from None
        if not same and all(node.name != name for node in parse_nodes(reply)):
            raise NoReplyError(f"no answer from {self.address}: {name} is no longer live")
        return bool(same)

    def _translate(
        self, error: redis.RedisError, broken: type[errors.UnreachableError]
    ) -> errors.VarveError:
        raise_interrupt_behind(error)
        if isinstance(error, redis.AuthenticationError):
            refused = errors.WrongPasswordError if self._access.password else errors.NoAuthError
            return refused(str(error))
        if isinstance(error, redis.exceptions.NoPermissionError):
            return errors.NoPermissionError(str(error))
        if isinstance(error, redis.exceptions.ExecAbortError):
            return errors.ExecAbortError(str(error))
        if isinstance(error, redis.ResponseError):
            return errors.from_reply(str(error))
        return broken(f"no answer from {self.address}: {error}")


def is_own(connection: Any) -> bool:
    """False for a connection that this process inherited by a fork."""
    return bool(connection.pid == os.getpid())
