"""Promises about the cluster's clock, judged by the recorder's, which is right."""

from audit.checker.dates import GRAIN, TOLERANCE
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.writes import Outcome

# The docs give no figure for "until another node joins".
SURE_WITHIN = 5


@promise(nodes=3)
def one_wrong_clock(e: Evidence, v: Verdict) -> None:
    """A lone node follows the earlier of two clocks, so only then may timestamps be behind."""
    starts = e.timeline.events("cold-start")
    for ts, write in e.ledger.commits.items():
        acks = write.told(Outcome.ACKNOWLEDGED)
        if acks and (received := min(ack.received for ack in acks)) < e.dates.outvoted:
            dated = e.dates.time(ts)
            ahead, behind = dated - received, write.sent - dated
            kept = ahead <= TOLERANCE and (behind <= TOLERANCE or e.dates.in_doubt(write.sent))
            alone = any(start.start < write.sent < received < start.end for start in starts)
            v.expect(kept, f"{ahead:.3f} s ahead of its reply", write, tested=alone)


@promise(nodes=3)
def dates_are_right(e: Evidence, v: Verdict) -> None:
    """Tested by a date about a cold start, that was answered or got ERR."""
    for read in e.reads:
        if read.dated and read.asked and read.request.received < e.dates.outvoted:
            time = e.dates.time(read.asked)
            if read.ts is not None:
                misses = read.ts < e.order.acknowledged.before(time)
                foresees = e.order.birth(read.ts) > time + GRAIN
                v.expect(not misses and not foresees, time, read, tested=e.dates.in_doubt(time))
            elif read.request.error == "ERR":
                v.expect(True)


@promise(nodes=3)
def dates_are_served(e: Evidence, v: Verdict) -> None:
    for read in e.reads:
        request = read.request
        if read.dated and read.asked and e.dates.sure(read.asked, request.received):
            v.expect(request.error != "ERR", read, tested=not request.error)
        elif read.when == "ago" and request.error == "ERR":
            age = (read.asked or 0) / 1e6
            since = request.sent - age
            in_doubt = e.dates.age_in_doubt(since, request.received - age)
            v.expect(in_doubt or not e.dates.even(since, request.received), read, tested=False)


@promise(nodes=3)
def dates_resume(e: Evidence, v: Verdict) -> None:
    for wait in e.timeline.events("dates-served"):
        leading = e.timeline.leading(wait.since, wait.at)
        in_time = e.timeline.stalls.within(SURE_WITHIN, wait.since, wait.at, leading)
        v.expect(in_time or e.dates.outvoted < wait.at, wait)
