"""The nodes' wall clocks, which go wrong on a schedule of their own, during the other faults."""

import asyncio
import mmap
import random
import time
from collections.abc import Callable
from pathlib import Path

from .history import SECOND, Recorder, WrongClock, now
from .system import call

# Past the retention, past the life of a pin or token, and past what S3 allows in a signature.
_ERRORS = (3 * SECOND, 90 * SECOND, 7200 * SECOND)


class WallClocks:
    def __init__(self, directory: Path, nodes: list[str]) -> None:
        self._directory = directory
        self._library = directory / "wall_clock.so"
        self._errors = {}
        directory.mkdir()
        for node in nodes:
            (directory / node).write_bytes(bytes(8))
            with (directory / node).open("r+b") as file:
                self._errors[node] = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    async def build(self) -> None:
        source = Path(__file__).with_name("wall_clock.c")
        await call("gcc", "-O2", "-shared", "-fPIC", "-o", self._library, source)

    def of(self, node: str) -> list[str]:
        """Put before a command, runs it on the node's clock."""
        return ["env", f"LD_PRELOAD={self._library}", f"WALL_CLOCK_ERROR={self._directory / node}"]

    async def go_wrong(
        self, recorder: Recorder, seed: int, leader: Callable[[], str], newest_ts: Callable[[], int]
    ) -> None:
        """Runs for ever. It starts with a jump of every clock, which the cluster must follow."""
        dice = random.Random(seed)
        nodes = list(self._errors)
        agreed = dice.choice(_ERRORS[1:])
        victims, error = nodes, agreed
        while True:
            await asyncio.sleep(dice.uniform(4, 12))
            start = now()
            for node in victims:
                self._errors[node][0] = error
            await asyncio.sleep(dice.uniform(2, 6))
            recorder.add(WrongClock(victims, error, start, now()))
            # The cluster's clock never steps back. Left ahead, it would not step after a stall.
            agreed = max(agreed, newest_ts() - time.time_ns() // 1000)
            for node in nodes:
                self._errors[node][0] = agreed
            victims = dice.choice(([leader()], [dice.choice(nodes)], nodes))
            error = agreed + dice.choice((-1, 1)) * dice.choice(_ERRORS)
