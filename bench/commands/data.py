"""Rows that are new for each seed, and unlike those of the main job."""

import itertools
import random
import string
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

T = TypeVar("T")
Rows = dict[bytes, bytes]


class Data(random.Random):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        letters = string.ascii_lowercase + string.digits
        words = ["".join(self.choices(letters, k=self.randint(2, 10))) for _ in range(300)]
        self._text = " ".join(self.choices(words, k=300_000)).encode()

    def keys(self, prefix: str, count: int) -> list[bytes]:
        """In no order. They differ from all other keys."""
        return [b"%b/%020x" % (prefix.encode(), self.getrandbits(80)) for _ in range(count)]

    def value(self) -> bytes:
        """A JSON object of 40 to 240 bytes."""
        start, size = self.randrange(len(self._text) - 200), self.randrange(10, 210)
        text = self._text[start : start + size].strip()
        return b'{"total":"%d","note":"%b"}' % (self.randrange(10**8), text)

    def rows(self, prefix: str, count: int) -> Rows:
        return {key: self.value() for key in self.keys(prefix, count)}


def pieces(items: Sequence[T], size: int) -> Iterator[Sequence[T]]:
    return (items[start : start + size] for start in range(0, len(items), size))


def flat(groups: Iterable[Iterable[T]]) -> list[T]:
    return list(itertools.chain.from_iterable(groups))
