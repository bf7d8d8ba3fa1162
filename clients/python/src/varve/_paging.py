"""RANGE's requests and replies."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from .values import KeyRange, Row, When, Word, when_word


class PageQuery(NamedTuple):
    keys: KeyRange
    at: When
    limit: int
    reverse: bool
    keys_only: bool

    def words(self) -> list[Word]:
        flags = ["REV"] * self.reverse + ["KEYSONLY"] * self.keys_only
        return ["RANGE", when_word(self.at), *self.keys.words(), "LIMIT", self.limit, *flags]

    def rest(self, last: bytes | None) -> KeyRange | None:
        """The keys that are left after a page whose `next` is `last`."""
        if last is None:
            return None
        if self.reverse:
            return self.keys._replace(to=None, before=last)
        return self.keys._replace(from_=None, after=last)


def parse_rows(rows: list[Any]) -> Iterator[Row]:
    return (Row(key, value or b"", version) for key, value, version in rows)
