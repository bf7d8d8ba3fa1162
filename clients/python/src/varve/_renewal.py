"""Keeps a snapshot's pin alive for one process."""

import contextlib
import os
import threading
from typing import TYPE_CHECKING

from .errors import NoPinError, VarveError
from .values import Pin

if TYPE_CHECKING:
    from .client import Client

_RENEWALS_PER_LIFETIME = 6


class Renewal:
    """A thread that renews a pin. It does nothing in a process that has inherited it.

    A pin that is `borrowed` from a parent is the parent's to remove. Once it has, this pins the
    same timestamp again. Short-lived workers thus leave no pins behind.
    """

    def __init__(self, client: "Client", pin: Pin, *, borrowed: bool) -> None:
        self.pin = pin
        self._client = client
        self._borrowed = borrowed
        self._process = os.getpid()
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
        if not self.inherited() and not self._borrowed:
            with contextlib.suppress(VarveError, ValueError):  # The pin then expires by itself.
                self._client.unpin(self.pin.id)

    def _run(self) -> None:
        interval = self.pin.seconds_left / _RENEWALS_PER_LIFETIME
        wait = 0 if self._borrowed else interval
        while not self._stopped.wait(wait):
            wait = interval
            try:
                self._renew()
            except (NoPinError, ValueError):  # The pin is gone, or the client is closed.
                return
            except VarveError:
                continue

    def _renew(self) -> None:
        try:
            self._client.repin(self.pin.id, self.pin.seconds_left)
        except NoPinError:
            if not self._borrowed:
                raise
            self.pin = self._client.pin(self.pin.ts, self.pin.seconds_left)
            self._borrowed = False
