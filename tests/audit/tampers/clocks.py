"""Broken promises about wrong and frozen clocks."""

from audit.checker.reads import Read
from audit.checker.writes import Outcome
from audit.record import Request
from audit.tampers.forgery import Forgery, breaks, middle

SECOND = 10**6


def _undoubted_date(f: Forgery) -> Read:
    def undoubted(read: Read) -> bool:
        return read.dated and f.real.dates.sure(read.asked or 0, read.request.received)

    return f.read("GETAT", "at", undoubted)


@breaks("one-wrong-clock")
def first_node_sets_the_clock_ahead(f: Forgery) -> None:
    put = next(r for r in f.during("cold-start", 0, "PUT") if not r.error and len(r.args) == 3)
    f.change(put, reply=put.reply + 3600 * SECOND)


@breaks("one-wrong-clock")
def clock_falls_behind(f: Forgery) -> None:
    put = f.write("PUT", Outcome.ACKNOWLEDGED, lambda w: f.real.dates.sure(w.ts or 0, w.sent + 5))[
        1
    ]
    f.change(put, reply=put.reply - 2 * SECOND)


@breaks("dates-are-right")
def date_gives_an_earlier_state(f: Forgery) -> None:
    dates = f.real.dates
    read = _undoubted_date(f)
    f.rewind(read, f.real.order.acknowledged.before(dates.time(read.asked or 0)) - 1)


@breaks("dates-are-right")
def date_gives_a_later_state(f: Forgery) -> None:
    read = _undoubted_date(f)
    time = f.real.dates.time(read.asked or 0) + 1.1
    f.rewind(read, min(ts for ts, write in f.real.ledger.commits.items() if write.sent > time))


@breaks("dates-are-served")
def sound_date_refused(f: Forgery) -> None:
    f.fail(_undoubted_date(f).request, "ERR")


@breaks("dates-resume")
def lone_node_stays_unsure(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("dates-served", since=f.real.timeline.events("dates-served")[0].at - 6)


@breaks("error-words")
def timestamp_refused_like_a_date(f: Forgery) -> None:
    f.fail(f.read("GETAT", "at", lambda read: not read.dated).request, "ERR")


@breaks("thawed-reads", "latest")
def thawed_node_trusts_its_lease(f: Forgery) -> None:
    """Spoils the first read of each thawed node."""
    for freeze in f.real.timeline.events("freeze"):
        reads = [read for read, _ in f.real.served("GETAT") if read.when == "LATEST"]
        due = [r for r in reads if r.request.node == freeze.node and r.request.sent > freeze.end]
        first = min(due, key=lambda read: read.request.sent)
        f.rewind(first, f.real.order.acknowledged.before(freeze.began))


@breaks("thawed-tokens")
def thawed_node_applies_a_write_again(f: Forgery) -> None:
    def left(request: Request) -> bool:
        return "operator" in request.connection and "TOKEN" in request.args

    freeze = middle(f.real.timeline.events("freeze"))
    for request in filter(left, f.real.requests):
        if request.node == freeze.node and freeze.start < request.sent < freeze.end:
            f.change(request, reply=f.real.ledger.timestamps[-1] + 1)
