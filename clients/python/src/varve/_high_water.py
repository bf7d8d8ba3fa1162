"""Keeps RECENT from going back. A node does that for one connection, and a client has many."""

import threading

from ._forks import in_child
from .values import Word


class HighWater:
    """The newest timestamp that a client has written or read at. Any thread may use it."""

    def __init__(self) -> None:
        self._ts = 0
        self._make_lock()
        in_child(self, HighWater._make_lock)

    def reach(self, ts: int) -> int:
        with self._lock:
            self._ts = max(self._ts, ts)
        return ts

    def least(self, when: Word) -> int:
        """The oldest timestamp that will do for a read at `when` that begins now."""
        recent = isinstance(when, str | bytes) and when.upper() in ("RECENT", b"RECENT")
        return self._ts if recent else 0

    def _make_lock(self) -> None:
        self._lock = threading.Lock()
