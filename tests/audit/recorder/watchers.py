"""Clients with one fixed job."""

import time
from typing import Any

from rig.ports import HTTP_OFFSET, PORT
from rig.processes import http_status, wait_for

from audit import keys
from audit.record import error_word
from audit.recorder.client import PATIENT, Client, World
from audit.recorder.readers import some_keys


class Sentry(Client):
    """Stays at one node and keeps asking one kind of thing, so that no fault goes unobserved."""

    pause = 0.1
    DUTIES = ("latest", "recent", "past", "write", "health")

    def __init__(self, world: World, node: str, duty: str) -> None:
        super().__init__(world, f"{node}-{duty}", home=node)
        self._node = node
        self._duty = getattr(self, f"_{duty}")

    def step(self) -> None:
        self._duty()

    def _latest(self) -> None:
        self.ask("GETAT", "LATEST", *self.rng.sample(keys.HOT, 2))

    def _recent(self) -> None:
        self.ask("GETAT", "RECENT", *self.rng.sample(keys.HOT, 2))

    def _past(self) -> None:
        if applied := self.info().get("applied_ts"):
            self.ask("GETAT", applied - self.rng.choice([0, 10**5, 10**6]), *some_keys(self))

    def _write(self) -> None:
        self.ask("PUT", self.rng.choice(keys.HOT), self.value())

    def _health(self) -> None:
        self.info()
        sent = time.monotonic()
        ready = http_status(self.world.hosts[self._node], PORT + HTTP_OFFSET, "/readyz")
        self.world.journal.event("readyz", node=self._node, sent=sent, status=ready)


class Administrator(Client):
    pause = 1.0
    patiences = (PATIENT,)

    def step(self) -> None:
        self.ask(self.rng.choice(["CHECKPOINT", "PINS"]))


class Historian(Client):
    """Reads every version of the traced keys, under a pin that it moves up after each round.

    In calm times the pin is younger than the retention, so it does not hold the horizon.
    """

    pause = 0.3
    patiences = (2.0,)

    def __init__(self, world: World) -> None:
        super().__init__(world, "historian")
        self._pin = self.pin_latest()

    def step(self) -> None:
        newer = self.pin_latest()
        for key in keys.TRACED:
            self._read_back(key, newer[1])
        self.insist("UNPIN", self._pin[0])
        self._pin = newer

    def _read_back(self, key: str, until: int) -> None:
        for limit in (30, 120, 1000, 100_000):
            versions = self._history(key, limit, until)
            if len(versions) < limit or versions[-1][0] <= self._pin[1]:
                return

    def _history(self, key: str, limit: int, until: int) -> Any:
        """A thawed node may be stale, so NOW must show that it has reached `until`."""
        replies: list[Any] = []

        def fresh() -> bool:
            replies[:] = self.pipeline([["NOW"], ["HISTORY", key, "LIMIT", limit]])
            return not any(map(error_word, replies)) and replies[0] >= until

        if not wait_for(fresh):
            raise TimeoutError(f"{self.name} kept getting {replies} for HISTORY")
        return replies[1]
