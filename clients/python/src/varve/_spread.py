"""One scan, split over several nodes and connections."""

import contextlib
from collections import Counter, deque
from collections.abc import Callable, Generator, Sequence
from typing import Any

from ._paging import PageQuery, parse_rows
from ._session import Session
from ._signals import own
from .errors import OverloadedError
from .values import Row

# Parts stop reading ahead of the caller once their rows take about this much memory.
_MOST_HELD_BYTES = 64 << 20
_ROW_BYTES = 200


class _Part:
    """A stretch of the range, with the pages that it has read and the caller has not had."""

    def __init__(self, query: PageQuery, session: Session) -> None:
        self.query = query  # For its next page.
        self.session = session
        self.ended = False
        self.pages: list[list[Any]] = []
        self.held_bytes = 0
        self.request = contextlib.ExitStack()
        self.reply: Callable[[], Any] | None = None

    def ask(self) -> None:
        sent = self.session.send_ahead(self.query.words(), self.query.limit > 1)
        self.reply = self.request.enter_context(sent)

    def receive(self) -> None:
        reply, self.reply = self.reply, None
        assert reply
        with self.request:
            try:
                _, last, rows = reply()
            except own(OverloadedError):
                if self.query.limit == 1:
                    raise
                self.query = self.query._replace(limit=self.query.limit // 2)
                return
        self.pages.append(rows)
        self.held_bytes += sum(_ROW_BYTES + len(row[0]) + len(row[1] or b"") for row in rows)
        if rest := self.query.rest(last):
            self.query = self.query._replace(keys=rest)
        self.ended = rest is None

    def split_off(self, session: Session) -> "_Part | None":
        """The later half of what is left, by its keys' bytes, unless that is at most one key."""
        low, high = self._edge(reverse=False), self._edge(reverse=True)
        if low is None or high is None or low >= high:
            return None
        middle, keys = _between(low, high), self.query.keys
        halves = keys._replace(to=middle, before=None), keys._replace(from_=None, after=middle)
        first, second = reversed(halves) if self.query.reverse else halves
        self.query = self.query._replace(keys=first)
        return _Part(self.query._replace(keys=second), session)

    def _edge(self, reverse: bool) -> bytes | None:
        probe = PageQuery(self.query.keys, self.query.at, 1, reverse, keys_only=True)
        _, last, rows = self.session.call(*probe.words())
        edge: bytes | None = rows[0][0] if rows else last
        return edge


def _between(low: bytes, high: bytes) -> bytes:
    """A key near their middle, at or above `low` and below `high`."""
    size = max(len(low), len(high))
    total = sum(int.from_bytes(key.ljust(size, b"\0")) for key in (low, high))
    middle = (total // 2).to_bytes(size)
    return middle if middle < high else low


def spread_scan(
    query: PageQuery, sessions: Sequence[Session], width: int
) -> Generator[list[Row], None, None]:
    """The query's rows in order, in batches that may be empty. Its `at` must be a timestamp.

    Up to `width` requests are under way at once. Whenever there are fewer, a part that has more to
    read is halved, so the work evens out however the keys lie. It needs no thread.
    """
    parts = [_Part(query, sessions[0])]
    asked: deque[_Part] = deque()
    try:
        while parts:
            has_room = sum(part.held_bytes for part in parts) < _MOST_HELD_BYTES
            for part in parts if has_room else parts[:1]:
                if not part.ended and not part.reply:
                    part.ask()
                    asked.append(part)
            first = parts[0]
            if first.pages or first.ended:
                pages, first.pages, first.held_bytes = first.pages, [], 0
                if first.ended:
                    del parts[0]
                yield from (list(parse_rows(rows)) for rows in pages)
                continue
            asked[0].receive()
            answered = asked.popleft()
            if has_room and not answered.ended:
                _divide(answered, parts, sessions, width)
    finally:
        for part in asked:
            part.request.close()


def _divide(part: _Part, parts: list[_Part], sessions: Sequence[Session], width: int) -> None:
    load = Counter(other.session for other in parts if not other.ended)
    largest = deque([part])
    while largest and load.total() < width:
        whole = largest.popleft()
        if half := whole.split_off(min(sessions, key=load.__getitem__)):
            parts.insert(parts.index(whole) + 1, half)
            load[half.session] += 1
            largest += whole, half
