"""Timings, and what other clients of the same thread felt meanwhile."""

import contextlib
import multiprocessing
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .wire import Command, Wire, frames

_PAUSE_S = 0.0005


@dataclass
class Timing:
    name: str
    seconds: float = 0
    # The longest waits of a bystander's PING, and of its LATEST read, which needs the leader too.
    waits: tuple[float, ...] = ()


@dataclass(frozen=True)
class Case:
    timing: Timing
    yardstick: Timing

    HEADER = (
        "| Case | ms | Yardstick | ms | Ratio | PING waited | LATEST waited |\n"
        "| --- | --- | --- | --- | --- | --- | --- |"
    )

    @property
    def ratio(self) -> float:
        return self.timing.seconds / self.yardstick.seconds

    def __str__(self) -> str:
        cells = [self.timing.name, _ms(self.timing.seconds), self.yardstick.name]
        cells += [_ms(self.yardstick.seconds), f"{self.ratio:.2f}", *map(_ms, self.timing.waits)]
        return f"| {' | '.join(cells)} |"


Cases = Iterator[Case]


def _ms(seconds: float) -> str:
    return f"{seconds * 1000:.0f}" if seconds >= 0.1 else f"{seconds * 1000:.3g}"


def _stand_by(address: str, command: Command, longest: Any) -> None:
    wire, request = Wire(address), frames([command])
    with contextlib.suppress(ConnectionError):
        while True:
            began = time.perf_counter()
            wire.exchange(request)
            longest.value = max(longest.value, time.perf_counter() - began)
            time.sleep(_PAUSE_S)


class Stopwatch:
    """Keeps two bystanders on a node, each in a process, so that this one's work spares them."""

    def __init__(self, address: str, cleanup: contextlib.ExitStack) -> None:
        self._longest: list[Any] = []
        for command in (["PING"], ["GETAT", "LATEST", "bystander"]):
            longest = multiprocessing.RawValue("d")
            process = multiprocessing.Process(target=_stand_by, args=(address, command, longest))
            process.start()
            cleanup.callback(process.join)
            cleanup.callback(process.kill)
            self._longest.append(longest)

    @contextlib.contextmanager
    def __call__(self, name: str) -> Iterator[Timing]:
        timing = Timing(name)
        for longest in self._longest:
            longest.value = 0
        began = time.perf_counter()
        yield timing
        timing.seconds = time.perf_counter() - began
        time.sleep(2 * _PAUSE_S)  # A bystander's reply may come just after ours.
        timing.waits = tuple(longest.value for longest in self._longest)
