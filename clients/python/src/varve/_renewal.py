"""Keeps a snapshot's pin alive for one process."""

import contextlib
import logging
import mmap
import os
import threading
from collections.abc import Callable

from ._attempts import Attempts
from ._forks import in_child
from ._router import ClosedError
from ._session import Session
from ._sharers import Sharers
from .errors import NoPinError, TooOldError, VarveError
from .values import Pin

_RENEWALS_PER_LIFETIME = 6
# How long a pin outlasts a process that has done with it, if another may still use it.
_LINGER_SECONDS = 60

_log = logging.getLogger("varve")


def _start(work: Callable[[], object]) -> None:
    threading.Thread(target=work, name="varve-pin", daemon=True).start()


def _remove(session: Session, pin: Pin) -> None:
    with contextlib.suppress(VarveError, ValueError):  # The pin then expires by itself.
        session.unpin(pin.id)


class Renewal:
    """A thread that renews a pin. It does nothing in a process that has inherited it.

    After a fork the pin is shared, since one for each child would use up the cluster's. It is
    removed when its last sharer leaves, and expires if none of them renews it. A process that
    finds it gone takes one of its own, unless it cannot have lapsed: an operator's UNPIN is final.
    """

    def __init__(
        self, session: Session, pin: Pin, surely_alive: Attempts, lender: "Renewal | None"
    ) -> None:
        """The pin cannot lapse until `surely_alive` is over. This process inherited `lender`."""
        self.pin = pin
        self._session = session
        self._borrowed = lender is not None
        self._sharers: Sharers = lender._sharers if lender else Sharers()
        # A byte that forks share. It is set once any process has seen an operator's UNPIN.
        self._removed: mmap.mmap = lender._removed if lender else mmap.mmap(-1, 1)
        # Another, for a close that has cut the pin's life short.
        self._shortened: mmap.mmap = lender._shortened if lender else mmap.mmap(-1, 1)
        self._linger_seconds = min(pin.seconds_left, _LINGER_SECONDS)
        self._surely_alive = surely_alive
        self._surely_lingering = Attempts(self._linger_seconds / 2)
        self._process = os.getpid()
        # Cheaper than `inherited`, but blind to a fork that Python was not told of.
        self.forked = False
        in_child(self, Renewal._note_fork)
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
        if self._sharers.all_left(0):
            _remove(self._session, self.pin)
        else:
            self._shortened[0] = 1
            with contextlib.suppress(VarveError, ValueError):
                self._session.repin(self.pin.id, self._linger_seconds)
            _start(self._unpin_after_the_others)

    def _note_fork(self) -> None:
        self.forked = True

    def _unpin_after_the_others(self) -> None:
        # The program may close its client meanwhile.
        with contextlib.closing(self._session.twin()) as session:
            while not self._sharers.all_left(self._linger_seconds):
                with contextlib.suppress(VarveError):
                    if all(Pin(*listed).id != self.pin.id for listed in session.call("PINS")):
                        return
            _remove(session, self.pin)

    def _run(self) -> None:
        interval = self._linger_seconds / _RENEWALS_PER_LIFETIME
        wait = 0 if self._borrowed else interval
        while not self._stopped.wait(wait):
            wait = interval
            try:
                self._renew()
            except (NoPinError, TooOldError) as error:
                if not self._stopped.is_set():
                    _log.warning("the snapshot at %d has lost its pin: %s", self.pin.ts, error)
                return
            except ClosedError:
                return
            except VarveError:
                continue
            except Exception:
                _log.exception("cannot renew a snapshot's pin; trying again")

    def _renew(self) -> None:
        if self._removed[0]:
            _remove(self._session, self.pin)  # It may have been taken before that was known.
            raise NoPinError("an operator has removed it")
        since_asking = Attempts(self.pin.seconds_left / 2), Attempts(self._linger_seconds / 2)
        try:
            self._session.repin(self.pin.id, self.pin.seconds_left)
        except NoPinError:
            if self._stopped.is_set():
                raise
            cut_short = self._shortened[0] and self._surely_lingering.over()
            if not cut_short and not self._surely_alive.over():
                self._removed[0] = 1
                raise
            self._replace()
        self._surely_alive, self._surely_lingering = since_asking

    def _replace(self) -> None:
        self.pin = self._session.pin(self.pin.ts, self.pin.seconds_left)
        if self._borrowed:  # Only its own later children will know the new pin.
            self._borrowed = False
            self._sharers.leave()
            self._sharers = Sharers()
        if self._stopped.is_set():
            self.unpin()
