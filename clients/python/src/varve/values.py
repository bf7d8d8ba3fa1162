"""What requests take and replies give. Timestamps and versions are microseconds since 1970."""

from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Literal, NamedTuple

# A key or a value. Text is sent as UTF-8, and replies always hold bytes.
Data = bytes | str
Word = bytes | str | int
# "LATEST", "RECENT", a timestamp, an instant, or how long ago: timedelta(seconds=30) or "-30s".
When = int | str | datetime | timedelta

# A field of a JSON object, one of = != < <= > >=, and what to compare the field with.
Condition = tuple[str, str, str | int | float | Decimal | bool | None]

# When a key ends: so long after its write commits, or at that instant. "KEEP" leaves it as it was.
Expiry = timedelta | datetime | Literal["KEEP"]

_MICROSECOND = timedelta(microseconds=1)
_MILLISECOND = timedelta(milliseconds=1)


def when_word(when: When) -> Word:
    if isinstance(when, timedelta):
        if when < timedelta():
            raise ValueError("a timedelta says how long ago, so it cannot be negative")
        return f"-{when // _MICROSECOND}us"
    if isinstance(when, datetime):
        if when.utcoffset() is None:
            raise ValueError("a datetime needs a time zone")
        return when.astimezone(UTC).isoformat()
    return when


def expiry_millis(expires: timedelta | datetime) -> int:
    """From the commit or from 1970, rounded up so that no key ends early."""
    if isinstance(expires, datetime):
        if expires.utcoffset() is None:
            raise ValueError("a datetime needs a time zone")
        expires -= datetime.fromtimestamp(0, UTC)
    if not isinstance(expires, timedelta):
        raise TypeError(f"an expiry is a timedelta or a datetime, not {expires!r}")
    return -(-expires // _MILLISECOND)


def expiry_words(expires: Expiry | None) -> list[Word]:
    if expires is None:
        return []
    if expires == "KEEP":
        return ["KEEPTTL"]
    return ["PXAT" if isinstance(expires, datetime) else "PX", expiry_millis(expires)]


def option_words(**options: Word | None) -> list[Word]:
    """Each option that is not None, after its name."""
    words: list[Word] = []
    for name, value in options.items():
        if value is not None:
            words += (name, value)
    return words


def parse_info(reply: bytes) -> dict[str, str]:
    return dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)


class Row(NamedTuple):
    key: bytes
    value: bytes
    version: int


class KeyRange(NamedTuple):
    """At most one lower bound and one upper. `from_` and `to` include their key."""

    prefix: Data | None = None
    from_: Data | None = None
    after: Data | None = None
    to: Data | None = None
    before: Data | None = None

    def words(self) -> list[Word]:
        return option_words(
            PREFIX=self.prefix, FROM=self.from_, AFTER=self.after, TO=self.to, BEFORE=self.before
        )


class Page(NamedTuple):
    """Some rows, perhaps none. `rest` is what is left to read at `ts`, or None at the end."""

    ts: int
    rows: list[Row]
    rest: KeyRange | None


class Change(NamedTuple):
    """A delete has no value."""

    version: int
    value: bytes | None


class Digest(NamedTuple):
    ts: int
    rows: int
    hex: str


class Pin(NamedTuple):
    id: int
    ts: int
    seconds_left: int


class Index(NamedTuple):
    name: str
    prefix: bytes
    fields: list[str]
    ready: bool


class Node(NamedTuple):
    name: str
    address: str
    role: str


def parse_nodes(reply: list[list[bytes]]) -> list[Node]:
    return [Node(*(word.decode() for word in node)) for node in reply]
