"""Reads at one timestamp, for as long as they take."""

import contextlib
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any

from ._paging import PageQuery, parse_rows
from .errors import NoPinError, VarveError
from .values import Data, KeyRange, Pin, Row, Word

if TYPE_CHECKING:
    from .client import Client

_RENEWALS_PER_LIFETIME = 6
_FIRST_PAGE_ROWS = 1000

SendAhead = Callable[[Sequence[Word]], contextlib.AbstractContextManager[Callable[[], Any]]]


class Snapshot:
    """The state at `ts`, kept readable on every node by a pin that a thread renews.

    If the pin is lost, a read still gives that state or raises TooOldError.
    """

    def __init__(self, client: "Client", pin: Pin, send_ahead: SendAhead) -> None:
        self.ts = pin.ts
        self._client = client
        self._pin = pin
        self._send_ahead = send_ahead
        self._closed = threading.Event()
        weakref.finalize(self, self._closed.set)  # So that a forgotten snapshot's pin expires.
        threading.Thread(
            target=_renew, args=(client, pin, self._closed), name="varve-pin", daemon=True
        ).start()

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        if self._closed.is_set():
            return
        self._closed.set()
        with contextlib.suppress(VarveError, ValueError):  # The pin then expires by itself.
            self._client.unpin(self._pin.id)

    def get(self, key: Data) -> Row | None:
        return self._open_client().get(key, self.ts)

    def get_many(self, keys: Iterable[Data]) -> list[Row | None]:
        return self._open_client().get_many(keys, self.ts)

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
    ) -> Iterator[Row]:
        """Every row within the bounds, once, in key order. Under `keys_only` values are empty.

        Each page is asked for while the caller takes the rows of the one before. Pages double in
        size up to `page_rows`, so that a long scan makes few round trips.
        """
        keys: KeyRange | None = KeyRange(prefix, from_, after, to, before)
        limit = min(_FIRST_PAGE_ROWS, page_rows)
        rows: list[Any] = []
        while keys is not None:
            query = PageQuery(keys, self.ts, limit, reverse, keys_only)
            self._open_client()
            with self._send_ahead(query.words()) as reply:
                yield from parse_rows(rows)
                self._open_client()
                _, last, rows = reply()
            keys, limit = query.rest(last), min(2 * limit, page_rows)
        yield from parse_rows(rows)

    def _open_client(self) -> "Client":
        if self._closed.is_set():
            raise ValueError("the snapshot is closed")
        return self._client


def _renew(client: "Client", pin: Pin, closed: threading.Event) -> None:
    while not closed.wait(pin.seconds_left / _RENEWALS_PER_LIFETIME):
        try:
            client.repin(pin.id, pin.seconds_left)
        except (NoPinError, ValueError):  # The pin is gone, or the client is closed.
            return
        except VarveError:
            continue
