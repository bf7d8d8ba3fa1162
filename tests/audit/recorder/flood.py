"""Clients that together offer more than a leader with a narrow link can carry."""

import multiprocessing
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from audit import keys
from audit.record import error_word
from audit.recorder.client import Client, World
from audit.recorder.readers import some_keys
from audit.recorder.wire import Command, Connection
from audit.recorder.writers import commit

# Under the 4 KiB from which a value goes straight to the store, and not through the leader.
BALLAST = 3900
TICK = 0.05


class Flood:
    """The director's hold on those clients, which have a process of their own."""

    def __init__(self) -> None:
        self.on = multiprocessing.Event()
        self.shed = multiprocessing.Event()

    def cast(self, world: World) -> list[Client]:
        names = list(world.hosts)
        return [
            client
            for node in sorted({*names[:2], names[-1]})
            for client in (
                OpenLoopWriter(world, f"{node}-open-writer", node, self),
                OpenLoopMixer(world, f"{node}-open-mixer", node, self),
                OpenLoopReader(world, f"{node}-open-reader", node, self),
                DeepWriter(world, f"{node}-deep-writer", node, self),
                DeepReader(world, f"{node}-deep-reader", node, self),
                PinKeeper(world, f"{node}-pin-keeper", node, self),
            )
        ]

    @contextmanager
    def rising(self) -> Iterator[None]:
        self.shed.clear()
        self.on.set()
        yield
        self.on.clear()


class Bystander(Client):
    """Starts nothing during a flood, whose narrow links are sized for the other clients."""

    def __init__(self, world: World, name: str, flood: Flood, home: str | None = None) -> None:
        super().__init__(world, name, home)
        self._flood = flood

    def rest(self, seconds: float) -> bool:
        """Gives whether to go on."""
        self.world.stop.wait(seconds)
        while self._flood.on.is_set() and not self.world.stop.wait(0.1):
            pass
        return not self.world.stop.is_set()

    def run(self) -> None:
        while self.rest(self.rng.uniform(0, 2 * self.pause)):
            if not self._home:
                self.move()
            self.step()


class Flooder(Client):
    def __init__(self, world: World, name: str, home: str, flood: Flood) -> None:
        super().__init__(world, name, home)
        self._flood = flood

    def run(self) -> None:
        while not self.world.stop.is_set():
            if self._flood.on.wait(0.5):
                self.step()
                time.sleep(self.pause)
            else:
                self.move()

    def flooding(self) -> bool:
        return self._flood.on.is_set() and not self.world.stop.is_set()

    def write(self) -> Command:
        """Each leaves a receipt. Most put their bulk in a few keys, so the data stays small."""
        if self.rng.random() < 0.1:
            name = self.rng.choice(["SET", "PUT", "INSERT"])
            return [name, keys.RECEIPT + self.unique(), self.value(BALLAST // 4)]
        ballast = f"{keys.SCRATCH}ballast/{self.rng.randrange(16)}"
        return commit(self, ["PUT", ballast, self.value(BALLAST)])


class OpenLoop(Flooder):
    """Sends at its own pace, whether or not it is answered."""

    def burst(self) -> list[Command]:
        raise NotImplementedError

    def step(self) -> None:
        if not (connection := self.connect()):
            return
        sender = threading.Thread(target=self._offer, args=[connection])
        sender.start()
        refused = False
        while sender.is_alive():
            for reply in connection.collect():
                if refused and isinstance(reply, int):
                    self._flood.shed.set()
                refused |= error_word(reply) == "OVERLOADED"
            time.sleep(0.005)
        connection.collect()
        connection.close()

    def _offer(self, connection: Connection) -> None:
        due = time.monotonic()
        while self.flooding() and not connection.broken:
            connection.send(self.burst())
            due += TICK
            time.sleep(max(0, due - time.monotonic()))


class OpenLoopWriter(OpenLoop):
    def burst(self) -> list[Command]:
        return [self.write() for _ in range(10)]


class OpenLoopMixer(OpenLoop):
    """Reads between its writes, in the one way that lets them go on overlapping."""

    def burst(self) -> list[Command]:
        key = self.rng.choice(keys.HOT)
        return [self.write(), ["PUT", key, self.value()], ["GETAT", "LATEST", key], self.write()]


class OpenLoopReader(OpenLoop):
    def burst(self) -> list[Command]:
        return [["GETAT", when, *some_keys(self)] for when in ("LATEST", "RECENT")]


class DeepWriter(Flooder):
    """Waits for each pipeline's answers. The deeper is past the 256 that mark a bulk load."""

    pause = 0.5

    def step(self) -> None:
        for depth in (32, 300):
            self.pipeline([self.write() for _ in range(depth)])
            time.sleep(self.pause)


class DeepReader(Flooder):
    pause = 3

    def step(self) -> None:
        first = self.rng.randrange(keys.ROWS)
        self.pipeline([["GETAT", "LATEST", keys.row(first + 61 * n)] for n in range(300)])


class PinKeeper(Flooder):
    """Keeps a pin that would expire during the flood, and reads at it."""

    def step(self) -> None:
        if not (pin := self.get("PIN", "LATEST", 5)):
            return
        while self.flooding() and error_word(self.ask("REPIN", pin[0], 5)) != "NOPIN":
            self.ask("GETAT", pin[1], *self.rng.sample(keys.HOT, 2))
            time.sleep(0.2)
        self.ask("UNPIN", pin[0])
