"""Promises about writes with NOTAFTER or MAXTS."""

from bisect import bisect_right
from itertools import accumulate

from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.timeline import CLOCK_RATE
from audit.checker.writes import Outcome, Write

# A client waits this much longer for a deadline to pass, since a leader sees no shorter freeze.
SLACK = 3
# Time that the cluster's clock has lost counts for a minute, from when a leader learns of it.
LOSS_SECONDS = 90
LOSING_FAULTS = ("freeze", "stopped", "pause", "outage", "store-lost", "cut")


def passed_at(e: Evidence, write: Write, deadline: int) -> float:
    """When its client may say so, counting from the newest timestamp that had been given out."""
    sent = min(copy.sent for copy in write.copies)
    return sent + max(deadline - e.order.issued.before(sent), 0) / 1e6 / CLOCK_RATE + SLACK


@promise()
def deadlines(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        if write.deadline is None:
            continue
        v.expect((write.ts or 0) <= write.deadline, "committed late", write, tested=False)
        acks = write.told(Outcome.ACKNOWLEDGED)
        for copy in (copy for copy in write.copies if copy.error == "LATE"):
            if copy.presumed_late:
                since = copy.sent - LOSS_SECONDS
                due = bool(e.timeline.in_force(LOSING_FAULTS, since, copy.received))
            else:
                due = write.deadline < e.order.last(copy)
                due &= all(copy.sent < ack.received for ack in acks)
            v.expect(due, "refused early, or though it had committed", copy, write)


@promise()
def deadlines_settle(e: Evidence, v: Verdict) -> None:
    """No run freezes a whole panel, so this holds for MAXTS too."""
    reads = sorted((read.request.sent, ts) for read, ts in e.served() if read.when == "LATEST")
    oldest_from = list(accumulate((ts for _, ts in reversed(reads)), min))[::-1]
    for write in e.writes:
        if write.deadline is None or write.ts is None:
            continue
        first = bisect_right(reads, (passed_at(e, write, write.deadline), 0))
        if first < len(reads):
            v.expect(oldest_from[first] >= write.ts, "missed at", oldest_from[first], write)
