"""The client that fills the store, and then makes garbage of what it wrote."""

import time

from rig.processes import wait_for

from audit import keys
from audit.record import ASIDE, error_word
from audit.recorder import examples
from audit.recorder.client import PATIENT, Client, World

PREFIX = keys.SCRATCH + "filler/"
SIZE = 1 << 19


class Filler(Client):
    patiences = (PATIENT,)

    def __init__(self, world: World) -> None:
        super().__init__(world, f"filler-{ASIDE}-{time.monotonic():.0f}")
        self._pin = self.pin_latest()[0]
        self._written: list[str] = []

    def fill(self) -> None:
        """Returns once the store has been full for 3 s, which is longer than a burst makes it."""
        refused_since = time.monotonic()

        def stays_full() -> bool:
            nonlocal refused_since
            if self._put(SIZE) != "FULL" or self.info().get("store") != "full":
                refused_since = time.monotonic()
            return time.monotonic() - refused_since > 3

        if not wait_for(stays_full, every=0.005):
            raise TimeoutError("the store did not fill")

    def use(self, times: int) -> None:
        """Does what must go on in a full store."""
        for _ in range(times):
            self.move()
            pin = self.settle(["PIN", "LATEST", 5], ["FULL"])
            examples.note(self, "full", "PIN", None, error_word(pin))
            if not error_word(pin):
                self._expect("REPIN", pin[0], 5)
                self._expect("UNPIN", pin[0])
            self._expect("DEL", self._written.pop())
            time.sleep(0.5)

    def free(self) -> None:
        self._expect("UNPIN", self._pin)
        garbage = list(self._written)
        self._expect("DEL", *garbage)
        since = time.monotonic()
        taken: list[bool] = []

        def has_room() -> bool:
            """For more than a reserve that shrinks could have made."""
            taken.append(not self._put(SIZE))
            return sum(taken) >= len(garbage) / 2 and self.info().get("store") == "ok"

        freed = wait_for(has_room, 60, every=0.005)
        self.world.journal.event("freed", since=since, freed=freed)

    def _put(self, size: int) -> str | None:
        key = PREFIX + str(next(self.serial))
        word = error_word(self.ask("PUT", key, self.value(size)))
        if word != "FULL":
            self._written.append(key)
        return word

    def _expect(self, name: str, *arguments: str | int) -> None:
        word = error_word(self.settle([name, *arguments], ["FULL", "NOPIN"]))
        examples.note(self, "full", name, None, word)
