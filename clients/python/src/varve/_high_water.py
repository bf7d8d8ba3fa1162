"""Keeps RECENT from going back. A node does that for one connection, and a client has many."""

import threading
from collections.abc import Callable

from ._forks import in_child
from .values import Word


class HighWater:
    """The newest timestamp that a client has written or read at. Any thread may use it."""

    def __init__(self) -> None:
        self._ts = 0
        self._untold = 0  # How many replies gave no timestamp,
        self._covered = 0  # and how many of those `_ts` is known to have reached.
        self._make_lock()
        in_child(self, HighWater._make_lock)

    def reach(self, ts: int) -> int:
        with self._lock:
            if ts > self._ts:  # A handler could run after a call of `max`.
                self._ts = ts
        return ts

    def reach_present(self) -> None:
        """For a reply that does not say at which timestamp it wrote or read."""
        with self._lock:
            self._untold += 1

    def least(self, when: Word, now: Callable[[], int]) -> int:
        """The oldest timestamp that will do for a read at `when`. `now` asks the cluster."""
        if not (isinstance(when, str | bytes) and when.upper() in ("RECENT", b"RECENT")):
            return 0
        untold = self._untold
        if untold > self._covered:
            self.reach(now())
            with self._lock:
                self._covered = max(self._covered, untold)
        return self._ts

    def _make_lock(self) -> None:
        self._lock = threading.RLock()  # A signal handler may use the client too.
