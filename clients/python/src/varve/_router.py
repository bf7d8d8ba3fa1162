"""Chooses the node for each request, and tries others when it fails."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from . import errors
from ._attempts import Attempts
from ._connection import Access
from ._guide import Guide
from ._link import DOUBTFUL, Identity, Limit, Link, NoReplyError, is_own
from ._signals import own
from .values import Word, parse_info, parse_nodes

# A read may wait 40 s for memory, and then take 0.5 s for each of 256 MiB.
LONGEST_READ_SECONDS = 40 + 128
_DISCOVERY_SECONDS = 30
# A node that NODES has left out for this long, while no request failed, is forgotten.
_FORGET_SECONDS = 600
_LEAST_GREETING_SECONDS = 0.5
# A node that was chosen only to save time is given up after this much silence.
_GUIDED_SECONDS = 1.0
_FIRST_PAUSE_SECONDS = 0.01
_LONGEST_PAUSE_SECONDS = 0.5

_CURABLE = (
    errors.UnreachableError,
    errors.UnknownOutcomeError,
    errors.LaggingError,
    errors.LateError,
    errors.NoLeaderError,
    errors.OverloadedError,
    errors.UnavailableError,
    errors.FullError,
)


class ClosedError(ValueError):
    """The client was closed, and no copy of the request is in doubt."""


class Router:
    """Stays with one node for as long as it answers. Any thread may use it.

    If it is `guided`, it leaves a leader for a follower, and can ask the owner of a key.

    It has no lock, which a signal handler or a fork could leave held. A race can only change which
    node is tried next.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        access: Access,
        identity: Identity | None = None,
        advertised: Sequence[str] = (),
        *,
        guided: bool = False,
    ) -> None:
        self._guide = Guide() if guided else None
        self._access = access
        self._identity = identity or Identity()
        self._given = frozenset(addresses)
        self._links = {address: Link(address, access, self._identity) for address in addresses}
        for address in advertised:
            self._links[address].advertised = True
        self._left_out_since: dict[str, float] = {}
        self._current = self._links[addresses[0]]
        self._in_turn: Link | None = None
        self._next_discovery = 0.0
        self._closed = False

    def start(self) -> None:
        """Finds the nodes. Each address is tried only once, so that a wrong one fails at once."""
        failures = []
        for link in list(self._links.values()):
            try:
                self._current = link
                self._discover(link, link.open(0))
            except own(errors.UnreachableError) as error:
                failures.append(str(error))
            else:
                return
        raise errors.UnreachableError("\n".join(failures))

    def call(
        self,
        words: Sequence[Word],
        attempts: Attempts,
        extra_seconds: float = 0,
        *,
        busy_seconds: float = 0,
    ) -> Any:
        """The reply, or the error of the last copy.

        `extra_seconds` lengthen the timeout. So do `busy_seconds`, but only while the node shows
        that it runs, and the first copy's wait for such a node uses up none of `attempts`.
        """
        failure: errors.VarveError | None = None
        pause = _FIRST_PAUSE_SECONDS
        tried: set[Link] = set()
        refusing: set[Link] = set()
        while True:
            if self._closed:
                # A copy in doubt must end as it would after any other failure.
                kind = errors.UnreachableError if attempts.doubtful else ClosedError
                raise kind("the client is closed")
            link = self._current
            connection = None
            try:
                limit = attempts.delivery_limit()
                greeting_seconds = self._share(attempts, tried, limit)
                self._refresh(link, greeting_seconds, limit)
                connection = link.open(extra_seconds, greeting_seconds)
                if attempts.deadlines:
                    link.read_clock(connection, limit)
                # Connecting takes time, so this is the last thing before the copy leaves.
                if attempts.over() and (failure or attempts.doubtful):
                    connection.disconnect()
                    raise failure or errors.UnreachableError("no time is left to send it again")
                if attempts.deadlines:
                    return attempts.deadlines.exchange(link, connection, words, limit)
                if not busy_seconds:
                    return link.exchange(connection, words, limit)
                link.send(connection, words)
                on_alive = _nothing if tried else attempts.restart
                return link.await_reply(connection, words, busy_seconds, on_alive)
            except own(errors.VarveError) as error:
                if not isinstance(error, _CURABLE):
                    # An address that refuses the password may now be another cluster's.
                    refusing.add(link)
                    if connection or refusing.issuperset(self._links.copy().values()):
                        raise
                if isinstance(error, errors.UnreachableError):
                    link.drop_idle()  # What broke one connection may have broken them all.
                tried.add(link)
                attempts.doubtful |= isinstance(error, DOUBTFUL)
                self._leave(link)
                if attempts.over():
                    raise
                failure = error
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

    def ask_owner(self, words: Sequence[Word], keys: Sequence[bytes]) -> Any:
        """The reply to a read from the owner of its keys, in one try. Otherwise None."""
        if not self._guide or self._closed or time.monotonic() >= self._next_discovery:
            return None
        link = self._links.get(self._guide.for_keys(keys))
        if not link or link is self._current:
            return None
        return self._try_guided(self._guide, link, words)

    @contextlib.contextmanager
    def send_ahead(
        self, words: Sequence[Word], can_shrink: bool, seconds: float
    ) -> Iterator[Callable[[], Any]]:
        """Sends a request that is safe to repeat, and gives a function that waits for its reply.

        That function tries again as `call` does, for `seconds`. No node's failure shows before it.
        If the caller `can_shrink` the request, OverloadedError is left to the caller.
        """
        link = self._current
        unread = []
        try:
            connection = link.open(0)
            link.send(connection, words)
            unread.append(connection)
        except own(errors.VarveError):
            pass

        def reply() -> Any:
            # After a fork, the reply that is on its way is the parent's.
            if all(map(is_own, unread)):
                if unread and not self._closed:
                    try:
                        return link.await_reply(unread.pop(), words, LONGEST_READ_SECONDS, _nothing)
                    except own(_CURABLE) as error:
                        if can_shrink and isinstance(error, errors.OverloadedError):
                            raise
                self._leave(link)
            return self.call(words, Attempts(seconds), busy_seconds=LONGEST_READ_SECONDS)

        try:
            yield reply
        finally:
            for connection in unread:
                connection.disconnect()

    def has_applied(self, ts: int, attempts: Attempts) -> bool:
        """Whether any node has. Each is asked at most once, which needs no leader and no store."""
        links = dict.fromkeys([self._current, *self._links.copy().values()])
        for link in links:
            if self._closed or attempts.over():
                break
            seconds = max(attempts.seconds_left() / len(links), _LEAST_GREETING_SECONDS)
            limit = Attempts(seconds).seconds_left
            try:
                info = parse_info(link.exchange(link.open(0, seconds), ["INFO"], limit))
            except own(errors.VarveError):
                continue
            if int(info.get("varve_applied_ts", 0)) >= ts:
                return True
        return False

    def twin(self, advertised_first: str = "") -> "Router":
        """Another way to the same cluster, which stays open when this one is closed."""
        if advertised_first:
            self._add(advertised_first)
        links = self._links.copy()
        first = links.get(advertised_first, self._current)
        advertised = [address for address, link in links.items() if link.advertised]
        return Router([first.address, *links], self._access, self._identity, advertised)

    def close(self) -> None:
        self._closed = True
        for link in list(self._links.values()):
            link.close()

    def _share(self, attempts: Attempts, tried: set[Link], limit: Limit | None) -> float:
        """How long a new connection may take, so that silent nodes leave time to try every one."""
        untried = len(self._links) - len(tried)
        share = limit() if limit else self._access.timeout
        if tried and untried > 0:
            share = attempts.seconds_left() / (untried + 1)
        return min(max(share, _LEAST_GREETING_SECONDS), self._access.timeout)

    def _leave(self, failed: Link) -> None:
        if failed.referral:
            self._add(failed.referral)
        if self._current is failed:
            self._current = self._after(failed)
            self._next_discovery = 0.0
            self._left_out_since.clear()
            if self._current is not failed:
                failed.drop_idle()

    def _after(self, failed: Link) -> Link:
        """The next in turn, or the balancer after a node that a firewall may be hiding."""
        links = list(self._links.values())
        for link in links:
            if link.accepts and not link.advertised and not failed.accepts:
                return link
        place = next((links.index(last) for last in (self._in_turn, failed) if last in links), 0)
        later = links[place + 1 :] + links[: place + 1]
        self._in_turn = next((link for link in later if link is not failed), failed)
        return self._in_turn

    def _add(self, advertised: str) -> None:
        with contextlib.suppress(ValueError):  # One bad address costs only its own node.
            found = Link(advertised, self._access, self._identity)
            self._links.setdefault(advertised, found).advertised = True

    def _refresh(self, link: Link, greeting_seconds: float, limit: Limit | None) -> None:
        if time.monotonic() < self._next_discovery:
            return
        try:
            self._discover(link, link.open(0, greeting_seconds), limit)
        except own(NoReplyError) as error:  # It casts no doubt on the caller's request.
            raise errors.UnreachableError(str(error)) from None

    def _discover(self, link: Link, connection: Any, limit: Limit | None = None) -> None:
        name = connection.node_name
        nodes = parse_nodes(link.exchange(connection, ["NODES"], limit))
        listed = {node.address for node in nodes}
        now = time.monotonic()
        self._next_discovery = now + _DISCOVERY_SECONDS
        for node in nodes:
            self._add(node.address)
        left_out = self._links.copy().keys() - listed - self._given - {self._current.address}
        if not any(node.role == "leader" for node in nodes):  # The node is cut off, or new.
            left_out.clear()
        self._left_out_since = {
            address: self._left_out_since.get(address, now) for address in left_out
        }
        for address, since in self._left_out_since.copy().items():
            if now - since > _FORGET_SECONDS and (gone := self._links.pop(address, None)):
                gone.close()
        # A request with a limit has no time to spare, and another discovery will come.
        if self._guide and len(nodes) > 1 and not limit:
            self._ask_the_way(self._guide, link, name)

    def _ask_the_way(self, guide: Guide, link: Link, name: str | None) -> None:
        """Learns the owners from `link`, and leaves it if it is a leader with followers enough."""
        try:
            connection = link.open(0, _GUIDED_SECONDS)
            guide.learn(link.exchange(connection, ["OWNERS"], lambda: _GUIDED_SECONDS))
        except own(errors.VarveError):  # A node of an earlier release lacks the command.
            guide.learn(None)
        follower = self._links.get(guide.in_place_of(name))
        # NOW needs the leader, so a follower that is cut off from it fails.
        if follower and self._try_guided(guide, follower, ["NOW"]) and self._current is link:
            self._current = follower

    def _try_guided(self, guide: Guide, link: Link, words: Sequence[Word]) -> Any:
        """None after any error, which the node in use gives again if the request is at fault."""
        connection = None
        try:
            connection = link.open(0, _GUIDED_SECONDS)
            reply = link.exchange(connection, words, lambda: _GUIDED_SECONDS)
        except own(errors.VarveError) as error:
            if not connection or isinstance(error, _CURABLE):
                guide.note_failure(link.address)
                link.drop_idle()
            return None
        guide.note_success()
        return reply


def _nothing() -> None:
    pass
