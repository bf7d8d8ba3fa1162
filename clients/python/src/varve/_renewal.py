"""Keeps a snapshot's pin alive for one process."""

import contextlib
import os
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING

from ._sharers import Sharers
from .errors import NoPinError, VarveError
from .values import Pin

if TYPE_CHECKING:
    from .client import Client

_RENEWALS_PER_LIFETIME = 6
# How long a pin outlasts a process that has done with it, if another may still use it.
_LINGER_SECONDS = 60


def _start(work: Callable[[], object]) -> None:
    threading.Thread(target=work, name="varve-pin", daemon=True).start()


class Renewal:
    """A thread that renews a pin. It does nothing in a process that has inherited it.

    After a fork the pin is shared, since one for each child would use up the cluster's. It is
    removed when its last sharer leaves, and expires if none of them renews it.
    """

    def __init__(self, client: "Client", pin: Pin, sharers: Sharers, *, borrowed: bool) -> None:
        self.pin = pin
        self._client = client
        self._borrowed = borrowed
        self._linger_seconds = min(pin.seconds_left, _LINGER_SECONDS)
        self._process = os.getpid()
        self._sharers = sharers
        self._stopped = threading.Event()
        _start(self._run)

    def inherited(self) -> bool:
        return self._process != os.getpid()

    def stop(self) -> None:
        """Leaves the pin to expire."""
        self._sharers.leave()
        if not self.inherited():
            self._stopped.set()

    def unpin(self) -> None:
        self.stop()
        if self.inherited():
            return
        if not self._unpin_if_last(0):
            with contextlib.suppress(VarveError, ValueError):
                self._client.repin(self.pin.id, self._linger_seconds)
            _start(lambda: self._unpin_if_last(self._linger_seconds))

    def _unpin_if_last(self, wait_seconds: float) -> bool:
        if not self._sharers.all_left(wait_seconds):
            return False
        with contextlib.suppress(VarveError, ValueError):  # The pin then expires by itself.
            self._client.unpin(self.pin.id)
        return True

    def _run(self) -> None:
        interval = self._linger_seconds / _RENEWALS_PER_LIFETIME
        wait = 0 if self._borrowed else interval
        while not self._stopped.wait(wait):
            wait = interval
            try:
                self._client.repin(self.pin.id, self.pin.seconds_left)
            except (NoPinError, ValueError):  # The pin is gone, or the client is closed.
                return
            except VarveError:
                continue
