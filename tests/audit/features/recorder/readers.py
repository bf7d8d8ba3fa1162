"""Clients that filter, make and drop indexes, and follow the feed."""

import time

from audit.features import names
from audit.features.recorder.writers import DOCUMENT_KEYS, NUMBERS, STATES, some_keys
from audit.record import error_word
from audit.recorder.client import Client, World
from audit.recorder.wire import Argument

_VALUES = {
    "s": [state for state in STATES if state != "[]"] + ["held"],
    "n": NUMBERS[:14],
    "d.z": [*map(str, range(9))],
}
_PASSING_INDEXES = {
    "states": [names.DOCUMENTS, "ON", "s"],
    "pairs": [names.DOCUMENTS, "ON", "s", "d.z"],
    "zones": [names.ALL, "ON", "d.z"],
}


def scan(client: Client, when: Argument, *options: Argument) -> bool:
    """Reads every page, at any nodes. False if the timestamp was too old."""
    place: list[Argument] = []
    while page := client.insist("RANGE", when, *place, *options, unless=["TOOOLD"]):
        when, last = page[:2]
        if last is None:
            return True
        place = ["BEFORE" if "REV" in options else "AFTER", last]
        if client.rng.random() < 0.2:
            client.move()
    return False


def search(client: Client, when: Argument) -> None:
    """Most searches have an equality that an index can serve."""
    rng = client.rng
    (digits,) = rng.choices([0, 1, 2], [1, 8, 20])
    prefix = some_keys(rng, names.DOCUMENTS, DOCUMENT_KEYS, 1)[0][: len(names.DOCUMENTS) + digits]
    options: list[Argument] = ["PREFIX", prefix, "LIMIT", rng.choice([7, 50, 1000])]
    for field in rng.sample(sorted(_VALUES), rng.choice([1, 1, 2, 3])):
        op = "=" if rng.random() < 0.85 else rng.choice(["!=", "<", "<=", ">", ">="])
        options += ["WHERE", field, op, rng.choice(_VALUES[field]).encode()]
    options += rng.choice([[], [], ["KEYSONLY"], ["FIELDS", 2, "u", "d.z"], ["WITHEXPIRES"]])
    scan(client, when, *options, *rng.choice([[], ["REV"]]))


class Finder(Client):
    """Searches at the present, and back to just past the horizon."""

    def step(self) -> None:
        age = self.rng.uniform(0, self.world.settings.retention + 1.5)
        past = self.insist("NOW") - int(age * 1e6)
        search(self, self.rng.choice(["LATEST", "RECENT", past, past]))
        self.ask("RANGE", "LATEST", "PREFIX", names.COUNTERS, "WITHEXPIRES")


class PinnedFinder(Client):
    """Searches at one timestamp for twice the retention, and then lets the horizon catch up."""

    pause = 4

    def step(self) -> None:
        pin, ts = self.pin_latest()
        until = time.monotonic() + 2 * self.world.settings.retention
        while time.monotonic() < until:
            search(self, ts)
            time.sleep(0.02)
        self.insist("UNPIN", pin)


class IndexKeeper(Client):
    pause = 1.5

    def step(self) -> None:
        name = self.rng.choice(sorted(_PASSING_INDEXES))
        if self.rng.random() < 0.5:
            self.ask("INDEX", "DROP", name)
        self.ask("INDEX", "CREATE", name, "PREFIX", *_PASSING_INDEXES[name])
        self.ask("INFO", "varve", "counters")


class Feed(Client):
    """Follows every change from node to node, under a cursor."""

    def __init__(self, world: World) -> None:
        super().__init__(world, names.FEED)
        self._since = self._kept = self.insist("NOW")
        self.insist("CURSOR", "SET", names.FEED, self._since)

    def step(self) -> None:
        self._page("LIMIT", self.rng.choice([100, 2000]), "BLOCK", 200)
        if self._since > self._kept + 1_000_000:
            self.ask("CURSOR", "SET", names.FEED, self._since)
            self._kept = self._since
        if self.rng.random() < 0.01:
            time.sleep(2)

    def drain(self) -> None:
        while self._page():
            pass

    def _page(self, *options: Argument) -> bool:
        """Whether it had any change."""
        command = ["CHANGES", self._since, "PREFIX", names.ALL, "WITHOLD", "WITHEXPIRES", *options]
        reply = self.settle(command, ["TOOOLD"])
        if error_word(reply):
            raise RuntimeError(f"the cursor did not hold the feed's history: {reply}")
        self._since = reply[0]
        return bool(reply[1])
