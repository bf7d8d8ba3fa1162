"""Clients that write."""

import threading
import time
from collections import deque

from audit import keys
from audit.record import error_word
from audit.recorder.client import Client, World
from audit.recorder.wire import Argument, Command

# A margin inside the 60 s for which a token is promised.
RESEND_WITHIN = 50


def commit(client: Client, ops: list[Argument], *options: Argument) -> Command:
    return ["COMMIT", *options, *ops, "PUT", keys.RECEIPT + client.unique(), client.unique()]


def load_rows(client: Client) -> None:
    for first in range(0, keys.ROWS, 1000):
        ops: list[Argument] = []
        for number in range(first, first + 1000):
            ops += ["PUT", keys.row(number), client.value()]
        client.insist(*commit(client, ops, "TOKEN", client.unique()))


class Writer(Client):
    """Sends Varve's own writes, and sends some again with their tokens."""

    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name)
        self._tokened: deque[tuple[float, Command]] = deque(maxlen=3000)

    def step(self) -> None:
        kinds = [self._single, self._decide, self._churn, self._resend, self._race, self._reuse]
        self.rng.choices(kinds, [8, 5, 3, 2, 1, 0.3])[0]()

    def send(self, command: Command) -> None:
        sent = time.monotonic()
        reply = self.ask(*command)
        if "TOKEN" not in command:
            return
        if error_word(reply) not in (None, "CONFLICT", "TOOOLD") and self.rng.random() < 0.7:
            self.move()
            self._send_again(sent, command)
        if len(command) < 30:
            self._tokened.append((sent, command))

    def token(self) -> list[Argument]:
        return ["TOKEN", self.unique()] if self.rng.random() < 0.4 else []

    def _when(self) -> str:
        return self.rng.choice(["LATEST", "RECENT", "-100ms", "-1s", "-2900ms"])

    def _single(self) -> None:
        key = self.rng.choice(keys.HOT)
        name = self.rng.choice(["PUT", "INSERT", "UPDATE", "DELETE"])
        command: list[Argument] = [name, key] if name == "DELETE" else [name, key, self.value()]
        if self.rng.random() < 0.5 and (read := self.get("GETAT", self._when(), key)):
            version = ["IFVERSION", read[1][0][1]] if name != "INSERT" else []
            command += self.rng.choice([version, ["READAT", read[0]]])
        self.send(command + self.token())

    def _decide(self) -> None:
        """Commits ops that were right as of a read, which may be seconds old."""
        # The first rows are changed often, but less often than hot keys.
        pool = self.rng.choice([keys.HOT, [keys.row(number) for number in range(400)]])
        named = self.rng.sample(pool, self.rng.randint(1, 4))
        if not (read := self.get("GETAT", self._when(), *named)):
            return
        ops: list[Argument] = []
        for key, (_, version) in zip(named, read[1], strict=True):
            put: list[Argument] = ["UPDATE" if version else "INSERT", key, self.value()]
            check: list[Argument] = ["CHECK", key, version]
            delete: list[Argument] = ["DELETE" if version else "DEL", key]
            ops += self.rng.choice([put, put, check, check + put, delete])
        read_at = self.rng.choice([[], [], ["READAT", read[0]], ["READAT", read[0] - 10**6]])
        self.send(commit(self, ops, *read_at, *self.token()))

    def _churn(self) -> None:
        """Deletes or rewrites a run of rows, under the cursors of scans."""
        first = self.rng.randrange(keys.ROWS)
        deleting = self.rng.random() < 0.35
        ops: list[Argument] = []
        for number in range(first, first + self.rng.choice([3, 20, 80])):
            key = keys.row(number)
            ops += ["DEL", key] if deleting else ["PUT", key, self.value()]
        self.send(commit(self, ops, *self.token()))

    def _resend(self) -> None:
        if self._tokened:
            self._send_again(*self.rng.choice(self._tokened))

    def _send_again(self, first_sent: float, command: Command) -> None:
        if time.monotonic() - first_sent < RESEND_WITHIN:
            self.ask(*command)

    def _race(self) -> None:
        """Sends one write to two nodes at once."""
        command: Command = ["PUT", self.rng.choice(keys.HOT), self.value(), "TOKEN", self.unique()]
        if other := self.connect():
            racer = threading.Thread(target=other.ask, args=command)
            racer.start()
            self.ask(*command)
            racer.join()
            other.close()

    def _reuse(self) -> None:
        """Gives a spent token to a different write."""
        key, token = self.rng.choice(keys.HOT), self.unique()
        if self.get("PUT", key, self.value(), "TOKEN", token):
            self.ask("PUT", key, self.value(), "TOKEN", token)


