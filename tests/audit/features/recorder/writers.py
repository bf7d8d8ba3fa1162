"""Clients that write documents, counters and keys that will be reverted."""

import json
import random
import time
from collections.abc import Sequence

from rig.processes import wait_for

from audit.features import names
from audit.record import CLOSED, SILENCE, abridge, error_word
from audit.recorder.client import Client
from audit.recorder.wire import PASSWORD, Argument, Command, Connection

DOCUMENT_KEYS = 6000
UNDONE_KEYS = 3000
# Spellings that an index could wrongly tell apart, or wrongly take for one.
STATES = ['"held"', '"\\u0068eld"', '"Held"', '"gone"', '"é"', '""', "null", "true", '"true"', "[]"]
NUMBERS = ["1", "1.0", "10e-1", '"1"', '"1.0"', '"01"', "0", "-0", "9007199254740993"]
NUMBERS += ["9007199254740992", *map(str, range(2, 60))]
_DEADLINE = 6_000_000


def some_keys(rng: random.Random, prefix: str, among: int, count: int) -> list[str]:
    """One draw in ten falls on a thousandth of the keys, which have quiet neighbours."""
    return sorted(
        {f"{prefix}{int(among * rng.random() ** 3) * 7 % among:04}" for _ in range(count)}
    )


class Committer(Client):
    def lifetime(self) -> list[Argument]:
        options: list[list[Argument]] = [[], ["PX", self.rng.randint(1, 6000)], ["KEEPTTL"]]
        return self.rng.choices(options, [7, 2, 1])[0]

    def commit(self, ops: Sequence[Command], token: str | None = None) -> int | None:
        """Gives the timestamp, or None once no copy can commit."""
        command: list[Argument] = ["COMMIT", "TOKEN", token or self.unique()]
        command += ["MAXTS", self.insist("NOW") + _DEADLINE, *(word for op in ops for word in op)]
        ts = self._settle(command)
        if self.rng.random() < 0.05:
            self.move()
            if ts is None:
                # A refusal holds only for its own copy, so this one may commit.
                return self._settle(command)
            self.ask(*command)
        return ts

    def _settle(self, command: list[Argument]) -> int | None:
        words: list[str | None] = []
        reply = None

        def settled() -> bool:
            nonlocal reply
            reply = self.ask(*command)
            words.append(error_word(reply))
            in_doubt = {"UNKNOWN", CLOSED, SILENCE} & {*words}
            refusals = () if in_doubt else ("CONFLICT", "ERR")
            # Every copy gets NOPERM, or none does.
            return words[-1] in (None, "LATE", "NOPERM", *refusals)

        if not wait_for(settled):
            raise TimeoutError(f"{self.name} kept getting {reply}")
        return None if words[-1] else reply

    def document(self) -> bytes:
        """The record keeps the text of a long one, but for its padding."""
        choose = self.rng.choice
        fields = [f'"s":{choose(STATES)}', f'"n":{choose(NUMBERS)}']
        fields += [f'"d":{{"z":{self.rng.randrange(9)}}}', f'"s":{choose(STATES)}']
        kept = [field for field in fields if self.rng.random() < 0.8]
        text = "{" + ",".join([*kept, f'"u":{json.dumps(self.unique())}']) + "}"
        text += self.rng.choices(["", "x"], [30, 1])[0]
        # A value that just fills its allocation ends where the next object begins.
        sizes = [0, 32 * self.rng.randint(3, 16), 5000]
        value = text.encode().ljust(self.rng.choices(sizes, [70, 27, 3])[0])
        if "…" in abridge(value):
            self.world.journal.event("document", value=abridge(value), text=text)
        return value


class DocumentWriter(Committer):
    def step(self) -> None:
        count = self.rng.choices([1, 4, 150], [10, 10, 1])[0]
        keys = some_keys(self.rng, names.DOCUMENTS, DOCUMENT_KEYS, count)
        self.commit([self._op(key, conditional=count < 10) for key in keys])

    def _op(self, key: str, conditional: bool) -> Command:
        verbs = ["PUT", "DEL", "INSERT", "UPDATE", "PEXPIRE"]
        (verb,) = self.rng.choices(verbs, [8, 2, *[conditional] * 3])
        if verb == "DEL":
            return [verb, key]
        if verb == "PEXPIRE":
            return [verb, key, self.rng.randint(1, 6000)]
        return [verb, key, self.document(), *self.lifetime()]


class Adder(Committer):
    """Adds to counters beside a document. Some counters expire, overflow or stop being numbers."""

    def step(self) -> None:
        ops = [self._op(key) for key in some_keys(self.rng, names.COUNTERS, 40, 3)]
        (key,) = some_keys(self.rng, names.DOCUMENTS, DOCUMENT_KEYS, 1)
        self.commit([*ops, ["PUT", key, self.document()]])

    def _op(self, key: str) -> Command:
        amount = self.rng.randint(-(10**6), 10**6)
        ops: list[Command] = [
            ["INCRBY", key, amount],
            ["INCRBY", key, amount, "PX", self.rng.randint(1, 500)],
            ["DEL", key],
            ["PUT", key, self.rng.choice(["word", 2**63 - 1, -(2**63)]), "PX", 300],
        ]
        return self.rng.choices(ops, [90, 5, 3, 1])[0]


class Meddler(Committer):
    """Writes the keys that are being reverted."""

    def step(self) -> None:
        self.write(3)

    def write(self, count: int) -> None:
        self.commit(
            [
                ["DEL", key]
                if self.rng.random() < 0.2
                else [
                    "PUT",
                    key,
                    self.value(self.rng.choices([0, 5000], [50, 1])[0]),
                    *self.lifetime(),
                ]
                for key in some_keys(self.rng, names.UNDONE, UNDONE_KEYS, count)
            ]
        )


class User(Committer):
    """Logs in under its own name."""

    def connect(self, node: str | None = None) -> Connection | None:
        if connection := super().connect(node):
            connection.send([["AUTH", self.name, PASSWORD]])
        return connection

    def unpin_all(self) -> None:
        """The pin of a tool that was killed would hold the horizon for a minute."""
        for pin, *_ in self.insist("PINS"):
            self.insist("UNPIN", pin)


class Landlord(Committer):
    """Shares tokens with the tenant, and has it reach for what is not its own."""

    pause = 0.3

    def run(self) -> None:
        self._tenant = User(self.world, names.TENANT)
        super().run()

    def step(self) -> None:
        tenant, token = self._tenant, self.unique()
        add: Command = ["INCRBY", names.TENANTS + "count", 1]
        pin = self.pin("LATEST", 3600)
        self.commit([add], token)
        tenant.move()
        tenant.commit([add], token)
        tenant.commit([add, ["PUT", names.COUNTERS + "0000", 0]])
        tenant.ask("RANGE", "LATEST", "PREFIX", names.DOCUMENTS, "WHERE", "n", "=", 1)
        tenant.ask("CHANGES", "LATEST", "PREFIX", names.ALL)
        tenant.ask("INDEX", "DROP", names.LASTING_INDEX)
        if pin:
            tenant.ask("UNPIN", pin[0])
            time.sleep(self.pause)
            listed = tenant.insist("PINS")
            renewed = self.settle(["REPIN", pin[0], 60], ["NOPIN"])
            self.world.journal.event("foreign-pin", listed=listed, renewed=renewed)
            self.insist("UNPIN", pin[0])
