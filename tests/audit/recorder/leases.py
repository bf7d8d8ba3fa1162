"""Clients whose keys expire. A key has one writer, which leaves it once a write is in doubt."""

import time

from audit import keys
from audit.recorder.flood import Bystander
from audit.recorder.wire import Argument


class Lessee(Bystander):
    """Takes a key for a while, may renew it, and looks at it from any node around its end."""

    pause = 0.2

    def step(self) -> None:
        key = f"{keys.LEASE}{self.unique()}"
        millis = self.rng.choice([1, 30, 200, 800])
        value = self.value(self.rng.choice([20, 20, 6000]))
        if not (ts := self.get("PUT", key, value, "PX", millis)):
            return
        end = ts + millis * 1000
        for _ in range(self.rng.randrange(3)):
            time.sleep(self.rng.uniform(0, 1.5) * millis / 1000)
            self._look(key, end)
            writes: list[list[Argument]] = [
                ["COMMIT", "PEXPIRE", key, millis],
                ["INSERT", key, self.value(), "PX", millis],
                ["UPDATE", key, self.value(), "PX", millis],
            ]
            reply = self.ask(*self.rng.choice(writes))
            if isinstance(reply, int):
                end = reply + millis * 1000
            elif not reply["error"].startswith("CONFLICT"):
                return
        self._look(key, end)

    def _look(self, key: str, end: int) -> None:
        self.move()
        whens: list[Argument] = self.rng.sample(["LATEST", "RECENT", end - 1, end], 3)
        for when in whens:
            way = self.rng.sample(["REV", "KEYSONLY"], self.rng.randrange(3))
            self.pipeline([["GETAT", when, key], ["RANGE", when, "FROM", key, "TO", key, *way]])
