"""Rescues a signal handler's OSError, which redis-py takes for the socket's."""

import itertools
import traceback
from types import FrameType


def raise_interrupt_behind(error: Exception) -> None:
    """If `error` stands for what a signal handler raised, such as TimeoutError, raises that."""
    cause: BaseException | None = error
    while cause and (cause := cause.__context__):
        frames = [frame for frame, _ in traceback.walk_tb(cause.__traceback__)]
        # The first frame caught it. If that is the program's, it is from before this call.
        ours = frames and frames[0].f_globals.get("__name__", "").startswith(("redis.", "varve."))
        if not ours:
            return
        if any(itertools.starmap(_interrupts, itertools.pairwise(frames))):
            raise cause from None


def _interrupts(outer: FrameType, inner: FrameType) -> bool:
    """A handler is given the frame that it interrupts, perhaps as the last of its *arguments."""
    return any(
        value is outer or (isinstance(value, tuple) and value and value[-1] is outer)
        for value in inner.f_locals.values()
    )