class DocumentWriter(Writer):
    pause = 0.25

    def step(self) -> None:
        size = self.rng.choices([20_000, 200_000, 1 << 20, keys.LARGEST_DOCUMENT], [8, 8, 3, 0.5])
        key = self.rng.choice(keys.DOCUMENTS)
        name = self.rng.choice(["PUT", "PUT", "PUT", "UPDATE", "INSERT", "DEL"])
        ops: list[Argument] = [name, key] if name == "DEL" else [name, key, self.value(size[0])]
        self.send(commit(self, ops, *self.token()))
        self._tokened.clear()


class TimedWriter(Writer):
    """Gives each commit a deadline, which may be past, near, or outlast a short fault."""

    pause = 0.1

    def __init__(self, world: World, name: str, option: str) -> None:
        super().__init__(world, name)
        self._option = option

    def step(self) -> None:
        if self.rng.random() < 0.1:
            self._resend()
        elif now := self.get("NOW"):
            deadline = now + self.rng.choice([0, 20_000, 500_000, 2_000_000, 6_000_000])
            ops: list[Argument] = ["PUT", keys.row(self.rng.randrange(400)), self.value()]
            self.send(commit(self, ops, "TOKEN", self.unique(), self._option, deadline))


class PlainWriter(Client):
    """Sends Redis's writes, transactions, and pipelines that mix reads with writes."""

    def __init__(self, world: World, name: str, number: int) -> None:
        super().__init__(world, name)
        self._number = number

    def step(self) -> None:
        self.rng.choices([self._single, self._transaction, self._mixture], [6, 2, 1])[0]()

    def _increment(self) -> Command:
        return ["INCRBY", self.rng.choice(keys.COUNTERS), next(self.serial) * 100 + self._number]

    def _single(self) -> None:
        key, other = self.rng.sample(keys.HOT, 2)
        value = self.value(0)
        commands: list[Command] = [
            ["SET", key, value, *self.rng.sample(["NX", "XX", "GET"], self.rng.randrange(2))],
            ["SETNX", key, value],
            [self.rng.choice(["MSET", "MSETNX"]), key, value, other, self.value()],
            [self.rng.choice(["DEL", "UNLINK", "GETDEL"]), key],
            self._increment(),
        ]
        # An abridged value cannot be sent back.
        if self.rng.random() < 0.4 and (old := self.get("GET", key)) and "…" not in old:
            commands = [["SET", key, value, "IFEQ", old], ["DELIFEQ", key, old]]
        self.ask(*self.rng.choice(commands))

    def _transaction(self) -> None:
        watched, first, second = self.rng.sample(keys.HOT, 3)
        watching = self.rng.random() < 0.6
        if watching and any(map(error_word, self.pipeline([["WATCH", watched], ["GET", watched]]))):
            self.move()
            return
        body: list[Command] = [
            ["GET", first],
            ["SET", first, self.value()],
            ["SET", second, self.value()],
        ]
        if error_word(self.pipeline([["MULTI"], *body, self._increment(), ["EXEC"]])[-1]):
            self.move()

    def _mixture(self) -> None:
        named = self.rng.sample(keys.HOT, 3)
        commands = []
        for key in self.rng.choices(named, k=self.rng.randint(2, 30)):
            choices: list[Command] = [
                [self.rng.choice(["PUT", "SET", "INSERT", "UPDATE"]), key, self.value()],
                self.rng.choice([["DELETE", key], self._increment()]),
                ["GETAT", self.rng.choice(["LATEST", "RECENT"]), key],
                self.rng.choice([["GET", key], ["MGET", *named]]),
                [self.rng.choice(["READONLY", "READWRITE"])],
            ]
            commands += self.rng.choices(choices, [8, 3, 2, 2, 0.5])
        self.pipeline([*commands, ["READWRITE"]])
