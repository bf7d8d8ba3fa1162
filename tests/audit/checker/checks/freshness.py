"""Promises about how new a read is, and about the order of one connection's commands."""

from collections import defaultdict
from typing import Any

from audit.checker.evidence import Evidence
from audit.checker.order import HighWater
from audit.checker.promise import Verdict, promise
from audit.checker.reads import Read
from audit.checker.timeline import CLOCK_RATE, STALENESS
from audit.record import Request


def _oldest_allowed(e: Evidence, read: Read) -> int:
    sent = read.request.sent
    if read.when == "RECENT":
        return e.order.acknowledged.before(sent - STALENESS)
    return e.ledger.last_commit(e.order.linearized.before(sent))


@promise()
def latest(e: Evidence, v: Verdict) -> None:
    """Tested by a read sent within 10 ms of an acknowledgement, or that a fault held up."""
    for read, ts in e.served():
        if read.when == "LATEST":
            request, oldest = read.request, _oldest_allowed(e, read)
            close = oldest > e.order.linearized.before(request.sent - 0.01)
            held = request.received - request.sent > 0.5
            v.expect(ts >= oldest, "misses", oldest, read, tested=close or held)


@promise()
def recent(e: Evidence, v: Verdict) -> None:
    """Tested by a read that was behind, or that the node refused."""
    for read in e.reads:
        if read.when == "RECENT" and read.ts is not None:
            oldest = _oldest_allowed(e, read)
            behind = read.ts < e.order.acknowledged.before(read.request.sent)
            v.expect(read.ts >= oldest, "misses", oldest, read, tested=behind)
        elif read.when == "RECENT" and read.request.error == "LAGGING":
            v.expect(True)


@promise()
def lag_is_honest(e: Evidence, v: Verdict) -> None:
    """An INFO's fields need not be of one instant, so the process's next INFO shows what it had."""
    previous: dict[object, tuple[Request, dict[str, Any]]] = {}
    for request, info in e.timeline.infos:
        life = e.timeline.life(request)
        if life in previous and previous[life][0].received < request.sent:
            claim, claimed = previous[life]
            lag = (min(claimed["lag_ms"], claimed["leader_lag_ms"]) + 1) / 1000 / CLOCK_RATE
            due = e.order.acknowledged.before(e.timeline.own_time(claim, STALENESS) - lag)
            behind = claimed["applied_ts"] < e.order.acknowledged.before(claim.sent)
            v.expect(info["applied_ts"] >= due, "misses", due, lag, claim, request, tested=behind)
        previous[life] = request, info


@promise()
def returning_node(e: Evidence, v: Verdict) -> None:
    changed = [change for change in e.timeline.events("cache") if change.fate != "kept"]
    for read, ts in e.served():
        node, started = e.timeline.life(read.request)
        if read.fresh and read.request.sent < started + 3:
            spoiled = any(c.node == node and 0 < started - c.at < 3 for c in changed)
            v.expect(ts >= _oldest_allowed(e, read), read, tested=spoiled)


@promise(nodes=3)
def thawed_reads(e: Evidence, v: Verdict) -> None:
    """Judges the reads that waited in a frozen node, and those of the 2 s after the thaw."""
    for freeze in e.timeline.events("freeze"):
        for read, ts in e.served():
            request = read.request
            here = request.node == freeze.node and read.fresh
            if here and freeze.began <= request.sent < freeze.at + 2:
                v.expect(ts >= _oldest_allowed(e, read), read, freeze)


@promise()
def connection_order(e: Evidence, v: Verdict) -> None:
    """Tested by a request sent before the one ahead of it was answered."""
    fresh = {read.request: ts for read, ts in e.served() if read.fresh}
    for requests in e.connections:
        for request in requests:
            earlier, later = e.order.earlier[request], e.order.later[request]
            pipelined = e.timeline.turn[request] > request.written
            if (ts := e.order.committed.get(request)) is not None:
                v.expect(earlier < ts < later, earlier, later, request, tested=pipelined)
            elif (ts := fresh.get(request)) is not None:
                v.expect(earlier <= ts < later, earlier, later, request, tested=pipelined)


@promise()
def plain_reads(e: Evidence, v: Verdict) -> None:
    """Places each read at the earliest timestamp that fits, which later reads must then reach."""
    linearized = HighWater()
    on_connection: dict[str, int] = defaultdict(int)
    reads = [read for read in e.reads if read.name in ("GET", "MGET") and not read.request.error]
    for read in sorted(reads, key=lambda read: read.request.received):
        request, named = read.request, read.request.args[1:]
        got = request.reply if read.name == "MGET" else [request.reply]
        first = max(_oldest_allowed(e, read), e.order.earlier[request])
        first = max(first, on_connection[request.connection])
        if read.when == "LATEST":
            first = max(first, linearized.before(request.sent))
        moments = e.ledger.moments(named, first, e.order.last(request))
        fits = [ts for ts in moments if [e.ledger.get(key, ts)[0] for key in named] == got]
        lately = any(e.ledger.changes(key, first - 10**5, first) for key in named)
        v.expect(fits, "fits none of", moments, read, tested=lately)
        if fits:
            on_connection[request.connection] = fits[0]
            if read.when == "LATEST":
                linearized.add(request.received, fits[0])


@promise()
def cursor_scans(e: Evidence, v: Verdict) -> None:
    for read in e.reads:
        if read.name == "SCAN" and (pages := _iteration(e, read.request)):
            request = read.request
            got = [key for page in pages for key in page.reply[1]]
            named = e.ledger.between(("PREFIX", request.args[3].removesuffix("*")))
            first = max(_oldest_allowed(e, read), e.order.earlier[request])
            moments = e.ledger.moments(named, first, e.order.last(request))
            fits = any([row[0] for row in e.ledger.rows(named, ts)] == got for ts in moments)
            changed = len(e.ledger.moments(named, first, e.order.last(pages[-1]))) > len(moments)
            v.expect(fits, got, read, tested=changed)


def _iteration(e: Evidence, start: Request) -> list[Request]:
    """The pages of a SCAN, or none unless it ran to its end."""
    requests = e.timeline.connections[start.connection]
    pages = []
    for request in requests[requests.index(start) :]:
        if request.args[0] != "SCAN" or request.error:
            break
        pages.append(request)
        if request.reply[0] == "0":
            return pages
    return []


@promise()
def checkpoint_covers(e: Evidence, v: Verdict) -> None:
    ends = {i["checkpoint_id"]: i["checkpoint_ts"] for _, i in e.timeline.infos}
    for request in e.answered("CHECKPOINT"):
        if request.reply in ends:
            newest = e.order.acknowledged.before(request.sent)
            v.expect(ends[request.reply] >= newest, ends[request.reply], "misses", newest, request)
