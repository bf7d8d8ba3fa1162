"""Gives each copy of a write a NOTAFTER, so that one which is held up on its way is harmless."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from ._link import DOUBTFUL, Limit, Link
from .errors import LateError, UnknownOutcomeError, VarveError
from .values import Word

# A token outlives its write's deadline by more than this.
_MOST_SPREAD_MICROSECONDS = 200_000_000
# Whatever the timeout. A node answers the largest write within 40 s of its arrival.
_LONGEST_SECONDS = 45
# Whatever the timeout. An idle node's newest timestamp can be 0.5 s old.
_SHORTEST_SECONDS = 1
# A leader that was frozen for less than this cannot tell, since S3's dates are whole seconds.
_SLACK_SECONDS = 3


class _Copy(NamedTuple):
    deadline: int
    passed_by: float  # On the monotonic clock.


class _Stray(BaseException):
    """Takes a signal handler's VarveError, its cause, past code that would see a verdict in it."""


class Deadlines:
    """Those of one write. A copy's deadline passes by the end of the wait for its reply."""

    def __init__(self) -> None:
        self._in_doubt: list[_Copy] = []

    def exchange(
        self, link: Link, connection: Any, words: Sequence[Word], limit: Limit | None
    ) -> Any:
        """Sends one copy, and gives its reply."""
        sent = []

        def choose() -> int:
            seconds = min(connection.socket_timeout, _LONGEST_SECONDS)
            if limit:
                seconds = min(seconds, limit() - _SLACK_SECONDS)
            seconds = max(seconds, _SHORTEST_SECONDS)
            deadline = self._fit(link.clock.reached_in(seconds))
            sent.append(_Copy(deadline, time.monotonic() + seconds))
            return deadline

        try:
            return link.exchange(connection, words, limit, choose)
        except BaseException as error:
            refused = isinstance(error, VarveError) and not isinstance(error, DOUBTFUL)
            stray = refused and getattr(error, "_connection_id", 0) != id(connection)
            if stray or not refused:
                self._in_doubt += [copy for copy in sent if copy.deadline]
            if stray:
                raise _Stray from error
            if isinstance(error, LateError):
                link.clock.expire()
            raise

    @contextlib.contextmanager
    def holding_interrupts(self) -> Iterator[None]:
        """Outwaits before it passes on an exception such as a signal's. A second one ends that."""
        try:
            yield
        except VarveError:
            raise
        except _Stray as stray:
            self.outwait()
            cause = stray.__cause__
            raise UnknownOutcomeError(f"a signal handler ended the call: {cause}") from cause
        except BaseException:
            self.outwait()
            raise

    def outwait(self) -> None:
        """Returns once a LATEST read settles whether any copy has committed."""
        while seconds := self.seconds_in_doubt():
            with contextlib.suppress(VarveError):  # A handler's would pass for the verdict.
                time.sleep(seconds)

    def seconds_in_doubt(self) -> float:
        """How much longer a copy that got no verdict may commit."""
        now = time.monotonic()
        return max([0, *(copy.passed_by + _SLACK_SECONDS - now for copy in self._in_doubt)])

    def _fit(self, deadline: int) -> int:
        """Whichever copy commits, its token must outlive the deadlines of all the others."""
        if not self._in_doubt:
            return deadline
        first, last = self._in_doubt[0].deadline, self._in_doubt[-1].deadline
        return min(max(deadline, last), first + _MOST_SPREAD_MICROSECONDS)
