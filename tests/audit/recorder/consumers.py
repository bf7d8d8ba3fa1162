"""Clients that follow the change feed."""

import time

from audit import keys
from audit.record import error_word
from audit.recorder.flood import Bystander
from audit.recorder.wire import Argument

PREFIXES = ["hot/", "counter/", "row/00", "row/1", keys.RECEIPT, keys.TICKER, "document/0"]


class Consumer(Bystander):
    """Follows some keys for a while, and then rests for longer than the retention.

    Half of the time a cursor keeps its place meanwhile. Otherwise it begins at the horizon.
    """

    pause = 0.5

    def step(self) -> None:
        options: list[Argument] = ["PREFIX", self.rng.choice(PREFIXES)]
        options += ["LIMIT", self.rng.choice([5, 100, 1000])]
        options += [word for word in ("KEYSONLY", "WITHOLD") if self.rng.random() < 0.4]
        if self.rng.random() < 0.5:
            if horizon := self.info().get("horizon_ts"):
                self._follow(horizon + self.rng.choice([0, 3 * 10**5]), options)
        elif now := self.get("NOW"):
            name = self.unique()
            if self.get("CURSOR", "SET", name, self._follow(now, options)):
                self.rest(self.world.settings.retention + 2.5)
                self.move()
                if place := self.get("CURSOR", "GET", name):
                    self._follow(place, options)
            self.insist("CURSOR", "DEL", name)

    def _follow(self, since: int, options: list[Argument]) -> int:
        end = time.monotonic() + 1.5
        while self.rest(0.05) and time.monotonic() < end:
            block: list[Argument] = ["BLOCK", 100] if self.rng.random() < 0.3 else []
            reply = self.ask("CHANGES", since, *options, *block)
            if error_word(reply) == "TOOOLD":
                break
            if not error_word(reply):
                since = reply[0]
            if self.rng.random() < 0.2:
                self.move()
        return since
