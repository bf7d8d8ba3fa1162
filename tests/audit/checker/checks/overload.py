"""Promises about a cluster that is offered more than it can carry."""

from collections.abc import Iterator
from itertools import groupby, pairwise, product
from operator import attrgetter

from audit.checker.checks.failures import ABOUT_ONE_LEASE
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.timeline import CLOCK_RATE
from audit.checker.writes import Outcome
from audit.record import BACKLOG, CLOSED, SILENCE, Request

SHED = ("OVERLOADED", "NOLEADER")
SHED_AFTER = 0.1
GIVEN_UP_AFTER = 2.9
SHARED_WAIT = 4.5
# The docs give no figures for "keeps committing", "do not wait behind" and "as soon as".
LONGEST_GAP = 2
PROMPTLY = 2
RELIEVED_WITHIN = 1


def _during(e: Evidence, kind: str, requests: list[Request]) -> list[Request]:
    return [
        request
        for spell in e.timeline.events(kind)
        for request in requests
        if spell.start < request.sent and request.received < spell.end
    ]


def _copies(e: Evidence) -> list[Request]:
    return [copy for write in e.writes for copy in write.copies]


def _reads_with_no_writes(e: Evidence) -> list[Request]:
    """Those on connections that do not write, since a read may fail with the writes around it."""
    writing = {copy.connection for copy in _copies(e)}
    return [read.request for read in e.reads if read.request.connection not in writing]


def _age(e: Evidence, copy: Request) -> float:
    """At its reply. A node that has just thawed dates a write from before the freeze."""
    return copy.received - e.timeline.own_time(copy)


def _pipelines(e: Evidence) -> Iterator[tuple[list[Request], bool]]:
    """The requests of each send, and whether the connection had nothing unanswered before it."""
    for _, *requests in e.connections:
        answered = 0.0
        for sent, group in groupby(requests, attrgetter("sent")):
            pipeline = list(group)
            yield pipeline, answered < sent
            answered = pipeline[-1].received


