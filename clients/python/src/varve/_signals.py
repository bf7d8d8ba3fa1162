"""Tells what a signal handler raised from the client's own failures of the same class."""

import functools
import inspect
import itertools
import signal
import sys
import traceback
from types import FrameType
from typing import TypeVar, cast

_Kinds = TypeVar("_Kinds")

# A program may keep its own copy of the package, under another name.
_CLIENT = f"{__package__}."


def own(kinds: _Kinds) -> _Kinds:
    """`except own(kinds)` catches the client's own VarveErrors, and lets a handler's pass.

    One of its own has come through no code but the client's.
    """
    ours = all(_is_in(frame, _CLIENT, "contextlib") for frame in _frames(sys.exception()))
    return kinds if ours else cast("_Kinds", ())


def raise_interrupt_behind(error: Exception) -> None:
    """If `error` is or stands for what a handler raised, such as TimeoutError, raises that."""
    cause: BaseException | None = error
    while cause:
        frames = _frames(cause)
        # The first frame caught it. If that is the program's, it is from before this call.
        if not frames or not _is_in(frames[0], "redis.", _CLIENT):
            return
        if any(itertools.starmap(_interrupts, itertools.pairwise(frames))):
            raise cause from None
        cause = cause.__context__


def _frames(error: BaseException | None) -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_tb(error.__traceback__ if error else None)]


def _is_in(frame: FrameType, *modules: str) -> bool:
    return bool(frame.f_globals.get("__name__", "").startswith(modules))


def _interrupts(outer: FrameType, inner: FrameType) -> bool:
    """A handler is given the frame that it interrupts, perhaps as the last of its *arguments.

    One that has dropped it is known by its code.
    """
    if _is_in(inner, "redis.", _CLIENT):
        return False
    return any(
        value is outer or (isinstance(value, tuple) and value and value[-1] is outer)
        for value in inner.f_locals.values()
    ) or any(_code(signal.getsignal(number)) is inner.f_code for number in signal.valid_signals())


def _code(handler: object) -> object:
    while isinstance(handler, functools.partial):
        handler = handler.func
    if callable(handler) and not inspect.isroutine(handler):
        handler = type(handler).__call__
    return getattr(handler, "__code__", None)
