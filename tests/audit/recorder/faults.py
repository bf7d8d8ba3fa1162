"""The faults, each of which lasts for the body of a `with` and is noted in the record."""

import random
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from audit.recorder.cluster import Cluster
from audit.recorder.processes import paused

Fault = AbstractContextManager[None]
WAYS = ("both", "in", "out", "reset")
NARROW_MEGABITS = {"in": 12, "both": 24}


class Faults:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self._cluster = cluster
        self._rng = rng

    def pause(self, node: str) -> Fault:
        return self._noted("pause", node, paused(self._cluster.nodes[node].process))

    def freeze(self, node: str, wall_too: bool) -> Fault:
        pause = self._noted("pause", node, self._cluster.nodes[node].frozen(wall_too))
        return self._noted("freeze", node, pause)

    def down(self, nodes: list[str], number: signal.Signals, *caches: str) -> Fault:
        """The nodes come back with the given fates of their caches, dealt in turn."""
        action = self._down(nodes, number, caches or ("kept",))
        return self._noted("down", nodes[0], action, nodes=nodes, how=number.name)

    def cut(self, node: str, others: list[str], way: str) -> Fault:
        action = self._cluster.network.cut(node, others, way)
        return self._noted("cut", node, action, others=others, how=way)

    def isolate(self, node: str, ways: tuple[str, ...] = WAYS) -> Fault:
        peers = [name for name in self._cluster.nodes if name != node]
        return self.cut(node, peers, self._rng.choice(ways))

    def narrow(self, node: str, way: str) -> Fault:
        action = self._cluster.network.narrow(node, way, NARROW_MEGABITS[way])
        return self._noted("narrow", node, action, how=way)

    def lose_store(self, node: str) -> Fault:
        how = self._rng.choice(self._cluster.store.losses)
        return self._noted("store-lost", node, self._cluster.store.lost_by(node, how), how=how)

    def outage(self) -> Fault:
        how = self._rng.choice(self._cluster.store.outages)
        return self._noted("outage", None, self._cluster.store.outage(how), how=how)

    def staged(self, situation: str, node: str | None, fault: Fault, **details: Any) -> Fault:
        """Marks a fault as one of the situations whose effects the docs spell out."""
        return self._noted(situation, node, fault, **details)

    @contextmanager
    def _noted(self, kind: str, node: str | None, fault: Fault, **details: Any) -> Iterator[None]:
        """It surely held from `start` to `end`, and surely not before `began` or after `at`."""
        began = time.monotonic()
        with fault:
            start = time.monotonic()
            yield
            end = time.monotonic()
        self._cluster.journal.event(kind, node=node, began=began, start=start, end=end, **details)

    @contextmanager
    def _down(
        self, names: list[str], number: signal.Signals, caches: tuple[str, ...]
    ) -> Iterator[None]:
        nodes = [self._cluster.nodes[name] for name in names]
        for node in nodes:
            node.send_signal(number)
        for node in nodes:
            node.wait()
        yield
        for index, node in enumerate(nodes):
            node.change_cache(caches[index % len(caches)], self._rng)
        for node in nodes:
            node.start()
