"""Broken promises about scans that skip rows or read ahead."""

from collections.abc import Iterable

from audit import keys
from audit.checker.checks import stretches
from audit.checker.reads import Read, covered
from audit.tampers.forgery import Forgery, breaks, middle


def _add_an_absent_key(f: Forgery, reads: Iterable[Read]) -> None:
    page = middle(reads).request
    ts, following, rows = page.reply
    named = f.real.ledger.between(*covered(page))
    key = middle(key for key in named if not f.real.ledger.get(key, ts)[1])
    versions, values = f.real.ledger.history(key)
    rows = sorted([*rows, [key, values[0], versions[0]]], reverse="REV" in page.args)
    f.change(page, reply=[ts, following, rows])


def _drop_a_row(f: Forgery, pages: Iterable[tuple[Read, int]]) -> None:
    page = middle(read.request for read, _ in pages if read.request.reply[2])
    f.change(page, reply=[*page.reply[:2], page.reply[2][1:]])


@breaks("scans-over-gaps", "exact-pages")
def deleted_row_comes_back(f: Forgery) -> None:
    _add_an_absent_key(f, stretches.over_gaps(f.real))


@breaks("scans-past-new-rows")
def new_row_shows_early(f: Forgery) -> None:
    _add_an_absent_key(f, stretches.past_new_rows(f.real))


@breaks("gaps-hide-nothing")
def gap_hides_a_row(f: Forgery) -> None:
    _drop_a_row(f, stretches.within_gaps(f.real))


@breaks("scans-read-ahead")
def row_lost_in_the_handover(f: Forgery) -> None:
    _drop_a_row(f, stretches.handed_over(f.real))


@breaks("long-history")
def seek_lands_one_version_off(f: Forgery) -> None:
    read, ts = middle(
        (r, ts)
        for r, ts in stretches.deep_in_history(f.real)
        if r.name == "GETAT" and r.request.reply[1][1][1]
    )
    before, (_, version), after = read.request.reply[1]
    older = list(f.real.ledger.get(keys.TICKER, version - 1))
    f.change(read.request, reply=[ts, [before, older, after]])
