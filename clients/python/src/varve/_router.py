"""Chooses the node for each request, and tries others when it fails."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from . import errors
from ._link import Access, Link, NoReplyError
from .values import Node, Word

_DISCOVERY_SECONDS = 30
# A node that NODES has left out for this long is forgotten.
_FORGET_SECONDS = 600
_FIRST_PAUSE_SECONDS = 0.01
_LONGEST_PAUSE_SECONDS = 0.5

_DOUBTFUL = (NoReplyError, errors.UnknownOutcomeError)
_CURABLE = (
    errors.UnreachableError,
    errors.UnknownOutcomeError,
    errors.LaggingError,
    errors.NoLeaderError,
    errors.OverloadedError,
    errors.UnavailableError,
    errors.FullError,
)


class Attempts:
    """The copies of one request. None is sent again once `seconds` have passed."""

    def __init__(self, seconds: float, *, repeatable: bool = True) -> None:
        self.doubtful = False  # Whether some copy may take effect without having said so.
        self._repeatable = repeatable
        # The monotonic clock stands still while the machine sleeps, and the other can be set back.
        self._monotonic_end = time.monotonic() + seconds
        self._wall_end = time.time() + seconds

    def over(self) -> bool:
        if self.doubtful and not self._repeatable:
            return True
        return time.monotonic() >= self._monotonic_end or time.time() >= self._wall_end


class Router:
    """Stays with one node for as long as it answers. Any thread may use it."""

    def __init__(self, addresses: Sequence[str], access: Access) -> None:
        self._access = access
        self._lock = threading.Lock()  # Guards changes to the members below.
        self._links = {address: Link(address, access) for address in addresses}
        self._listed_at = dict.fromkeys(addresses, float("inf"))
        self._current = self._links[addresses[0]]
        self._next_discovery = 0.0
        self._closed = False

    def start(self) -> None:
        """Finds the nodes. Each address is tried only once, so that a wrong one fails at once."""
        failures = []
        for link in list(self._links.values()):
            try:
                self._discover(link)
            except errors.UnreachableError as error:
                failures.append(str(error))
            else:
                self._current = link
                return
        raise errors.UnreachableError("\n".join(failures))

    def call(self, words: Sequence[Word], attempts: Attempts, extra_seconds: float = 0) -> Any:
        """The reply, or the error of the last copy. `extra_seconds` lengthen the timeout."""
        failure: errors.VarveError | None = None
        pause = _FIRST_PAUSE_SECONDS
        while True:
            if self._closed:
                raise ValueError("the client is closed")
            link = self._current
            try:
                self._refresh(link)
                connection = link.open(extra_seconds)
                # Connecting takes time, so this is the last thing before the copy leaves.
                if attempts.over() and (failure or attempts.doubtful):
                    connection.disconnect()
                    raise failure or errors.UnreachableError("no time is left to send it again")
                return link.exchange(connection, words)
            except _CURABLE as error:
                attempts.doubtful |= isinstance(error, _DOUBTFUL)
                self._leave(link)
                if attempts.over():
                    raise
                failure = error
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

    @contextlib.contextmanager
    def send_ahead(self, words: Sequence[Word], seconds: float) -> Iterator[Callable[[], Any]]:
        """Sends a request that is safe to repeat, and gives a function that waits for its reply.

        That function tries again as `call` does, for `seconds`. No node's failure shows before it.
        """
        link = self._current
        unread = []
        with contextlib.suppress(errors.VarveError):
            connection = link.open(0)
            link.send(connection, words)
            unread.append(connection)

        def reply() -> Any:
            if unread and not self._closed:
                with contextlib.suppress(*_CURABLE):
                    return link.receive(unread.pop())
            self._leave(link)
            return self.call(words, Attempts(seconds))

        try:
            yield reply
        finally:
            for connection in unread:
                connection.disconnect()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            for link in self._links.values():
                link.close()

    def _leave(self, failed: Link) -> None:
        with self._lock:
            if self._current is failed:
                links = list(self._links.values())
                self._current = links[(links.index(failed) + 1) % len(links)]
                self._next_discovery = 0.0

    def _refresh(self, link: Link) -> None:
        if time.monotonic() < self._next_discovery:
            return
        try:
            self._discover(link)
        except NoReplyError as error:  # It casts no doubt on the caller's request.
            raise errors.UnreachableError(str(error)) from None

    def _discover(self, link: Link) -> None:
        nodes = parse_nodes(link.exchange(link.open(0), ["NODES"]))
        with self._lock:
            now = time.monotonic()
            self._next_discovery = now + _DISCOVERY_SECONDS
            for _, address, _ in nodes:
                self._links.setdefault(address, Link(address, self._access))
                self._listed_at[address] = max(now, self._listed_at.get(address, now))
            for address, listed_at in list(self._listed_at.items()):
                if now - listed_at > _FORGET_SECONDS and address != self._current.address:
                    del self._listed_at[address]
                    self._links.pop(address).close()


def parse_nodes(reply: list[list[bytes]]) -> list[Node]:
    return [Node(*(word.decode() for word in node)) for node in reply]
