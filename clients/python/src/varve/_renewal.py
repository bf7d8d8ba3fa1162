"""Keeps a snapshot's pin alive for one process."""

import contextlib
import os
import threading
from typing import TYPE_CHECKING

from ._forks import count_forks
from .errors import NoPinError, VarveError
from .values import Pin

if TYPE_CHECKING:
    from .client import Client

_RENEWALS_PER_LIFETIME = 6
# How long a pin outlasts a process that has done with it, if another may still use it.
_LINGER_SECONDS = 60


class Renewal:
    """A thread that renews a pin. It does nothing in a process that has inherited it.

    After a fork the pin is shared, and nobody knows who is the last to use it. So it is not
    removed, but expires once no process renews it. A pin for each child would use up the cluster's.
    """

    def __init__(self, client: "Client", pin: Pin, *, borrowed: bool) -> None:
        self.pin = pin
        self._client = client
        self._borrowed = borrowed
        self._linger_seconds = min(pin.seconds_left, _LINGER_SECONDS)
        self._process = os.getpid()
        self._forks = count_forks()
        self._stopped = threading.Event()
        threading.Thread(target=self._run, name="varve-pin", daemon=True).start()

    def inherited(self) -> bool:
        return self._process != os.getpid()

    def stop(self) -> None:
        """Leaves the pin to expire."""
        if not self.inherited():
            self._stopped.set()

    def unpin(self) -> None:
        self.stop()
        if self.inherited():
            return
        with contextlib.suppress(VarveError, ValueError):  # The pin then expires by itself.
            if self._borrowed or count_forks() != self._forks:
                self._client.repin(self.pin.id, self._linger_seconds)
            else:
                self._client.unpin(self.pin.id)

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
