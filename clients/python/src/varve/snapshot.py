"""Reads at one timestamp, for as long as they take."""

import contextlib
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from ._attempts import Attempts
from ._paging import PageQuery, filter_words, parse_rows
from ._renewal import Renewal
from ._session import Session
from ._signals import own
from ._spread import spread_scan
from .errors import OverloadedError
from .values import Condition, Data, KeyRange, Pin, Row, When

_FIRST_PAGE_ROWS = 1000
_MOST_PAGE_ROWS = 100_000  # A node refuses a larger LIMIT.
_MOST_PARALLEL = 256


class Snapshot:
    """The state at `ts`, kept readable on every node by a pin that a thread renews.

    If the pin is lost, a read still gives that state or raises TooOldError.
    """

    def __init__(self, session: Session, at: When, pin_seconds: int) -> None:
        surely_alive = Attempts(pin_seconds / 2)
        pin = session.pin(at, pin_seconds)
        self.ts = pin.ts
        self._session = session
        self._closed = False
        self._renewals: list[Renewal] = []
        self._renew(pin, surely_alive, None)

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        if self._closed:
            return
        self._closed = True
        for renewal in self._renewals:
            renewal.unpin()

    def get(self, key: Data) -> Row | None:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[Data]) -> list[Row | None]:
        return self._open_session().get_many(keys, self.ts)

    def scan(
        self,
        prefix: Data | None = None,
        *,
        from_: Data | None = None,
        after: Data | None = None,
        to: Data | None = None,
        before: Data | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        page_rows: int = 16_000,
        where: Iterable[Condition] = (),
        fields: Sequence[str] | None = None,
        parallel: int = 1,
    ) -> Iterator[Row]:
        """Every row within the bounds, once, in key order. Under `keys_only` values are empty.

        Each page is asked for while the caller takes the rows of the one before. Pages double in
        size up to `page_rows`, so that a long scan makes few round trips. A page that a node has no
        room for is halved, and grows back slowly.

        With `where`, such as [("dest.zone", ">=", 7)], or with `fields`, nodes keep only the JSON
        objects that meet every condition, and give only those fields of them. With `parallel`,
        that many pages are under way at once, on all of the nodes.
        """
        if not 1 <= parallel <= _MOST_PARALLEL:
            raise ValueError(f"parallel must be from 1 to {_MOST_PARALLEL}")
        keys = KeyRange(prefix, from_, after, to, before)
        query = PageQuery(keys, self.ts, page_rows, reverse, keys_only, filter_words(where, fields))
        yield from self._scan_in_turn(query) if parallel == 1 else self._spread(query, parallel)

    def _spread(self, query: PageQuery, width: int) -> Iterator[Row]:
        with contextlib.ExitStack() as stack:
            sessions = self._open_session().one_for_each_node()
            for session in sessions:
                stack.callback(session.close)
            batches = stack.enter_context(contextlib.closing(spread_scan(query, sessions, width)))
            for rows in batches:
                self._open_session()
                for row in rows:
                    yield row
                    if self._renewals[-1].forked:
                        self._open_session()

    def _scan_in_turn(self, query: PageQuery) -> Iterator[Row]:
        keys: KeyRange | None = query.keys
        page_rows = query.limit
        limit = min(_FIRST_PAGE_ROWS, page_rows)
        fitting = _MOST_PAGE_ROWS
        rows: list[Any] = []
        while keys is not None:
            query = query._replace(keys=keys, limit=limit)
            with self._open_session().send_ahead(query.words(), limit > 1) as reply:
                for row in parse_rows(rows):
                    yield row
                    if self._renewals[-1].forked:  # A page may outlast the pin.
                        self._open_session()
                self._open_session()
                try:
                    _, last, rows = reply()
                except own(OverloadedError):
                    if limit == 1:
                        raise
                    rows = []
                    fitting = limit = limit // 2
                    continue
            fitting = min(fitting + fitting // 64 + 1, _MOST_PAGE_ROWS)
            keys, limit = query.rest(last), min(2 * limit, page_rows, fitting)
        yield from parse_rows(rows)

    def _open_session(self) -> Session:
        if self._closed:
            raise ValueError("the snapshot is closed")
        if self._renewals[-1].inherited():
            self._renew(self._renewals[-1].pin, Attempts(0), self._renewals[-1])
        return self._session

    def _renew(self, pin: Pin, surely_alive: Attempts, lender: Renewal | None) -> None:
        renewal = Renewal(self._session, pin, surely_alive, lender)
        self._renewals.append(renewal)
        weakref.finalize(self, renewal.stop)  # So that a forgotten snapshot's pin expires.
