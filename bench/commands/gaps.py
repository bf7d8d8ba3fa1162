"""The first page of a queue whose head has been deleted, and of a scan behind newer rows."""

from collections.abc import Callable, Sequence
from typing import Any

from .data import pieces
from .rig import Rig, check
from .timing import Case, Cases, Timing
from .wire import frames, parse

PAGE_ROWS = 1000
REPEATS = 9


class _Queue:
    """A page of rows at each end, and between them those that a scan is to pass over."""

    def __init__(self, rig: Rig, count: int) -> None:
        rig.checkpoint()
        self.rig = rig
        self.prefix = b"%08x/" % rig.data.getrandbits(32)
        keys = [b"%b%09d" % (self.prefix, number) for number in range(count + 2 * PAGE_ROWS)]
        self.low, self.middle, self.high = (
            keys[:PAGE_ROWS],
            keys[PAGE_ROWS:-PAGE_ROWS],
            keys[-PAGE_ROWS:],
        )
        self.value = rig.data.value()
        self.at: str | int = "LATEST"
        self.put(self.low + self.high)

    def put(self, keys: Sequence[bytes]) -> None:
        self.rig.load(dict.fromkeys(keys, self.value))

    def delete(self, keys: Sequence[bytes]) -> None:
        self.rig.varve.pipeline(["DEL", *part] for part in pieces(keys, 1000))

    def page(self, name: str, keys: list[bytes], *options: str | bytes) -> Timing:
        """Goes on through any pages that come back short, until it has these keys."""
        rows: list[Any] = []
        seconds, at = 0.0, self.at
        words: list[Any] = ["PREFIX", self.prefix, "LIMIT", PAGE_ROWS, *options]
        while len(rows) < len(keys):
            request = frames([["RANGE", at, *words]])
            with self.rig.stopwatch(name) as timing:
                reply = self.rig.varve.exchange(request)
            seconds += timing.seconds
            at, words[-1], more = parse(reply)[0]
            rows += more
        check(name, [row[0] for row in rows[: len(keys)]], keys)
        return Timing(name, seconds, timing.waits)

    def median(self, name: str, keys: list[bytes], *options: str | bytes) -> Timing:
        timings = [self.page(name, keys, *options) for _ in range(REPEATS)]
        return sorted(timings, key=lambda timing: timing.seconds)[REPEATS // 2]


def _deleted(steps: str) -> Callable[[_Queue], None]:
    def arrange(queue: _Queue) -> None:
        for step in steps.split():
            if step == "checkpoint":
                queue.rig.checkpoint()
            else:
                (queue.put if step == "put" else queue.delete)(queue.middle)

    return arrange


def _spread(queue: _Queue) -> None:
    queue.put(queue.middle)
    for first in range(3):
        queue.rig.checkpoint()
        queue.delete(queue.middle[first::3])


def _too_new(flushed: bool) -> Callable[[_Queue], None]:
    def arrange(queue: _Queue) -> None:
        queue.at = queue.rig.varve("NOW")
        queue.put(queue.middle)
        if flushed:
            queue.rig.checkpoint()

    return arrange


LAYOUTS = {
    "deletes and rows in ingest": _deleted("put delete"),
    "deletes in ingest over a run": _deleted("put checkpoint delete"),
    "deletes in a newer run": _deleted("put checkpoint delete checkpoint"),
    "deletes and rows in one run": _deleted("put delete checkpoint"),
    "deletes in three layers": _spread,
    "newer rows in ingest": _too_new(flushed=False),
    "newer rows in a run": _too_new(flushed=True),
}


def gaps(rig: Rig) -> Cases:
    """A page behind 3,000 to 300,000 deleted or newer rows, beside a page behind none."""
    for layout, arrange in LAYOUTS.items():
        for count in map(rig.size, (3_000, 30_000, 300_000)):
            queue = _Queue(rig, count)
            arrange(queue)
            name = f"behind {count} {layout}"
            forward = (queue.high, "AFTER", queue.low[-1])
            first = queue.page(f"First RANGE {name}", *forward)
            none = queue.median("Behind none", queue.high, "AFTER", queue.middle[-1])
            yield Case(first, none)
            yield Case(queue.median(f"Later RANGE {name}", *forward), none)
            reverse = (queue.low[::-1], "REV", "KEYSONLY", "BEFORE", queue.high[0])
            yield Case(queue.median(f"RANGE REV KEYSONLY {name}", *reverse), none)
