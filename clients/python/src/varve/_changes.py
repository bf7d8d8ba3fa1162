"""Sends the commands that change a cluster, but have no token and so no receipt."""

import time
from collections.abc import Sequence
from typing import Any

from . import errors
from ._attempts import Attempts
from ._deadlines import Deadlines
from ._doubts import Doubts
from ._router import Router
from ._signals import own
from .values import Word

_WRAPPER = "WITHDEADLINE"
_RENEWALS_PER_LIFETIME = 3
_CHANGES = frozenset(
    {"PUT", "INSERT", "UPDATE", "DELETE", "COMMIT"}
    | {"SET", "SETNX", "MSET", "MSETNX", "DEL", "UNLINK", "GETDEL", "DELIFEQ"}
    | {"INCR", "INCRBY", "DECR", "DECRBY"}
    | {"SETEX", "PSETEX", "GETEX", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST"}
    | {"PIN", "REPIN", "UNPIN", "STEPDOWN", "UPGRADE"}
)
_CHANGING_SUBCOMMANDS = frozenset(
    {("CONFIG", "SET"), ("CURSOR", "SET"), ("CURSOR", "DEL")}
    | {("INDEX", "CREATE"), ("INDEX", "DROP")}
)


def subcommand(arguments: Sequence[Word]) -> str:
    """In upper case."""
    word = arguments[0] if arguments else ""
    return (word.decode(errors="replace") if isinstance(word, bytes) else str(word)).upper()


def is_change(name: str, arguments: Sequence[Word]) -> bool:
    """Whether the command of that upper-case name may change the cluster."""
    return name in _CHANGES or (name, subcommand(arguments)) in _CHANGING_SUBCOMMANDS


def change(
    router: Router,
    words: Sequence[Word],
    attempts: Attempts,
    extra_seconds: float = 0,
    busy_seconds: float = 0,
) -> Any:
    """The reply, or an error that says whether the command may have taken effect."""
    try:
        return router.call(words, attempts, extra_seconds, busy_seconds=busy_seconds)
    except (errors.UnknownOutcomeError, errors.NoPinError):
        raise
    except own(errors.VarveError) as error:
        if not attempts.doubtful:
            raise
        raise errors.UnknownOutcomeError(f"it may or may not take effect: {error}") from error


class TimedChange:
    """One call's copies, each with a deadline, so that none takes effect after `guard` ends."""

    def __init__(self, router: Router, patience: float, doubts: Doubts) -> None:
        self._router = router
        self._patience = patience
        self._deadlines = Deadlines(doubts)
        self.guard = self._deadlines.guard

    def send(
        self, *words: Word, repeatable: bool = True, extra_seconds: float = 0, wrapped: bool = False
    ) -> Any:
        """If it is `repeatable` and succeeds, an earlier copy may still be on its way.

        A command that may not end in a deadline must be `wrapped`.
        """
        timed_words = (_WRAPPER, *words) if wrapped else words
        attempts = Attempts(self._patience, repeatable=repeatable, deadlines=self._deadlines)
        return change(self._router, timed_words, attempts, extra_seconds)

    def outwait_renewing(self, pin_id: int, seconds: int) -> None:
        """Waits until no copy is on its way. The pin may be shorter than that."""
        interval = seconds / _RENEWALS_PER_LIFETIME
        while self._deadlines.seconds_in_doubt() > interval:
            time.sleep(interval)
            try:
                self.send("REPIN", pin_id, seconds)
            except errors.NoPinError:
                raise
            except own(errors.VarveError) as error:
                raise errors.UnknownOutcomeError(
                    f"pin {pin_id} was given {seconds} s, which may have passed: {error}"
                ) from error
        self._deadlines.outwait()
