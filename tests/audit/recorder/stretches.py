"""Clients that make and read what a scan may skip or read ahead: gaps, new rows and versions."""

import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice

from audit import keys
from audit.record import error_word
from audit.recorder.client import Client, World
from audit.recorder.flood import Bystander, Flood
from audit.recorder.readers import pages
from audit.recorder.wire import Argument, Command
from audit.recorder.writers import RESEND_WITHIN, commit

# Over the 4,096 deletes in a row from which a node looks for a gap by itself.
BATCH = 5000
VERSIONS = 1500
DEPTH = 150


class Landmarks:
    """Timestamps at which the queue and the ticker changed, from their writers to the surveyors."""

    def __init__(self) -> None:
        self.queue: deque[int] = deque(maxlen=16)
        self.ticker: list[int] = []


@contextmanager
def _pinned(client: Client) -> Iterator[None]:
    """It expires if a fault or a flood holds the client up, so that collection goes on."""
    pin = client.pin("LATEST", 10)
    yield
    if pin:
        client.insist("UNPIN", pin[0])


class Landscaper(Bystander):
    """Rests unpinned between rounds, so that the horizon passes what it made."""

    pause = 3
    patiences = (1.5,)

    def __init__(self, world: World, name: str, flood: Flood, landmarks: Landmarks) -> None:
        super().__init__(world, name, flood)
        self._landmarks = landmarks


class QueueKeeper(Landscaper):
    """Fills a part of a ring of keys, consumes it from its head, and puts keys back in the gap."""

    _head = 0

    def step(self) -> None:
        batch = [keys.queued(self._head + number) for number in range(BATCH)]
        self._head += BATCH
        with _pinned(self):
            self._commit("PUT", batch, 0.8)
            for _ in range(2):
                self._pop()
            cut = self.rng.choice([0, 300, 700])
            for part in filter(None, [batch[:cut], batch[cut:-3]]):
                self._commit("DEL", part, self.rng.choice([0, 0.1, 0.8]))
            # The ends of a gap, and of the sections of a table, are where a mistake would be.
            for _ in range(4):
                edges = [0, cut, 511, 512, 4095, 4096, BATCH - 4, self.rng.randrange(BATCH)]
                stray = keys.queued(self.rng.randrange(keys.QUEUE_KEYS))
                again = {batch[self.rng.choice(edges)], self.rng.choice([stray, stray + "+"])}
                self._commit("INSERT", sorted(again), self.rng.choice([0, 0.3, 0.8]))
                self._pop()
            self.rest(1)

    def _pop(self) -> None:
        if (page := self.get("RANGE", "LATEST", "PREFIX", keys.QUEUE, "LIMIT", 3)) and page[2]:
            self._commit("DELETE", [row[0] for row in page[2]], 0.1)

    def _commit(self, op: str, named: list[str], then_rest: float) -> None:
        value = [str(next(self.serial))] * (op in ("PUT", "INSERT"))
        ops: list[Argument] = [word for key in named for word in (op, key, *value)]
        if ts := self.insist(*commit(self, ops, "TOKEN", self.unique()), unless=["CONFLICT"]):
            self._landmarks.queue.append(ts)
        self.rest(then_rest)


class Ticker(Landscaper):
    """Gives one key a long history, and holds it while it moves from ingest into tables."""

    pause = 4

    def step(self) -> None:
        with _pinned(self):
            versions = self._put(keys.TICKERS)
            while len(versions) < VERSIONS and self.rest(0.05):
                versions += self._put([keys.TICKER] * DEPTH)
                self._landmarks.ticker = list(versions)
            self.rest(self.world.settings.retention)
            self.ask("HISTORY", keys.TICKER, "LIMIT", 2 * VERSIONS)

    def _put(self, named: list[str]) -> list[int]:
        waiting: list[Command] = [
            ["PUT", key, self.value(), "TOKEN", self.unique()] for key in named
        ]
        versions, deadline = [], time.monotonic() + RESEND_WITHIN
        while time.monotonic() < deadline:
            replies = self.pipeline(waiting)
            versions += [reply for reply in replies if not error_word(reply)]
            waiting = [w for w, reply in zip(waiting, replies, strict=True) if error_word(reply)]
            if not waiting:
                return versions
            self.move()
            time.sleep(0.5)
        raise TimeoutError(f"{self.name} kept getting errors for {waiting[0]}")


