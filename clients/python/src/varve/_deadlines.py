"""Gives each copy of a write a deadline, so that one which is held up on its way is harmless."""

import contextlib
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from ._link import DOUBTFUL, Limit, Link
from ._signals import own
from .errors import LateError, UnknownOutcomeError, VarveError
from .values import Word

if TYPE_CHECKING:
    from ._doubts import Doubts

# A token outlives its write's deadline by more than this.
_MOST_SPREAD_MICROSECONDS = 200_000_000
# Whatever the timeout. A node answers the largest write within 40 s of its arrival.
_LONGEST_SECONDS = 45
# Whatever the timeout. An idle node's newest timestamp can be 0.5 s old.
_SHORTEST_SECONDS = 1
# A leader that was frozen for less than this cannot tell, since S3's dates are whole seconds.
_SLACK_SECONDS = 3

_Result = TypeVar("_Result")


class _Copy(NamedTuple):
    deadline: int
    passed_by: float  # On the monotonic clock.
    strict: bool  # The deadline is a NOTAFTER, which time alone settles.


class Deadlines:
    """Those of one write. A copy's deadline passes by the end of the wait for its reply."""

    def __init__(self, doubts: "Doubts") -> None:
        self._doubts = doubts
        self._settled = False
        self._in_doubt: list[_Copy] = []

    def exchange(
        self, link: Link, connection: Any, words: Sequence[Word], limit: Limit | None
    ) -> Any:
        """Sends one copy, and gives its reply."""
        earlier = len(self._in_doubt)

        def choose() -> int:
            seconds = min(connection.socket_timeout, _LONGEST_SECONDS)
            if limit:
                seconds = min(seconds, limit() - _SLACK_SECONDS)
            seconds = max(seconds, _SHORTEST_SECONDS)
            deadline = self._fit(link.clock.reached_in(seconds))
            if deadline:
                strict = connection.deadline_word == "NOTAFTER"
                self._in_doubt.append(_Copy(deadline, time.monotonic() + seconds, strict))
                self._settled = False
            return deadline

        try:
            reply = link.exchange(connection, words, limit, choose)
        except own(VarveError) as error:
            if not isinstance(error, DOUBTFUL):
                del self._in_doubt[earlier:]
            if isinstance(error, LateError):
                link.clock.expire()
            raise
        del self._in_doubt[earlier:]
        return reply

    def guard(self, call: Callable[[], _Result]) -> _Result:
        """Outwaits before it passes on any exception, such as a signal's. A second one ends that.

        A handler can raise a VarveError wherever a function is called, and it would pass for the
        verdict. So callers must call nothing between this and their own return.
        """
        verdict = None
        try:
            try:
                return call()
            except own(VarveError) as error:
                self.outwait()
                self._explain(error)
                verdict = error
                raise
        except BaseException as error:
            if error is verdict:
                raise
            self.outwait()
            if isinstance(error, VarveError):
                unknown = UnknownOutcomeError(f"a signal handler ended the call: {error}")
                self._explain(unknown)
                raise unknown from error
            raise

    def settle(self) -> None:
        """No copy can commit any more."""
        self._in_doubt.clear()

    def outwait(self) -> None:
        """Returns once the client's next LATEST read settles whether any copy has committed."""
        last = max((copy.deadline for copy in self._in_doubt if not copy.strict), default=0)
        try:
            while seconds := self.seconds_in_doubt():
                with contextlib.suppress(VarveError):  # A handler's would pass for the verdict.
                    time.sleep(seconds)
            with contextlib.suppress(VarveError):
                self._settled = self._settled or not last or self._doubts.has_passed(last)
        finally:
            if last and not self._settled:
                self._doubts.add(last)

    def seconds_in_doubt(self) -> float:
        """How much longer a copy that got no verdict may commit."""
        now = time.monotonic()
        return max([0, *(copy.passed_by + _SLACK_SECONDS - now for copy in self._in_doubt)])

    def _explain(self, error: VarveError) -> None:
        if isinstance(error, UnknownOutcomeError):
            error.settled = self._settled
            error.deadline = max((copy.deadline for copy in self._in_doubt), default=None)

    def _fit(self, deadline: int) -> int:
        """Whichever copy commits, its token must outlive the deadlines of all the others."""
        if not self._in_doubt:
            return deadline
        first, last = self._in_doubt[0].deadline, self._in_doubt[-1].deadline
        return min(max(deadline, last), first + _MOST_SPREAD_MICROSECONDS)
