"""Promises about the change feed and its cursors."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter

from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.reads import bounds_of
from audit.record import CONSUMER, Request


def sent_by_consumers(e: Evidence, *words: str) -> list[Request]:
    return [
        request
        for name, requests in e.timeline.connections.items()
        if CONSUMER in name
        for request in requests
        if tuple(request.args[: len(words)]) == words
    ]


def pages(e: Evidence) -> list[Request]:
    return [request for request in sent_by_consumers(e, "CHANGES") if not request.error]


@promise()
def exact_changes(e: Evidence, v: Verdict) -> None:
    """Tested by pages whose changes were older than a checkpoint, and so came from tables."""
    in_order: dict[str, list[tuple[int, str]]] = {}
    for page in pages(e):
        prefix, since, (until, shown) = bounds_of(page.args)["PREFIX"], page.args[1], page.reply
        if prefix not in in_order:
            named = e.ledger.between(("PREFIX", prefix))
            in_order[prefix] = sorted((ts, key) for key in named for ts in e.ledger.changes(key, 0))
        first, last = (
            bisect_right(in_order[prefix], ts, key=itemgetter(0)) for ts in (int(since), until)
        )
        expected = []
        for ts, key in in_order[prefix][first:last]:
            values = [e.ledger.get(key, ts)[0], e.ledger.get(key, ts - 1)[0]]
            value, old = ("" if text and "KEYSONLY" in page.args else text for text in values)
            expected.append([key, value, ts, *[old] * ("WITHOLD" in page.args)])
        flushed = shown and not e.young(shown[0][2], page.sent + 1)
        v.expect(shown == expected and until >= int(since), expected[:3], page, tested=flushed)


@promise()
def pages_of_changes(e: Evidence, v: Verdict) -> None:
    for page in pages(e):
        limit, (until, shown) = int(page.args[page.args.index("LIMIT") + 1]), page.reply
        if len(shown) > limit:
            v.expect(shown[limit - 1][2] == shown[-1][2], "passes its limit", page, tested=False)
        elif not shown:
            v.expect(until >= e.order.acknowledged.before(page.sent), "is stale", page)


def _lives(e: Evidence) -> Iterator[tuple[Request, list[Request], float]]:
    """Each cursor is set once. Gives that, its GETs, and when the first DEL was sent."""
    named = defaultdict(list)
    for request in sorted(sent_by_consumers(e, "CURSOR"), key=lambda request: request.sent):
        named[request.args[2]].append(request)
    for made, *later in named.values():
        removals = [request.sent for request in later if request.args[1] == "DEL"]
        if made.args[1] == "SET" and not made.error and removals:
            yield made, [request for request in later if request.args[1] == "GET"], removals[0]


@promise()
def cursors_hold(e: Evidence, v: Verdict) -> None:
    """Tested by a page that only a cursor or a pin kept possible."""
    asked = sent_by_consumers(e, "CHANGES")
    for made, gets, removed in _lives(e):
        place = int(made.args[3])
        for get in gets:
            v.expect(get.error or get.reply == place, made, get, tested=False)
        for request, info in e.timeline.infos:
            if request.received < removed:
                v.expect(info["horizon_ts"] <= place, made, request, tested=False)
        for page in asked:
            if int(page.args[1]) >= place and page.received < removed:
                old = not page.error and not e.young(int(page.args[1]), page.sent - 1)
                v.expect(page.error != "TOOOLD", made, page, tested=old)
