"""The requests that a client, its snapshots and their renewals have in common."""

import contextlib
import functools
import random
import secrets
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from . import errors
from ._attempts import Attempts
from ._changes import TimedChange, change
from ._doubts import Doubts
from ._high_water import HighWater
from ._router import LONGEST_READ_SECONDS, Router
from ._signals import own
from ._writer import write
from .values import Data, Pin, Row, When, Word, parse_nodes, when_word

# The extra time for DIGEST and CHECKPOINT, which a node need not answer within 4 s.
SLOW_SECONDS = 3600
# A renewal leaves a silent node after a third of its pin's life, within these bounds.
_LEAST_SILENCE_SECONDS = 2
_MOST_SILENCE_SECONDS = 10


class Session:
    """Tries each request for `patience` seconds. Threads may share it."""

    def __init__(self, router: Router, patience: float) -> None:
        self.seen = HighWater()
        self.doubts = Doubts(router, patience)
        self._router = router
        self._patience = patience

    def twin(self) -> "Session":
        """Another with the same cluster, which stays open when this one is closed."""
        return Session(self._router.twin(), self._patience)

    def one_for_each_node(self) -> list["Session"]:
        """Twins that each begin at another of the live nodes, in no particular order."""
        addresses = [node.address for node in parse_nodes(self.call("NODES"))]
        random.shuffle(addresses)
        return [Session(self._router.twin(address), self._patience) for address in addresses]

    def close(self) -> None:
        self._router.close()

    def call(self, *words: Word, slow: bool = False) -> Any:
        busy_seconds = SLOW_SECONDS if slow else LONGEST_READ_SECONDS
        return self._router.call(words, Attempts(self._patience), busy_seconds=busy_seconds)

    def now(self) -> int:
        self.doubts.outwait()
        return self.seen.reach(int(self.call("NOW")))

    def send_ahead(
        self, words: Sequence[Word], can_shrink: bool
    ) -> contextlib.AbstractContextManager[Callable[[], Any]]:
        return self._router.send_ahead(words, can_shrink, self._patience)

    def read(
        self,
        command: Word,
        when: Word,
        *words: Word,
        slow: bool = False,
        keys: Sequence[bytes] = (),
    ) -> Any:
        """For a command whose reply begins with the timestamp that it was read at.

        The owner of its `keys` is asked first.
        """
        least = self._least(when)
        reply = keys and self._router.ask_owner([command, when, *words], keys)
        reply = reply or self.call(command, when, *words, slow=slow)
        if reply[0] < least:
            reply = self.call(command, least, *words, slow=slow)
        self.seen.reach(reply[0])
        return reply

    def change(self, words: Sequence[Word], *, repeatable: bool, busy_seconds: float = 0) -> Any:
        """For a command with no token or deadline."""
        attempts = Attempts(self._patience, repeatable=repeatable)
        return change(self._router, words, attempts, busy_seconds=busy_seconds)

    def timed(self, call: Callable[[TimedChange], Any]) -> Any:
        """Runs the whole of a call that changes the cluster with no token."""
        self.doubts.outwait()
        timed = TimedChange(self._router, self._patience, self.doubts)
        return timed.guard(functools.partial(call, timed))

    def write(self, words: list[Word], token: Data | None) -> int:
        self.doubts.outwait()
        return write(self._router, words, token, self._patience, self.seen, self.doubts)

    def get_many(self, keys: Iterable[Data], at: When) -> list[Row | None]:
        if isinstance(keys, str | bytes):
            raise TypeError("get_many takes a list of keys")
        names = [key.encode() if isinstance(key, str) else key for key in keys]
        entries = self.read("GETAT", when_word(at), *names, keys=names)[1] if names else []
        return [
            None if value is None else Row(name, value, version)
            for name, (value, version) in zip(names, entries, strict=True)
        ]

    def pin(self, at: When, seconds: int, timed: TimedChange | None = None) -> Pin:
        send: Callable[..., Any] = self.call
        if timed:
            send = timed.send
        least = self._least(when_word(at))
        pin_id, ts = send("PIN", when_word(at), seconds, "TOKEN", secrets.token_hex(16))
        if timed:
            timed.outwait_renewing(pin_id, seconds)
        if ts < least:
            try:
                return self.pin(least, seconds, timed)
            finally:
                try:
                    self.unpin(pin_id)
                except own(errors.VarveError):  # It then expires by itself.
                    pass
        return Pin(pin_id, self.seen.reach(ts), seconds)

    def repin(self, pin_id: int, seconds: int) -> None:
        """For a snapshot. A late copy does it no harm, and a refusal after a freeze would."""
        # It never waits for memory, and a pin cannot wait for a node that only seems busy.
        silence = min(max(seconds / 3, _LEAST_SILENCE_SECONDS), _MOST_SILENCE_SECONDS)
        attempts = Attempts(self._patience, silence_seconds=silence)
        self._router.call(["REPIN", pin_id, seconds], attempts)

    def unpin(self, pin_id: int) -> None:
        self.change(["UNPIN", pin_id], repeatable=True)

    def _least(self, when: Word) -> int:
        """The oldest timestamp that will do. A read that names its own waits for no write."""
        if not isinstance(when, int):
            self.doubts.outwait()
        return self.seen.least(when, self.now)
