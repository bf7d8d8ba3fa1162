"""Promises about a store that has no room."""

from audit.checker.checks.failures import ABOUT_ONE_LEASE
from audit.checker.checks.tools import expect_examples
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise


@promise(nodes=3, fill=True)
def full_not_applied(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        if not write.live and any(copy.error == "FULL" for copy in write.copies):
            v.expect(not e.sightings.of(write), write)


@promise(nodes=3, fill=True)
def full_keeps_leader(e: Evidence, v: Verdict) -> None:
    """The leader changes only where it was killed, and then as soon as in any failover."""
    for limit in e.timeline.events("store-limited"):
        for term in e.timeline.terms:
            if limit.start < term.seen < limit.end:
                killed = e.timeline.in_force(["full-leader-lost"], term.seen, term.seen)
                lease = e.settings.lease
                kept = killed or e.timeline.log_excuses(lease / 2, term.seen - 2 * lease, term.seen)
                v.expect(kept, term, limit)
    for lost in e.timeline.events("full-leader-lost"):
        seen = next(term.seen for term in e.timeline.terms if term.epoch > lost.epoch)
        bound, waited_for = ABOUT_ONE_LEASE * e.settings.lease, e.timeline.leading(lost.start, seen)
        v.expect(e.timeline.stalls.within(bound, lost.start, seen, waited_for), seen, lost)


@promise(nodes=3, fill=True)
def full_goes_on(e: Evidence, v: Verdict) -> None:
    """Reads are served. So are pins, and the deletes of a client that sends few."""
    expect_examples(e, v, "full")
    for read in e.reads:
        request = read.request
        if e.timeline.in_force(["store-full"], request.sent, request.sent):
            v.expect(request.error not in ("FULL", "UNAVAILABLE"), read, tested=not request.error)


@promise(nodes=3, fill=True)
def full_frees_itself(e: Evidence, v: Verdict) -> None:
    for freed in e.timeline.events("freed"):
        v.expect(freed.freed, freed)