@promise(nodes=3)
def shed_not_applied(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        words = {copy.error for copy in write.copies}
        if words <= set(SHED):
            seen = e.sightings.of(write)
            v.expect(not seen, "applied at", seen, write, tested="OVERLOADED" in words)


@promise(nodes=3)
def shed_keeps_order(e: Evidence, v: Verdict) -> None:
    """Tested by a commit that was sent before a shed write ahead of it was answered."""
    for requests in e.connections:
        newest, refused = 0, 0.0
        for request in requests:
            if request.error in SHED:
                refused = request.received
            elif refused and (ts := e.order.committed.get(request)):
                kept = max(newest, e.order.earlier[request]) < ts < e.order.later[request]
                v.expect(kept, "follows", newest, request, tested=request.sent < refused)
            newest = max(newest, e.order.committed.get(request, 0))


@promise(nodes=3)
def slowed_before_shed(e: Evidence, v: Verdict) -> None:
    """Delay can only hide a fault, unless it spreads one pipeline's arrival over 100 ms."""
    copies = set(_copies(e))
    flooded = set(_during(e, "overload", list(copies)))
    for pipeline, waits in _pipelines(e):
        for copy in filter(copies.__contains__, pipeline):
            waited = _age(e, copy) / CLOCK_RATE
            if copy.error != "OVERLOADED":
                v.expect(True, tested=waits and copy in flooded and waited > SHED_AFTER)
            elif waits and SHED_AFTER <= waited < GIVEN_UP_AFTER:
                spread = len(pipeline) > 1 and e.timeline.stalls.excuse(
                    SHED_AFTER - (copy.written - copy.sent),
                    copy.sent,
                    copy.received,
                    e.timeline.ends(copy),
                )
                v.expect(spread, "it was waiting for its answers", copy)
            else:
                v.expect(waited >= SHED_AFTER, "refused at once", copy)


@promise(nodes=3)
def overload_commits(e: Evidence, v: Verdict) -> None:
    """Every node has clients that write, and sends the leader only what it can judge soon."""
    copies = _copies(e)
    acks = [copy for write in e.writes for copy in write.told(Outcome.ACKNOWLEDGED)]
    for spell, node in product(e.timeline.events("overload"), sorted({c.node for c in copies})):
        times = sorted(
            ack.received
            for ack in acks
            if ack.node == node and spell.start < ack.received < spell.end
        )
        for start, end in pairwise([spell.start, *times, spell.end]):
            in_time = e.timeline.stalls.within(
                LONGEST_GAP, start, end, {node, *e.timeline.leading(start, end)}
            )
            v.expect(in_time, f"{node} acknowledged no write from {start:.3f} to {end:.3f}")


@promise(nodes=3)
def overload_serves_reads(e: Evidence, v: Verdict) -> None:
    for read in _during(e, "overload", _reads_with_no_writes(e)):
        refused = read.error in (*SHED, "LAGGING", "UNAVAILABLE")
        excused = refused and e.timeline.excuses(2, read.sent - 5, read)
        v.expect(not refused or excused, read, tested=not read.error)


@promise(nodes=3)
def narrow_heir_leaves_none_behind(e: Evidence, v: Verdict) -> None:
    for read in _during(e, "narrow-heir", _reads_with_no_writes(e)):
        lagging = read.error == "LAGGING"
        excused = lagging and e.timeline.excuses(2, read.sent - 5, read)
        v.expect(not lagging or excused, read, tested=not read.error)


@promise(nodes=3)
def overload_reads_promptly(e: Evidence, v: Verdict) -> None:
    """Judges LATEST reads of a few small rows, which need the leader's link and little else."""
    reads = [r for r in e.answered("GETAT") if "-latest." in r.connection]
    for spell in e.timeline.events("overload"):
        for read in reads:
            if spell.start < read.sent < spell.end - PROMPTLY:
                v.expect(e.timeline.served_within(PROMPTLY, read.sent, read), read)


@promise(nodes=3)
def shed_writes_counted(e: Evidence, v: Verdict) -> None:
    """Only shedding refuses a write before its time is up, so this judges one kept back too."""
    refused = [copy for copy in _copies(e) if copy.error == "OVERLOADED"]
    for request, info in e.timeline.infos:
        if "shed_writes" in info:
            life = e.timeline.life(request)
            own = [c for c in refused if c.received < request.sent and e.timeline.life(c) == life]
            early = sum(_age(e, c) < GIVEN_UP_AFTER * CLOCK_RATE for c in own)
            counted = info["shed_writes"]
            v.expect(counted >= early, f"counted {counted} of {early}", request, tested=own)


@promise(nodes=3)
def failover_is_no_overload(e: Evidence, v: Verdict) -> None:
    """With no flood, the writes that a failover held are served, as are reads among them."""
    copies = [*_copies(e), *(read for read in e.requests if read.crowded_out)]
    for lost in e.timeline.events("leader-lost"):
        if e.timeline.faults(["flood"], lost.node, lost.began - GIVEN_UP_AFTER, lost.at):
            continue
        for copy in copies:
            if copy.node != lost.node and lost.start < copy.sent < lost.end:
                shed = copy.error == "OVERLOADED" or copy.crowded_out
                spare = GIVEN_UP_AFTER - ABOUT_ONE_LEASE * e.settings.lease
                excused = shed and e.timeline.excuses(spare, lost.start, copy)
                held = copy.received - copy.sent > e.settings.lease / 4
                v.expect(not shed or excused, copy, lost, tested=held and not copy.error)


@promise(nodes=3)
def overload_renews_pins(e: Evidence, v: Verdict) -> None:
    """`pins-last` judges a NOPIN, and follows those pins through the changes of leader too."""
    renewals = [r for r in e.requests if r.args[0] == "REPIN" and "pin-keeper" in r.connection]
    for spell in e.timeline.events("overload"):
        for renewal in renewals:
            if spell.start < renewal.sent < spell.end - PROMPTLY:
                in_time = e.timeline.served_within(PROMPTLY, renewal.sent, renewal)
                v.expect(in_time and renewal.error in (None, "NOPIN"), renewal)


@promise(nodes=3)
def overload_ends(e: Evidence, v: Verdict) -> None:
    """The links are wide again, and the flood goes on at a rate that they can carry."""
    copies = _copies(e)
    for spell in e.timeline.events("relief"):
        for copy in copies:
            if spell.start + RELIEVED_WITHIN < copy.sent < spell.end:
                shed = copy.error in SHED
                excused = shed and e.timeline.excuses(RELIEVED_WITHIN, spell.start, copy)
                v.expect(not shed or excused, copy, spell, tested=not copy.error)


@promise()
def reads_fail_together(e: Evidence, v: Verdict) -> None:
    """Tested by a pipeline in which several reads failed."""
    for pipeline, _ in _pipelines(e):
        if len(pipeline) >= BACKLOG and all(r.args[0] == "GETAT" for r in pipeline):
            failed = [r for r in pipeline if r.error not in (None, SILENCE, CLOSED)]
            in_vain = sum(r.received - e.timeline.turn[r] for r in failed)
            served = pipeline[-1].received - pipeline[0].written - in_vain
            in_time = e.timeline.stalls.within(
                SHARED_WAIT + served,
                pipeline[0].written,
                pipeline[-1].received,
                e.timeline.ends(pipeline[0]),
            )
            v.expect(in_time, f"waited {in_vain:.2f} s", pipeline[0], tested=len(failed) > 1)
