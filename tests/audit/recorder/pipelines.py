"""Clients whose pipelines have slow reads of every kind, with writes of the same keys behind."""

import time

from audit import keys
from audit.recorder.flood import Bystander
from audit.recorder.readers import some_keys
from audit.recorder.wire import Argument, Command


class Pipeliner(Bystander):
    """Its reads also name rows that are not in memory, so later commands finish first."""

    pause = 0.4

    def step(self) -> None:
        if not (now := self.get("NOW")):
            return
        named = self.rng.sample(keys.HOT, 2)
        writing = self.rng.choice([0, 0.15, 0.4])
        commands: list[Command] = [[self.rng.choice(["READONLY", "READWRITE", "READWRITE"])]]
        for key in self.rng.choices(named, k=self.rng.randint(4, 50)):
            commands += [self._write(key)] if self.rng.random() < writing else self._read(key, now)
        self.pipeline([*commands, ["ECHO", self.unique()]])

    def _write(self, key: str) -> Command:
        name = self.rng.choice(["PUT", "PUT", "SET", "INSERT", "UPDATE", "DELETE"])
        return [name, key] if name == "DELETE" else [name, key, self.value()]

    def _read(self, key: str, now: int) -> list[Command]:
        past = now - self.rng.randrange(2 * 10**6)
        whens: list[Argument] = ["LATEST", "LATEST", "LATEST", "RECENT", "-1s", past]
        when, cold = self.rng.choice(whens), some_keys(self)[3:]
        way = self.rng.sample(["REV", "KEYSONLY"], self.rng.randrange(2))
        choices: list[list[Command]] = [
            [["GETAT", when, key, *cold]],
            [["GETAT", when, key, *self.rng.sample(keys.HOT, 20)]],
            [["GETAT", when, key]],
            [["GET", key]],
            [["MGET", key, *cold]],
            [["RANGE", when, "FROM", key, "TO", key + "~", *way, "LIMIT", 5]],
            [["RANGE", when, "PREFIX", cold[0][:-2], *way, "LIMIT", 20]],
            [["HISTORY", key, "LIMIT", 5]],
            [["NOW"]],
            [["SCAN", 0, "MATCH", key[:5] + "*", "COUNT", 100], ["ECHO", self.unique()]],
            [["DIGEST", when, "PREFIX", "hot/"]],
        ]
        return self.rng.choices(choices, [5, 1, 2, 2, 3, 3, 2, 2, 1, 1, 0.2])[0]


class Dawdler(Bystander):
    """Leaves replies unread, at times for longer than the retention, with writes behind them.

    The delay is its own, so its requests are set aside from the checks of time and of errors.
    """

    pause = 1.5

    def step(self) -> None:
        if not (connection := self.connect()):
            return
        key = f"{keys.SCRATCH}unread/{next(self.serial)}"
        commands: list[Command] = [[self.rng.choice(["READONLY", "READWRITE", "READWRITE"])]]
        for document in self.rng.choices(keys.DOCUMENTS, k=self.rng.choice([10, 40])):
            when = self.rng.choice(["LATEST", "LATEST", "RECENT"])
            reads: list[Command] = [
                ["GET", key],
                ["MGET", key, document],
                ["RANGE", when, "FROM", key, "TO", key, "LIMIT", 1],
                ["HISTORY", key, "LIMIT", 1],
            ]
            commands += [["PUT", key, str(next(self.serial))], ["GETAT", when, key, document]]
            commands += self.rng.sample(reads, 2)
        connection.send([*commands, ["DEL", key]])
        time.sleep(self.rng.choice([0.2, 1, self.world.settings.retention + 1]))
        connection.collect()
        connection.close()
