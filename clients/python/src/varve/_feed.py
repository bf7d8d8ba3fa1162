"""The change feed: CHANGES's requests and replies, and a consumer that keeps its place."""

import math
import time
from collections.abc import Iterator
from typing import NamedTuple

from ._session import Session
from .values import Data, KeyRange, When, Word, when_word

# Each move of a cursor is a write of the cluster's whole state.
_SAVE_SECONDS = 1.0
# How long a consumer waits for a change before it moves its cursor past the quiet time.
_BLOCK_SECONDS = 5.0


class KeyChange(NamedTuple):
    """A delete has no value. `old` is None if the key was absent, or that was not asked for."""

    key: bytes
    value: bytes | None
    version: int
    old: bytes | None = None


class ChangePage(NamedTuple):
    """Whole commits, by version and then by key. The next page is the one since `until`."""

    until: int
    changes: list[KeyChange]


class Feed(NamedTuple):
    session: Session
    keys: KeyRange
    limit: int
    keys_only: bool
    with_old: bool

    def page(self, since: When, block: float) -> ChangePage:
        if block < 0:
            raise ValueError("block is a number of seconds, so it cannot be negative")
        self.session.doubts.outwait()
        if block and not isinstance(since, int):
            # A copy that another node gets must not take a later time for it.
            since = self._resolve(since)
        words: list[Word] = ["CHANGES", when_word(since), *self.keys.words(), "LIMIT", self.limit]
        words += ["KEYSONLY"] * self.keys_only + ["WITHOLD"] * self.with_old
        if block:
            words += ["BLOCK", 0 if block == math.inf else math.ceil(block * 1000)]
        until, changes = self.session.call(*words, slow=True)
        return ChangePage(self.session.seen.reach(until), [KeyChange(*item) for item in changes])

    def follow(self, since: When | None, cursor: Data | None) -> Iterator[ChangePage]:
        return (page for page in self.poll(since, cursor) if page.changes)

    def poll(self, since: When | None, cursor: Data | None) -> Iterator[ChangePage]:
        """Gives empty pages too. Its place is fixed by this call, and not by the first page."""
        place = None if cursor is None else get_cursor(self.session, cursor)
        if place is None:
            place = self._resolve("LATEST" if since is None else since)
            if cursor is not None:
                set_cursor(self.session, cursor, place)
        return self._pages(place, cursor)

    def _pages(self, place: int, cursor: Data | None) -> Iterator[ChangePage]:
        saved_at = -math.inf
        block = _BLOCK_SECONDS
        while True:
            page = self.page(place, block)
            yield page
            place, block = page.until, _BLOCK_SECONDS
            if cursor is None:
                continue
            if time.monotonic() - saved_at >= _SAVE_SECONDS or not page.changes:
                set_cursor(self.session, cursor, place)
                saved_at = time.monotonic()
            else:
                block = _SAVE_SECONDS

    def _resolve(self, when: When) -> int:
        if isinstance(when, int):
            return when
        query: list[Word] = ["LIMIT", 1, "KEYSONLY"]
        return int(self.session.read("RANGE", when_word(when), *self.keys.words(), *query)[0])


def get_cursor(session: Session, name: Data) -> int | None:
    session.doubts.outwait()
    ts: int | None = session.call("CURSOR", "GET", name)
    return ts


def set_cursor(session: Session, name: Data, at: When) -> None:
    session.timed(lambda timed: timed.send("CURSOR", "SET", name, when_word(at)))
