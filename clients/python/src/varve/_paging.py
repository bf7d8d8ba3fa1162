"""RANGE's requests and replies."""

import json
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

from .values import Condition, KeyRange, Row, When, Word, when_word


class PageQuery(NamedTuple):
    keys: KeyRange
    at: When
    limit: int
    reverse: bool
    keys_only: bool
    filter: Sequence[Word] = ()  # As `filter_words` gives it.

    def words(self) -> list[Word]:
        flags = *["REV"] * self.reverse, *["KEYSONLY"] * self.keys_only, *self.filter
        return ["RANGE", when_word(self.at), *self.keys.words(), "LIMIT", self.limit, *flags]

    def rest(self, last: bytes | None) -> KeyRange | None:
        """The keys that are left after a page whose `next` is `last`."""
        if last is None:
            return None
        if self.reverse:
            return self.keys._replace(to=None, before=last)
        return self.keys._replace(from_=None, after=last)


def filter_words(where: Iterable[Condition], fields: Sequence[str] | None) -> list[Word]:
    words: list[Word] = []
    for condition in where:
        if isinstance(condition, str | bytes):
            raise TypeError("where takes a list of (field, op, value)")
        field, op, value = condition
        words += "WHERE", field, op, _scalar(value)
    if isinstance(fields, str | bytes):
        raise TypeError("fields takes a list of names")
    return words if fields is None else [*words, "FIELDS", len(fields), *fields]


def _scalar(value: object) -> str:
    if isinstance(value, float | Decimal) and not Decimal(value).is_finite():
        raise ValueError(f"JSON has no {value} to compare with")
    if isinstance(value, Decimal):
        return str(value)
    if not isinstance(value, str | int | float | None):
        raise TypeError(f"a field cannot be compared with {type(value).__name__}")
    return json.dumps(value, ensure_ascii=False)


def parse_rows(rows: list[Any]) -> Iterator[Row]:
    return (Row(key, value or b"", version) for key, value, version in rows)
