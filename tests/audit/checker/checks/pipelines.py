"""Promises about pipelines whose commands are under way at once."""

from collections.abc import Iterator
from itertools import groupby
from operator import attrgetter
from typing import Any

from audit.checker.checks.exactness import difference
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.writes import UNSURE
from audit.record import UNREAD, Request

READS = ("GET", "MGET", "GETAT", "RANGE", "HISTORY")


def first_row(read: Request) -> tuple[str, Any] | None:
    """The first key that an answered read of the present names, and the value that it showed."""
    if read.error:
        return None
    match read.args, read.reply:
        case ["GET", key], value:
            return key, value
        case ["MGET", key, *_], [value, *_]:
            return key, value
        case ["GETAT", "LATEST" | "RECENT", key, *_], [_, [[value, _], *_]]:
            return key, value
        case ["HISTORY", key, *_], versions:
            return key, versions[0][1] if versions else None
        case ["RANGE", "LATEST" | "RECENT", "FROM", key, *options], [_, None, rows]:
            if "KEYSONLY" not in options:
                return key, rows[0][1] if rows and rows[0][0] == key else None
    return None


def overtaken(e: Evidence) -> Iterator[tuple[Request, Request]]:
    """Each read of the present, with the next write of its key that committed in that pipeline."""
    for requests in e.connections:
        if ".pipeliner" in requests[0].connection:
            for _, pipeline in groupby(requests, attrgetter("sent")):
                behind: dict[str, Request] = {}
                for request in reversed(list(pipeline)):
                    if request in e.order.committed:
                        behind[request.args[1]] = request
                    elif (row := first_row(request)) and row[0] in behind:
                        yield request, behind[row[0]]


def unread(e: Evidence) -> list[list[Request]]:
    return [requests for name, requests in e.timeline.connections.items() if UNREAD in name]


@promise()
def overtaken_reads(e: Evidence, v: Verdict) -> None:
    for read, write in overtaken(e):
        key, value = first_row(read) or ("", None)
        moments = e.ledger.moments([key], e.order.earlier[read], e.order.committed[write] - 1)
        v.expect(any(e.ledger.get(key, ts)[0] == value for ts in moments), read, write)


@promise()
def replies_in_order(e: Evidence, v: Verdict) -> None:
    """The other checks notice two replies that changed places, since each must fit its request."""
    for request in e.answered("ECHO"):
        v.expect(request.reply == request.args[1], request)


@promise()
def unread_replies(e: Evidence, v: Verdict) -> None:
    """Each connection has a key of its own, so what a read must show follows from its place."""
    for requests in unread(e):
        possible: set[str | None] = {None}
        for request in requests:
            if request.args[0] == "PUT" and request.error in (None, *UNSURE):
                possible = {request.args[2], *(possible if request.error else ())}
            elif row := first_row(request):
                v.expect(row[1] in possible, "not among", possible, request)
            if request.args[0] == "GETAT" and not request.error:
                ts, (_, document) = request.reply
                wrong = difference(document, list(e.ledger.get(request.args[3], ts)))
                v.expect(not wrong, wrong, request)
            if request.args[0] in READS:
                v.expect(request.error != "TOOOLD", request, tested=False)
