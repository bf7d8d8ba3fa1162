"""Promises about the situations that the recorder stages."""

from collections.abc import Iterator
from operator import attrgetter

from audit.checker.causes import UPLOADED_SIZE
from audit.checker.dates import SETTLING
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.writes import Outcome, Write
from audit.record import CLOSED, SILENCE, Event, Request, full_size

LAG_LIMIT = 5
REPLACED_WITHIN = 10
# The docs give no figures for "at once" and "a little over one lease". These are the audit's.
AT_ONCE = 0.5
ABOUT_ONE_LEASE = 2
# A durable panel still takes writes when the store has been stopped for this long.
OUTLASTED = 25

RECEIVED = attrgetter("received")


def _situations(e: Evidence, *kinds: str) -> list[Event]:
    """Leaves out a cut-off follower that came to lead, which `minority-keeps-leader` judges."""
    return [
        situation
        for situation in e.timeline.events(*kinds)
        if not situation.kind.startswith("follower")
        or not any(
            request.node == situation.node and situation.start < request.received < situation.end
            for request, info in e.timeline.infos
            if info["role"] == "leader"
        )
    ]


def _inside(situation: Event, request: Request, after: float = 0) -> bool:
    here = situation.node in (None, request.node)
    return here and situation.start + after < request.sent and request.written < situation.end


def _expect_refusals(e: Evidence, v: Verdict, kind: str, after: float, *whens: str) -> None:
    for situation in _situations(e, kind):
        for read in e.reads:
            request = read.request
            if (
                read.when not in whens
                or read.name == "PIN"
                or not _inside(situation, request, after)
            ):
                continue
            if e.timeline.turn[request] + AT_ONCE < situation.end:
                v.expect(e.timeline.answered_within(AT_ONCE, request), "slow", read, tested=False)
            if request.received < situation.end and request.error not in (SILENCE, CLOSED):
                v.expect(request.error == "LAGGING", read)


def _answers_to_writes(e: Evidence, kind: str, after: float = 0) -> Iterator[tuple[Write, Request]]:
    """Of writes that were sent once, and answered, inside such a situation."""
    copies = [(w, copy) for w in e.writes if len(w.copies) == 1 for copy in w.copies]
    for situation in _situations(e, kind):
        for write, copy in copies:
            answered = copy.received < situation.end and copy.error not in (SILENCE, CLOSED)
            if answered and _inside(situation, copy, after):
                yield write, copy


def _reads_its_key_first(copy: Request) -> bool:
    name, options = copy.args[0], copy.args[3:4]
    return name in ("GETDEL", "DELIFEQ") or (name == "SET" and options in (["GET"], ["IFEQ"]))


def _fairly_refused(copy: Request) -> bool:
    """Only the commands that read at LATEST before they write may get LAGGING."""
    reads_first = _reads_its_key_first(copy) or copy.args[0] == "EXEC"
    return copy.error in ("NOLEADER", "UNKNOWN") or (reads_first and copy.error == "LAGGING")


def _was_only_a_read(e: Evidence, write: Write, copy: Request) -> bool:
    """It found nothing to write, while the leader could still do without the store."""
    stops = _situations(e, "store-stopped")
    leased = any(0 <= copy.sent - stop.start < e.settings.storeless_lead for stop in stops)
    declined = not copy.error and write.copies[copy] == Outcome.DECLINED
    return _reads_its_key_first(copy) and declined and leased


def needs_the_store(write: Write) -> bool:
    """To upload a value, or to look up a key: for a condition, a delete or an increment."""
    return bool(write.conditions) or any(
        not isinstance(value, str) or full_size(value) >= UPLOADED_SIZE
        for value in write.effects.values()
    )


@promise(nodes=3)
def failover(e: Evidence, v: Verdict) -> None:
    acks = [
        copy
        for write in e.writes
        if len(write.copies) == 1
        for copy in write.told(Outcome.ACKNOWLEDGED)
    ]
    for lost in e.timeline.events("leader-lost"):
        first = min((a for a in acks if a.sent > lost.start), key=RECEIVED, default=None)
        bound = ABOUT_ONE_LEASE * e.settings.lease
        in_time = first and e.timeline.served_within(bound, lost.start, first)
        v.expect(in_time, "writes resumed with", first, lost)


def _overtaken_dates(e: Evidence, lost: Event) -> set[Request]:
    """Reads whose date was in their node's last 2 s of log when a later fault took the log away."""
    return {
        read.request
        for read in e.reads
        if read.asked and lost.start < read.request.sent < lost.end and read.dated
        for fault in e.timeline.faults(
            ("outage", "store-lost", "pause"), read.request.node, lost.end, read.request.received
        )
        if lost.end < fault.began < e.dates.time(read.asked) + SETTLING
    }


@promise(nodes=3)
def held_through_failover(e: Evidence, v: Verdict) -> None:
    for lost in e.timeline.events("leader-lost"):
        overtaken = _overtaken_dates(e, lost)
        for request in e.requests:
            inside = request.node != lost.node and lost.start < request.sent < lost.end
            if inside and request not in overtaken:
                refused = request.error in ("NOLEADER", "LAGGING") and not request.crowded_out
                excused = refused and e.timeline.excuses(2, lost.start, request)
                held = request.received - request.sent > e.settings.lease / 4
                v.expect(not refused or excused, request, lost, tested=held and not request.error)


