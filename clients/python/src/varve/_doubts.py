"""The writes that a client gave up before it had seen the cluster pass their MAXTS."""

import time

from ._attempts import Attempts
from ._router import Router
from .errors import LaggingError

# Nodes are asked for this long before a write is reported as unsettled. It outlasts a failover.
_ASKING_SECONDS = 3
_PAUSE_SECONDS = 0.05


class Doubts:
    """If a leader and all its deputies were frozen, such a write may yet commit.

    Any thread may use it. It has no lock, which a signal handler or a fork could leave held.
    """

    def __init__(self, router: Router, patience: float) -> None:
        self._router = router
        self._patience = patience
        self._deadlines: set[int] = set()

    def has_passed(self, deadline: int) -> bool:
        """Whether some node soon shows that no write can commit by that timestamp any more."""
        asking = Attempts(_ASKING_SECONDS)
        while not self._router.has_applied(deadline, asking):
            if asking.over():
                return False
            time.sleep(_PAUSE_SECONDS)
        return True

    def add(self, deadline: int) -> None:
        self._deadlines.add(deadline)

    def outwait(self) -> None:
        """Call before a request that must come after those writes. If this fails, send nothing."""
        deadlines = self._deadlines.copy()
        if not deadlines:
            return
        attempts = Attempts(self._patience)
        while int(self._router.call(["NOW"], attempts)) < max(deadlines):
            if attempts.over():
                raise LaggingError(
                    f"an earlier write of this client may still commit, until {max(deadlines)}"
                )
            time.sleep(_PAUSE_SECONDS)
        self._deadlines -= deadlines
