"""The nodes' wall clocks, which go wrong on a schedule of their own, during the other faults."""

import asyncio
import random
import time
from collections.abc import Callable
from pathlib import Path

from rig.clocks import Clock

from .history import SECOND, Recorder, WrongClock, now

# Past the retention, past the life of a pin or token, and past what S3 allows in a signature.
_ERRORS = (3 * SECOND, 90 * SECOND, 7200 * SECOND)


class WallClocks:
    def __init__(self, directory: Path, nodes: list[str]) -> None:
        directory.mkdir()
        self._clocks = {node: Clock(directory / node) for node in nodes}

    def of(self, node: str) -> list[str]:
        """Put before a command, runs it on the node's clock."""
        return self._clocks[node].prefix

    async def go_wrong(
        self, recorder: Recorder, seed: int, leader: Callable[[], str], newest_ts: Callable[[], int]
    ) -> None:
        """Runs for ever. It starts with a jump of every clock, which the cluster must follow."""
        dice = random.Random(seed)
        nodes = list(self._clocks)
        # The error that all clocks share, except while some victims have another.
        agreed = dice.choice(_ERRORS[1:])
        victims, error = nodes, agreed
        while True:
            await asyncio.sleep(dice.uniform(4, 12))
            start = now()
            for node in victims:
                self._clocks[node].set_wall_error(error / SECOND)
            await asyncio.sleep(dice.uniform(2, 6))
            recorder.add(WrongClock(victims, error, start, now()))
            # The cluster's timestamps never go back. So all clocks move up to the newest one, or
            # the wall clock would have no more effect on the cluster for the rest of the run.
            agreed = max(agreed, newest_ts() - time.time_ns() // 1000)
            for node in nodes:
                self._clocks[node].set_wall_error(agreed / SECOND)
            victims = dice.choice(([leader()], [dice.choice(nodes)], nodes))
            error = agreed + dice.choice((-1, 1)) * dice.choice(_ERRORS)
