"""What all clients share: a connection that moves between nodes, and unique values."""

import itertools
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from typing import Any

from rig.processes import wait_for

from audit.record import CLOSED, Journal, Settings, error_word
from audit.recorder.wire import Argument, Command, Connection

# Long enough to see a node miss its 4 s by a wide margin.
PATIENT = 15.0


@dataclass(frozen=True)
class World:
    settings: Settings
    hosts: dict[str, str]
    journal: Journal
    stop: Event


class Client:
    """With a `home` it stays at that node. Without, it moves now and then, and after errors."""

    pause = 0.02  # The mean time between steps.
    # Giving up early leaves writes behind in paused and cut-off nodes.
    patiences: Sequence[float] = (0.7, 1.5, PATIENT)

    def __init__(self, world: World, name: str, home: str | None = None) -> None:
        self.world = world
        self.name = name
        self.rng = random.Random(f"{world.settings.seed} {name}")
        self.serial = itertools.count(1)
        self._home = home
        self._connection: Connection | None = None

    def step(self) -> None:
        raise NotImplementedError

    def run(self) -> None:
        while not self.world.stop.is_set():
            if not self._home and self.rng.random() < 0.03:
                self.move()
            self.step()
            time.sleep(self.rng.uniform(0, 2 * self.pause))

    def connect(self, node: str | None = None) -> Connection | None:
        node = node or self._home or self.rng.choice(list(self.world.hosts))
        patience = PATIENT if self._home else self.rng.choice(self.patiences)
        name = f"{self.name}.{next(self.serial)}"
        protocol = self.rng.choice([2, 3])
        try:
            host = self.world.hosts[node]
            return Connection(self.world.journal, name, node, host, patience, protocol)
        except OSError:
            time.sleep(0.02)
            return None

    def move(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self._connection = self._connection or self.connect()
        if not self._connection:
            return [{"error": CLOSED}] * len(commands)
        replies = self._connection.pipeline(commands)
        unwell = error_word(replies[-1]) in ("LAGGING", "NOLEADER", "UNKNOWN", "UNAVAILABLE")
        if self._connection.broken or (unwell and not self._home and self.rng.random() < 0.5):
            self.move()
        return replies

    def ask(self, *command: Argument) -> Any:
        return self.pipeline([command])[0]

    def get(self, *command: Argument) -> Any:
        """The reply, or None for an error."""
        reply = self.ask(*command)
        return None if error_word(reply) else reply

    def settle(self, command: Command, verdicts: Sequence[str]) -> Any:
        """Asks until it gets an answer or one of those errors. Each try is recorded."""
        replies = []

        def settled() -> bool:
            replies.append(self.ask(*command))
            return error_word(replies[-1]) in (None, *verdicts)

        if not wait_for(settled):
            raise TimeoutError(f"{self.name} kept getting {replies[-1]} for {command[0]!r}")
        return replies[-1]

    def insist(self, *command: Argument, unless: Sequence[str] = ()) -> Any:
        """The answer, or None for an error in `unless`."""
        reply = self.settle(command, unless)
        return None if error_word(reply) else reply

    def info(self) -> dict[str, Any]:
        return dict(self.get("INFO", "varve") or [])

    def pin(self, when: Argument, seconds: int) -> tuple[Any, int] | None:
        """Pins briefly and then renews, so that a PIN whose reply is lost soon expires."""
        pin = self.get("PIN", when, 4)
        if pin and self.insist("REPIN", pin[0], seconds, unless=["NOPIN"]):
            return pin[0], pin[1]
        return None

    def pin_latest(self) -> tuple[Any, int]:
        """Holds until UNPIN."""
        while True:
            self.insist("NOW")
            if pin := self.pin("LATEST", 3600):
                return pin

    def unique(self) -> str:
        return f"{self.name}:{next(self.serial)}"

    def value(self, size: int | None = None) -> bytes:
        size = self.rng.choice([0, 20, 200, 400]) if size is None else size
        return f"{self.unique()}:".encode() + self.rng.randbytes(size)