@promise(nodes=3)
def unreachable_leader_replaced(e: Evidence, v: Verdict) -> None:
    for cut in e.timeline.events("leader-unreachable"):
        heirs = (
            request
            for request, info in e.timeline.infos
            if info["role"] == "leader" and info["epoch"] > cut.epoch and request.node != cut.node
        )
        first = next(heirs, None)
        in_time = first and e.timeline.served_within(REPLACED_WITHIN, cut.start, first)
        v.expect(in_time, "first replaced in", first, cut)


@promise(nodes=3)
def minority_keeps_leader(e: Evidence, v: Verdict) -> None:
    """Fewer than half of the nodes are stranded at once, and nothing else fails meanwhile."""
    for cut in e.timeline.events("follower-cut", "follower-marooned"):
        heirs = [term for term in e.timeline.terms if cut.start < term.seen < cut.end]
        kept = not heirs or e.timeline.log_excuses(e.settings.lease / 2, cut.began, heirs[0].seen)
        v.expect(kept, heirs, cut)


@promise(nodes=3)
def cut_off_refuses_latest(e: Evidence, v: Verdict) -> None:
    _expect_refusals(e, v, "follower-cut", LAG_LIMIT, "LATEST")


@promise(nodes=3)
def cut_off_refuses_writes(e: Evidence, v: Verdict) -> None:
    for _, copy in _answers_to_writes(e, "follower-cut"):
        v.expect(_fairly_refused(copy), copy)


@promise(nodes=3)
def cut_off_serves_recent(e: Evidence, v: Verdict) -> None:
    for cut in _situations(e, "follower-cut"):
        for read in e.reads:
            request = read.request
            if read.when == "RECENT" and _inside(cut, request):
                refused = request.error == "LAGGING"
                excused = refused and e.timeline.excuses(3, request.sent - LAG_LIMIT, request)
                late = request.sent > cut.start + LAG_LIMIT
                v.expect(not refused or excused, read, tested=late and not request.error)


@promise(nodes=3, minio=True)
def marooned_refuses(e: Evidence, v: Verdict) -> None:
    _expect_refusals(e, v, "follower-marooned", LAG_LIMIT, "LATEST", "RECENT")


@promise()
def leaderless_refuses(e: Evidence, v: Verdict) -> None:
    """Nobody leads once the store has been stopped for a lease, or deputies have lapsed."""
    after = e.settings.storeless_lead + LAG_LIMIT
    _expect_refusals(e, v, "store-stopped", after, "LATEST", "RECENT")


@promise()
def stopped_store_refuses_writes(e: Evidence, v: Verdict) -> None:
    """A durable panel instead goes on, for as long as it may vouch."""
    held_for = e.settings.storeless_lead if e.settings.durability == "deputies" else 0
    acks = [copy for write in e.writes for copy in write.told(Outcome.ACKNOWLEDGED)]
    for stop in _situations(e, "store-stopped") if held_for else []:
        late = (a for a in acks if _inside(stop, a, OUTLASTED) and a.received < stop.end)
        v.expect(any(late), "no write was acknowledged late in", stop)
    for write, copy in _answers_to_writes(e, "store-stopped", held_for):
        unavailable = copy.error == "UNAVAILABLE" and needs_the_store(write)
        v.expect(_fairly_refused(copy) or unavailable or _was_only_a_read(e, write, copy), copy)


@promise()
def readiness(e: Evidence, v: Verdict) -> None:
    for situation in _situations(e, "follower-cut", "follower-marooned", "store-stopped"):
        lagging = situation.start + LAG_LIMIT + (0 if situation.node else e.settings.storeless_lead)
        for probe in e.timeline.events("readyz"):
            inside = lagging < probe.sent and probe.at < situation.end
            if inside and situation.node in (None, probe.node) and probe.status:
                v.expect(probe.status == 503, probe)


@promise()
def recovers(e: Evidence, v: Verdict) -> None:
    for recovery in e.timeline.events("recovery"):
        v.expect(not recovery.stuck, recovery)


@promise(nodes=3)
def steps_down(e: Evidence, v: Verdict) -> None:
    """A further election before the nodes are asked would take a stall of most of a lease."""
    for step in e.timeline.events("stepdown"):
        epochs = [info["epoch"] for info in step.infos]
        leads = any(info["role"] == "leader" and info["epoch"] > step.epoch for info in step.infos)
        kept = leads or e.timeline.log_excuses(e.settings.lease / 2, step.since, step.at)
        v.expect(kept, step.heir, step.epoch, epochs, tested=leads)


@promise()
def wrong_clock(e: Evidence, v: Verdict) -> None:
    """Commits by a leader whose clock was wrong. The checks of expiry cover these times too."""
    wrong = {(start.node, start.at) for start in e.timeline.events("start") if start.clock_error}
    terms: dict[int, list[int]] = {}
    for request, info in e.timeline.infos:
        if info["role"] == "leader" and e.timeline.life(request) in wrong:
            terms.setdefault(info["epoch"], []).append(info["applied_ts"])
    for applied in terms.values():
        for ts in e.ledger.timestamps:
            if min(applied) <= ts <= max(applied):
                write = e.ledger.commits[ts]
                v.expect(ts > e.order.issued.before(write.sent), write)
