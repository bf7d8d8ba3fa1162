"""Promises about what a read at a known timestamp returns."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise, zip_longest
from typing import Any

from audit import keys
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.reads import Read, bounds_of, covered, cursor_of


def difference(got: list[Any], expected: list[Any]) -> str | None:
    if got == expected:
        return None
    return next(f"got {a}, not {b}" for a, b in zip_longest(got, expected) if a != b)


def judge_page(e: Evidence, v: Verdict, read: Read, ts: int, tested: object = True) -> None:
    """A page holds exactly the rows up to its `next`. So exact pages make an exact scan."""
    args, (_, following, rows) = read.request.args, read.request.reply
    cursor, reverse = cursor_of(args), "REV" in args
    expected = e.ledger.scan(covered(read.request), ts)[:: -1 if reverse else 1]
    if "KEYSONLY" in args:
        expected = [[key, None, version] for key, _, version in expected]
    wrong = difference(rows, expected)
    if cursor and following and not (following < cursor if reverse else following > cursor):
        wrong = "next does not move on"
    if len(rows) > int(args[args.index("LIMIT") + 1]):
        wrong = "over the limit"
    v.expect(not wrong, wrong, read, tested=tested)


@promise()
def exact_points(e: Evidence, v: Verdict) -> None:
    for read, ts in e.served("GETAT"):
        named = read.request.args[2:]
        wrong = difference(read.request.reply[1], [list(e.ledger.get(key, ts)) for key in named])
        newest = e.order.acknowledged.before(read.request.sent)
        outdated = any(e.ledger.changes(key, ts, newest) for key in named)
        v.expect(not wrong, wrong, read, tested=outdated)


@promise()
def exact_timestamp(e: Evidence, v: Verdict) -> None:
    """`dates-are-right` judges the timestamp that a date was read at."""
    for read, ts in e.served():
        if read.when == "at" and not read.dated:
            v.expect(ts == read.asked, read)


@promise()
def exact_pages(e: Evidence, v: Verdict) -> None:
    for read, ts in e.served("RANGE"):
        judge_page(e, v, read, ts, tested=read.request.reply[2])


@promise()
def scans_across_pickups(e: Evidence, v: Verdict) -> None:
    """Tested by a page whose cursor is on a key deleted since, three or more pickups in."""
    adopted = defaultdict(list)
    for request, info in e.timeline.infos:
        adopted[request.node].append((request.received, info.get("checkpoint_id", 0)))
    for pages in e.scans:
        for read, ts in pages[1:]:
            request, samples = read.request, adopted[read.request.node]
            cursor = cursor_of(request.args)
            if e.ledger.get(cursor, e.order.acknowledged.before(request.sent))[0] is None:
                first = bisect_left(samples, (pages[0][0].request.received,))
                seen = {id for _, id in samples[first : bisect_left(samples, (request.sent,))]}
                judge_page(e, v, read, ts, tested=cursor.startswith("row/") and len(seen) > 3)


@promise(nodes=2)
def scans_across_nodes(e: Evidence, v: Verdict) -> None:
    for pages in e.scans:
        for (before, _), (read, ts) in pairwise(pages):
            if before.request.node != read.request.node:
                judge_page(e, v, read, ts)


@promise(nodes=2)
def digests(e: Evidence, v: Verdict) -> None:
    first: dict[object, Read] = {}
    for read, ts in e.served("DIGEST"):
        if (bounds := tuple(bounds_of(read.request.args).items())) == (("BEFORE", keys.LEASE),):
            continue  # It covers scratch keys. The check of backups uses it.
        rows = tuple(tuple(row) for row in e.ledger.scan(bounds, ts))
        count, digest = read.request.reply[1:]
        same_rows = first.setdefault((len(rows), hash(rows)), read)
        same_digest = first.setdefault(digest, read)
        right = count == len(rows) and same_rows is same_digest
        elsewhere = same_rows.request.node != read.request.node
        v.expect(right, f"{len(rows)} rows", read, same_rows, same_digest, tested=elsewhere)


@promise()
def history(e: Evidence, v: Verdict) -> None:
    for request in e.answered("HISTORY"):
        key, limit, got = request.args[1], int(request.args[3]), request.reply
        versions, values = e.ledger.history(key)
        moments = e.ledger.moments([key], e.order.first(request), e.order.last(request))
        ends = [bisect_right(versions, ts) for ts in moments]
        if not got:
            v.expect(
                any(end == 0 or values[end - 1] is None for end in ends), request, tested=False
            )
            continue
        end = bisect_right(versions, got[0][0])
        start = max(0, end - len(got))
        wrong = difference(got, [[versions[i], values[i]] for i in reversed(range(start, end))])
        if end not in ends:
            wrong = "does not start at the newest version"
        if len(got) < limit and start > 0:
            # The newest timestamp at which the key had a value that is left out.
            hidden = versions[start - (values[start - 1] is None)] - 1
            if e.young(hidden, request.received) or e.pins.hold(hidden, request.received):
                wrong = f"stops short of {hidden}, which is above the horizon"
        v.expect(not wrong and len(got) <= limit, wrong, request, tested=len(got) > 1)


@promise()
def damaged_store(e: Evidence, v: Verdict) -> None:
    """The other checks judge the answers that were given, and that the node stayed up."""
    for damage in e.timeline.events("damage"):
        for read in e.reads:
            if read.request.sent > damage.at and (word := read.request.error):
                v.expect(word in ("CORRUPT", "UNAVAILABLE"), read)
