"""Promises about scans that skip rows or read ahead. Each judges the pages that put it to work."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit import keys
from audit.checker.checks.exactness import difference, judge_page
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.reads import Read, covered, cursor_of

LONG_STRETCH = 4096
LONG_HISTORY = 1000


def queue_pages(e: Evidence) -> list[tuple[Read, int]]:
    return [(read, ts) for read, ts in e.served("RANGE") if keys.QUEUE in read.request.args]


def _crossing(e: Evidence, deletes: bool) -> Iterator[tuple[Read, int, int]]:
    """Each page and its timestamp, with each commit that put or deleted a long stretch under it."""
    stretches = {
        ts: sorted(bisect_left(e.ledger.keys, key) for key in write.effects)
        for ts, write in e.ledger.commits.items()
        if len(write.effects) > LONG_STRETCH and (None in write.effects.values()) == deletes
    }
    for read, ts in queue_pages(e):
        first, last = e.ledger.span(*covered(read.request))
        for commit, places in stretches.items():
            if bisect_left(places, last) - bisect_left(places, first) >= LONG_STRETCH:
                yield read, ts, commit


def over_gaps(e: Evidence) -> dict[Read, int]:
    """The deletes are within a retention of the page's timestamp, so they may still be stored."""
    retention = e.settings.retention * 10**6
    return {read: ts for read, ts, commit in _crossing(e, True) if 0 <= ts - commit < retention}


def past_new_rows(e: Evidence) -> dict[Read, int]:
    return {
        read: ts
        for read, ts, commit in _crossing(e, False)
        if ts < commit <= e.order.acknowledged.before(read.request.sent)
    }


def within_gaps(e: Evidence) -> Iterator[tuple[Read, int]]:
    """Pages due to show a key that a long stretch of deletes took, before or after they did."""
    taken: dict[str, list[int]] = defaultdict(list)
    for ts, write in e.ledger.commits.items():
        for key in write.effects if len(write.effects) > LONG_STRETCH else ():
            if write.effects[key] is None:
                taken[key].append(ts)
    retention = e.settings.retention * 10**6
    for read, ts in queue_pages(e):
        newest = e.order.acknowledged.before(read.request.sent)
        rows = e.ledger.scan(covered(read.request), ts)
        if any(ts - retention < at <= newest for row in rows for at in taken[str(row[0])]):
            yield read, ts


def deep_in_history(e: Evidence) -> Iterator[tuple[Read, int]]:
    """Reads of the ticker with many versions above their timestamp, or in the retention below."""
    versions = e.ledger.history(keys.TICKER)[0]
    for read, ts in e.served("GETAT", "RANGE"):
        if keys.TICKERS[0] in read.request.args:
            newest = bisect_right(versions, e.order.acknowledged.before(read.request.sent))
            if newest - bisect_left(versions, ts - e.settings.retention * 10**6) >= LONG_HISTORY:
                yield read, ts


def handed_over(e: Evidence) -> Iterator[tuple[Read, int]]:
    """Pages that went on from the key at which the connection's last page had stopped."""
    pages = [(r, ts) for r, ts in e.served("RANGE") if ".sprinter." in r.request.connection]
    for (before, _), (read, ts) in pairwise(pages):
        same = before.request.connection == read.request.connection
        if same and cursor_of(read.request.args) in (
            before.request.reply[1],
            cursor_of(before.request.args) or None,
        ):
            yield read, ts


@promise()
def scans_over_gaps(e: Evidence, v: Verdict) -> None:
    for read, ts in over_gaps(e).items():
        judge_page(e, v, read, ts)


@promise()
def gaps_hide_nothing(e: Evidence, v: Verdict) -> None:
    for read, ts in within_gaps(e):
        judge_page(e, v, read, ts)


@promise()
def scans_past_new_rows(e: Evidence, v: Verdict) -> None:
    for read, ts in past_new_rows(e).items():
        judge_page(e, v, read, ts)


@promise()
def long_history(e: Evidence, v: Verdict) -> None:
    """`history` judges the whole list of versions."""
    for read, ts in deep_in_history(e):
        if read.name == "RANGE":
            judge_page(e, v, read, ts)
        else:
            rows = [list(e.ledger.get(key, ts)) for key in keys.TICKERS]
            wrong = difference(read.request.reply[1], rows)
            v.expect(not wrong, wrong, read)


@promise()
def scans_read_ahead(e: Evidence, v: Verdict) -> None:
    for read, ts in handed_over(e):
        judge_page(e, v, read, ts)
