"""Promises about keys that expire."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit import keys
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.record import LESSEE, Request


class Term(NamedTuple):
    """A version, and the timestamp at which it ends unless another comes first."""

    version: int
    end: int


def requests_by_key(e: Evidence) -> list[list[Request]]:
    """A key's requests come one after another, and none follows a write that is in doubt."""
    found = defaultdict(list)
    for name, requests in e.timeline.connections.items():
        for request in requests if LESSEE in name else []:
            for key in {word for word in request.args if word.startswith(keys.LEASE)}:
                found[key].append(request)
    return [sorted(requests, key=lambda request: request.sent) for requests in found.values()]


def answers(e: Evidence, *names: str) -> Iterator[tuple[Request, list[Term]]]:
    """Each request of those names that succeeded, and the terms of the writes before it."""
    for requests in requests_by_key(e):
        terms: list[Term] = []
        for request in requests:
            if request.args[0] in names and not request.error:
                yield request, terms
            if isinstance(request.reply, int):
                terms = [*terms, Term(request.reply, request.reply + int(request.args[-1]) * 1000)]


def version_at(terms: list[Term], ts: int) -> int:
    newest = max((term for term in terms if term.version <= ts), default=Term(0, 0))
    return newest.version if ts < newest.end else 0


@promise()
def expires_exactly(e: Evidence, v: Verdict) -> None:
    """Tested by a read at the last timestamp of a key's life, or at the first after it."""
    for read, terms in answers(e, "GETAT", "RANGE"):
        ts, rows = read.reply[0], read.reply[-1]
        shown = rows[0][-1] if rows else 0
        at_the_end = terms[-1].end - ts in (0, 1)
        # A page may end before it comes to the key.
        if rows or read.reply[1] is None:
            v.expect(shown == version_at(terms, ts), read, terms, tested=at_the_end)


@promise()
def expired_is_absent(e: Evidence, v: Verdict) -> None:
    """Tested by an INSERT that succeeded over a key which had expired."""
    for write, terms in answers(e, "INSERT", "UPDATE", "COMMIT"):
        inserts = write.args[0] == "INSERT"
        v.expect(bool(version_at(terms, write.reply)) != inserts, write, terms, tested=inserts)