class Surveyor(Bystander):
    """Stays at one node, and reads the queue and the ticker on each side of their changes."""

    pause = 0.15

    def __init__(self, world: World, node: str, flood: Flood, landmarks: Landmarks) -> None:
        super().__init__(world, f"{node}-surveyor", flood, home=node)
        self._landmarks = landmarks

    def step(self) -> None:
        self.rng.choices([self._queue, self._ticker], [3, 1])[0]()

    def _when(self, landmarks: list[int]) -> Argument:
        if not landmarks or self.rng.random() < 0.3:
            return self.rng.choice(["LATEST", "LATEST", "RECENT", "-1s", "-2500ms"])
        return self.rng.choice(landmarks) - self.rng.randrange(2)

    def _options(self) -> list[Argument]:
        options = [word for word in ("REV", "KEYSONLY") if self.rng.random() < 0.4]
        return [*options, "LIMIT", self.rng.choice([1, 3, 10])]

    def _queue(self) -> None:
        when = self._when(list(self._landmarks.queue))
        bounds = {"PREFIX": keys.QUEUE}
        for word in ("FROM", "TO"):
            if self.rng.random() < 0.25:
                bounds[word] = keys.queued(self.rng.randrange(keys.QUEUE_KEYS))
        if self.rng.random() < 0.1:
            self.ask("DIGEST", when, *(word for bound in bounds.items() for word in bound))
        elif self.rng.random() < 0.02:
            self.pipeline([["SCAN", 0, "MATCH", keys.QUEUE + "*", "COUNT", 100], ["PING"]])
        else:
            for reply in islice(pages(self, when, bounds, self._options()), 3):
                if error_word(reply):
                    return

    def _ticker(self) -> None:
        when = self._when(self._landmarks.ticker)
        scan: Command = ["RANGE", when, "FROM", keys.TICKERS[0], "TO", keys.TICKERS[-1]]
        self.pipeline([["GETAT", when, *keys.TICKERS], [*scan, *self._options()]])


class Sprinter(Bystander):
    """Scans on one connection, and between pages sends other scans on from the same key.

    A node hands what it has read ahead to whichever request goes on from that key.
    """

    pause = 0.7

    def step(self) -> None:
        first = self.rng.randrange(keys.ROWS)
        ends, limit = (keys.row(first), keys.row(keys.ROWS - 1)), self.rng.choice([20, 60])
        if self.rng.random() < 0.15:
            ends, limit = (keys.DOCUMENTS[0], keys.DOCUMENTS[-1]), 2
        way = self.rng.sample(["REV"], self.rng.randrange(2))
        bounds = {"FROM": ends[0], "TO": ends[1]}
        for reply in islice(pages(self, "LATEST", bounds, [*way, "LIMIT", limit]), 8):
            if error_word(reply) or reply[1] is None:
                return
            if self.rng.random() < 0.3:
                self._cut_in(reply[0], reply[1], ends, limit)
            # Some pauses span a pickup.
            if not self.rest(self.rng.choices([0, 0.7], [9, 1])[0]):
                return

    def _cut_in(self, ts: int, cursor: str, ends: tuple[str, str], limit: int) -> None:
        whens: list[Argument] = ["LATEST", ts, ts - 2 * 10**6]
        ways = [["AFTER", cursor, "TO", ends[1]], ["BEFORE", cursor, "FROM", ends[0], "REV"]]
        only = self.rng.sample(["KEYSONLY"], self.rng.randrange(2))
        self.ask("RANGE", self.rng.choice(whens), *self.rng.choice(ways), *only, "LIMIT", limit)
