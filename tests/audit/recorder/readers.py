"""Clients that read."""

import time
from collections import deque
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

from audit import keys
from audit.record import error_word
from audit.recorder.client import Client, World
from audit.recorder.wire import Argument

YEAR = 365 * 86_400 * 10**6


def as_date(ts: int) -> str:
    return (datetime.fromtimestamp(0, UTC) + timedelta(microseconds=ts)).isoformat()


def true_date(seconds_ago: float) -> str:
    return as_date(int((time.time() - seconds_ago) * 1e6))


def some_keys(client: Client) -> list[str]:
    rows = [keys.row(client.rng.randrange(keys.ROWS)) for _ in range(3)]
    documents = [client.rng.choice(keys.DOCUMENTS)] if client.rng.random() < 0.08 else []
    return client.rng.sample(keys.TRACED, 3) + rows + documents


def pages(
    client: Client, when: Argument, bounds: dict[str, str], options: list[Argument]
) -> Iterator[Any]:
    """Yields each reply of a scan. After an error it asks for the same page, until TOOOLD."""
    while True:
        words = [word for bound in bounds.items() for word in bound]
        reply = client.ask("RANGE", when, *words, *options)
        yield reply
        if error_word(reply) == "TOOOLD" or (not error_word(reply) and reply[1] is None):
            return
        if not error_word(reply):
            inclusive, exclusive = ("TO", "BEFORE") if "REV" in options else ("FROM", "AFTER")
            bounds = {word: key for word, key in bounds.items() if word != inclusive}
            when, bounds[exclusive] = reply[:2]


class Reader(Client):
    """Reads in every way, at every kind of timestamp."""

    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name)
        self._timestamps: deque[int] = deque(maxlen=300)

    def step(self) -> None:
        kinds = {
            self._point: 10,
            self._plain: 5,
            self._near_horizon: 4,
            self._short_range: 3,
            self._by_date: 2,
            self._history: 0.5,
            self._cursor_scan: 0.4,
            self._digests: 0.2,
            self._ahead: 0.1,
        }
        self.rng.choices(list(kinds), list(kinds.values()))[0]()

    def _when(self) -> Argument:
        if not self._timestamps or self.rng.random() < 0.5:
            return self.rng.choice(["LATEST", "LATEST", "RECENT", "-1s", "-2950ms"])
        ts = self.rng.choice(self._timestamps) - self.rng.randrange(2)
        return self.rng.choice([str(ts), str(ts), as_date(ts)])

    def _point(self) -> None:
        if reply := self.get("GETAT", self._when(), *some_keys(self)):
            self._timestamps += [reply[0], reply[1][0][1] or reply[0]]

    def _by_date(self) -> None:
        self.ask("GETAT", true_date(self.rng.uniform(0, 4)), *self.rng.sample(keys.HOT, 3))

    def _plain(self) -> None:
        named = some_keys(self)
        read = self.rng.choice([["GET", named[0]], ["MGET", *named], ["NOW"]])
        self.pipeline([[self.rng.choice(["READONLY", "READWRITE", "READWRITE"])], read])

    def _near_horizon(self) -> None:
        if horizon := self.info().get("horizon_ts"):
            offsets = self.rng.sample([-(10**6), -1, 0, 0, 1, 10**4, 3 * 10**5], 3)
            self.pipeline([["GETAT", horizon + offset, *some_keys(self)] for offset in offsets])

    def _short_range(self) -> None:
        first = self.rng.randrange(keys.ROWS)
        lower = [self.rng.choice(["FROM", "AFTER"]), keys.row(first)]
        upper = [self.rng.choice(["TO", "BEFORE"]), keys.row(first + self.rng.randint(-3, 40))]
        bounds = self.rng.choices([lower + upper, ["PREFIX", "hot/"]], [3, 1])[0]
        options = [word for word in ("REV", "KEYSONLY") if self.rng.random() < 0.3]
        self.ask("RANGE", self._when(), *bounds, *options, "LIMIT", self.rng.randint(1, 50))

    def _history(self) -> None:
        self.ask("HISTORY", self.rng.choice(some_keys(self)[:6]), "LIMIT", 60)

    def _cursor_scan(self) -> None:
        prefix = self.rng.choice(["hot/", keys.row(self.rng.randrange(keys.ROWS))[:-2]])
        cursor = "0"
        while reply := self.get("SCAN", cursor, "MATCH", prefix + "*", "COUNT", 15):
            if (cursor := reply[0]) == "0":
                return
            time.sleep(0.02)

    def _digests(self) -> None:
        prefix = keys.row(self.rng.randrange(keys.ROWS))[:-3]
        if reply := self.get("DIGEST", self._when(), "PREFIX", prefix):
            self.move()
            self.ask("DIGEST", reply[0], "PREFIX", prefix)

    def _ahead(self) -> None:
        if now := self.get("NOW"):
            self.ask("GETAT", now + self.rng.choice([10**5, 10 * YEAR]), *some_keys(self))


class Scanner(Client):
    """Scans slowly at one timestamp, and changes node part way."""

    patiences = (1.5,)

    def __init__(self, world: World, name: str, seconds: float, pinned: bool) -> None:
        super().__init__(world, name)
        self._seconds = seconds
        self._pinned = pinned

    def step(self) -> None:
        if not self._pinned:
            if now := self.get("NOW"):
                self._scan(now)
        elif pin := self.pin(self.rng.choice(["LATEST", "-2s"]), int(self._seconds * 2) + 60):
            self._scan(pin[1])
            self.insist("UNPIN", pin[0])
            # Lets the retention, and not only pins, set the horizon.
            self.world.stop.wait(self.rng.uniform(0, 2 * self._seconds))

    def _scan(self, ts: int) -> None:
        limit = self.rng.choice([50, 100, 200])
        options: list[Argument] = ["LIMIT", limit, *self.rng.sample(["REV"], self.rng.randrange(2))]
        first = self.rng.choice([0, 0, keys.ROWS // 2])
        for _ in pages(self, ts, {"PREFIX": "row/", "FROM": keys.row(first)}, options):
            if self.world.stop.wait(self._seconds * limit / keys.ROWS):
                return
            if self.rng.random() < 0.05:
                self.move()


class Crowd(Client):
    """All rush for LATEST reads in the same seconds, since a node may serve many differently."""

    pause = 0.001

    def step(self) -> None:
        if time.monotonic() % 7 < 3:
            self.ask("GETAT", "LATEST", self.rng.choice(keys.HOT))
        else:
            time.sleep(0.1)
