"""Turns requests into reads: when each asked to read, and what it was shown."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from audit.checker.writes import outside_transactions
from audit.record import Request

TIMED = ("GETAT", "RANGE", "DIGEST", "PIN")
PLAIN = ("GET", "MGET", "SCAN")
BOUNDS = ("FROM", "AFTER", "TO", "BEFORE", "PREFIX")


@dataclass(slots=True, eq=False)
class Read:
    request: Request
    when: str  # "LATEST", "RECENT", "at" or "ago"
    asked: int | None = None  # The timestamp for "at", or the microseconds for "ago".
    ts: int | None = None  # The timestamp in the reply.

    @property
    def name(self) -> str:
        return self.request.args[0]

    @property
    def fresh(self) -> bool:
        return self.when in ("LATEST", "RECENT")

    @property
    def dated(self) -> bool:
        return self.when == "at" and not self.request.args[1].isdigit()

    def __str__(self) -> str:
        return str(self.request)


def parse_reads(connection: list[Request]) -> Iterator[Read]:
    plain = "LATEST"
    for request, _ in outside_transactions(connection):
        name = request.args[0]
        if name in ("READONLY", "READWRITE") and not request.error:
            plain = "RECENT" if name == "READONLY" else "LATEST"
        elif name == "NOW":
            yield Read(request, "LATEST", ts=None if request.error else request.reply)
        elif name in TIMED:
            ts = None if request.error else request.reply[name == "PIN"]
            yield Read(request, *_when(request.args[1]), ts=ts)
        elif name in PLAIN and (name != "SCAN" or request.args[1] == "0"):
            yield Read(request, plain)


def bounds_of(args: list[str]) -> dict[str, str]:
    return {word: args[index + 1] for index, word in enumerate(args) if word in BOUNDS}


def cursor_of(args: list[str]) -> str:
    """The key that a RANGE goes on from, if any."""
    return bounds_of(args).get("BEFORE" if "REV" in args else "AFTER", "")


def covered(page: Request) -> list[tuple[str, str]]:
    """The bounds of the keys that an answered RANGE speaks for."""
    limits = [*bounds_of(page.args).items()]
    if (following := page.reply[1]) is not None:
        limits.append(("FROM" if "REV" in page.args else "TO", following))
    return limits


def _when(text: str) -> tuple[str, int | None]:
    if text in ("LATEST", "RECENT"):
        return text, None
    if text.isdigit():
        return "at", int(text)
    if text.startswith("-"):
        return "ago", int(text[1:].rstrip("ms")) * (1000 if text.endswith("ms") else 10**6)
    since_1970 = datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)
    return "at", since_1970 // timedelta(microseconds=1)
