"""Keeps RECENT from going back. A node does that for one connection, and a client has many."""

from collections.abc import Callable

from .values import Word


class HighWater:
    """The newest timestamp that a client has written or read at. Any thread may use it.

    It has no lock, which a signal handler or a fork could leave held.
    """

    def __init__(self) -> None:
        self._reached = {0}  # One goes only once a newer one is there.
        self._untold = object()  # Stands for the last reply that gave no timestamp,
        self._covered = self._untold  # and for one that `_reached` is known to cover.

    def reach(self, ts: int) -> int:
        self._reached.add(ts)
        self._reached.difference_update(sorted(self._reached.copy())[:-1])
        return ts

    def reach_present(self) -> None:
        """For a reply that does not say at which timestamp it wrote or read."""
        self._untold = object()

    def least(self, when: Word, now: Callable[[], int]) -> int:
        """The oldest timestamp that will do for a read at `when`. `now` asks the cluster."""
        if not (isinstance(when, str | bytes) and when.upper() in ("RECENT", b"RECENT")):
            return 0
        untold = self._untold
        if untold is not self._covered:
            self.reach(now())
            self._covered = untold
        return max(self._reached.copy())
