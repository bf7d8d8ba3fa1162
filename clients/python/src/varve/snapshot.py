"""Reads at one timestamp, for as long as they take."""

import contextlib
import threading
import weakref
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from .errors import NoPinError, VarveError
from .values import Data, KeyRange, Pin, Row

if TYPE_CHECKING:
    from .client import Client

_RENEWALS_PER_LIFETIME = 6


class Snapshot:
    """The state at `ts`, kept readable on every node by a pin that a thread renews.

    If the pin is lost, a read still gives that state or raises TooOldError.
    """

    def __init__(self, client: "Client", pin: Pin) -> None:
        self.ts = pin.ts
        self._client = client
        self._pin = pin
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
        page_rows: int = 1000,
    ) -> Iterator[Row]:
        """Every row within the bounds, once, in key order. Under `keys_only` values are empty."""
        rest: KeyRange | None = KeyRange(prefix, from_, after, to, before)
        while rest is not None:
            _, rows, rest = self._open_client().range(
                rest, self.ts, limit=page_rows, reverse=reverse, keys_only=keys_only
            )
            yield from rows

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
