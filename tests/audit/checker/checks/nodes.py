"""Promises about how a node behaves, whatever else is failing."""

from collections import defaultdict

from audit import keys
from audit.checker import causes
from audit.checker.checks.failures import needs_the_store
from audit.checker.dates import SETTLING
from audit.checker.evidence import Evidence
from audit.checker.order import HighWater
from audit.checker.promise import Verdict, promise
from audit.checker.reads import Read
from audit.record import CLOSED, SILENCE, Event, Request, full_size

ANSWER_SECONDS = 4
SECONDS_PER_BYTE = 0.5 / 2**20
# The docs give these no limit. The audit's data is small, so it gives them one while nothing fails.
SLOW_COMMANDS = ("DIGEST", "CHECKPOINT", "STEPDOWN")
SLOW_COMMAND_SECONDS = 10
PAUSE_LIMIT = 5
LOGIN_SECONDS = 10
DRAIN_SECONDS = 5
# A well-formed request may get these from a sound store. Other checks ask whether it should have.
FAIR_WORDS = (
    *("CONFLICT", "TOOOLD", "FUTURE", "NOPIN"),
    *("LAGGING", "NOLEADER", "OVERLOADED", "UNAVAILABLE"),
)
LEADERLESS_WORDS = ("LAGGING", "NOLEADER", "OVERLOADED", "UNKNOWN")
STORE_FAULTS = ("outage", "store-lost")


def _damaged(e: Evidence, request: Request) -> bool:
    return any(damage.at < request.received for damage in e.timeline.events("damage"))


def _bytes_moved(request: Request) -> int:
    documents = sum(arg in keys.DOCUMENTS for arg in request.args) if request.error else 0
    return full_size([request.args, request.reply]) + documents * keys.LARGEST_DOCUMENT


@promise()
def no_crash(e: Evidence, v: Verdict) -> None:
    for ended in e.timeline.events("exit"):
        expected = {"SIGKILL": -9, "SIGTERM": 0, "SIGINT": 0}.get(ended.signal)
        v.expect(ended.code == expected or _could_not_start(e, ended), ended)


def _could_not_start(e: Evidence, ended: Event) -> bool:
    """A node must probe the store as it starts, and exits with 1 if that fails."""
    starts = e.timeline.events("start")
    started = max((s.at for s in starts if s.node == ended.node and s.at < ended.at), default=0)
    served = any(
        request.node == ended.node and started < request.sent < request.received < ended.at
        for request, _ in e.timeline.infos
    )
    storeless = e.timeline.faults(STORE_FAULTS, ended.node, started, ended.at)
    # A directory that it may not open counts as a wrong store, for which the code is 2.
    codes = (1,) if e.settings.minio else (1, 2)
    return ended.code in codes and bool(storeless) and not served


@promise()
def answers_in_time(e: Evidence, v: Verdict) -> None:
    """Tested by a request that a running node held for over a second."""
    for request in e.requests:
        turn = e.timeline.turn[request]
        if request.received - turn < 1:
            v.expect(True, tested=False)
            continue
        bound = ANSWER_SECONDS + SECONDS_PER_BYTE * _bytes_moved(request)
        if request.args[0] in SLOW_COMMANDS:
            if causes.without_leader(e.timeline, request):
                continue
            bound = SLOW_COMMAND_SECONDS
        paused = e.timeline.faults(["pause"], request.node, turn, request.received)
        tested = not paused and request.error not in (SILENCE, CLOSED)
        v.expect(e.timeline.answered_within(bound, request), request, tested=tested)


@promise()
def connections_stay_open(e: Evidence, v: Verdict) -> None:
    exits = e.timeline.events("exit")
    for requests in e.connections:
        opened, last = requests[0].sent, requests[-1]
        if last.error != CLOSED:
            v.expect(True)
            continue
        # The connection was made a moment before its first request.
        opened -= 1
        stopped = any(
            x.node == last.node and opened < x.at and x.signalled - 1 < last.received for x in exits
        )
        slow_login = requests[0].received - opened > LOGIN_SECONDS
        v.expect(stopped or slow_login, last)


@promise()
def error_words(e: Evidence, v: Verdict) -> None:
    first_users: dict[str | None, object] = {}
    reusing = {
        copy
        for write in sorted(e.writes, key=lambda write: write.sent)
        if write.token and first_users.setdefault(write.token, write) is not write
        for copy in write.copies
    }
    writing = {copy for write in e.writes for copy in write.copies}
    # `dates-are-served` judges these.
    doubted = {
        r.request for r in e.reads if r.request.error == "ERR" and (r.dated or r.when == "ago")
    }
    for request in e.requests:
        word, name = request.error, request.args[0]
        if word in (None, SILENCE, CLOSED) or request in reusing or request in doubted:
            continue
        fair = word in FAIR_WORDS or (word == "CORRUPT" and _damaged(e, request))
        if word == "UNKNOWN":
            fair = request in writing or name in ("PIN", "REPIN", "UNPIN", *SLOW_COMMANDS[1:])
        if word == "LATE":
            fair = "NOTAFTER" in request.args or "MAXTS" in request.args
        if word == "FULL":
            limited = e.timeline.in_force(["store-limited"], request.sent - 1, request.received)
            fair = bool(limited) and (request in writing or name == "CHECKPOINT")
        v.expect(fair, request)


@promise()
def never_trips(e: Evidence, v: Verdict) -> None:
    """No read fails for want of data while the store is well. Tested past the retention."""
    for read in e.reads:
        request = read.request
        if read.ts is not None:
            v.expect(True, tested=not e.young(read.ts, request.sent))
        elif request.error == "UNAVAILABLE" and not _damaged(e, request):
            cut_off = causes.without_store(e.timeline, request, writes=False)
            v.expect(cut_off and "missing" not in request.reply["error"], read, tested=False)


@promise()
def errors_have_causes(e: Evidence, v: Verdict) -> None:
    """`never-trips` judges the reads that got UNAVAILABLE."""
    reads = {read.request for read in e.reads}
    writes = {copy: write for write in e.writes for copy in write.copies}
    for request in e.requests:
        if request.error in LEADERLESS_WORDS:
            kept = causes.without_leader(e.timeline, request) or e.timeline.excuses(
                e.settings.lease, request.sent - causes.AFTERMATH, request
            )
            v.expect(kept, request)
        elif request.error == "UNAVAILABLE" and request not in reads and not _damaged(e, request):
            write = writes.get(request)
            needs_it = not write or needs_the_store(write)
            writing = bool(write) or request.args[0] == "CHECKPOINT"
            v.expect(needs_it and causes.without_store(e.timeline, request, writing), request)


def _awaits_the_stores_clock(e: Evidence, read: Read, applied: int) -> bool:
    """A durable panel's log goes on while the store is stopped, but is dated no further. So it
    counts as any other log does: from when the node has applied a batch from after the stop."""
    if e.settings.durability != "deputies" or not (read.dated and read.asked):
        return False
    date = e.dates.time(read.asked)
    stops = e.timeline.in_force(["outage"], date, date + SETTLING)
    return any(e.dates.time(applied) < stop.at for stop in stops)


@promise(nodes=3)
def past_reads_go_on(e: Evidence, v: Verdict) -> None:
    """A timestamp that a node has applied needs no leader. Tested while the node had none."""
    applied: dict[object, HighWater] = defaultdict(HighWater)
    for request, info in e.timeline.infos:
        applied[e.timeline.life(request)].add(request.received, info["applied_ts"])
    cuts = e.timeline.events("follower-cut", "follower-marooned")
    deaths = e.timeline.events("leader-lost")
    for read in e.reads:
        request = read.request
        if read.when != "at" or read.name == "PIN" or not read.asked:
            continue
        needed = read.asked + (SETTLING * 10**6 if read.dated else 0)
        reached = applied[e.timeline.life(request)].before(request.sent)
        if needed <= reached and not _awaits_the_stores_clock(e, read, reached):
            leaderless = any(
                c.node == request.node and c.start < request.sent < c.end for c in cuts
            ) or any(0 < request.sent - death.start < e.settings.lease / 2 for death in deaths)
            refused = request.error in ("LAGGING", "NOLEADER", "FUTURE")
            v.expect(not refused, read, tested=leaderless and not request.error)


@promise(nodes=3)
def paused_writes_refused(e: Evidence, v: Verdict) -> None:
    """A frozen node may pass writes on before it finds out, so `thawed-tokens` judges those."""
    pauses = [
        p
        for p in e.timeline.events("pause")
        if p.end - p.start > PAUSE_LIMIT
        and not e.timeline.faults(["freeze"], p.node, p.start, p.end)
    ]
    for write in e.writes:
        for copy in write.copies:
            if any(
                p.node == copy.node and p.start < copy.sent < copy.written < p.end for p in pauses
            ):
                if copy.error in (SILENCE, CLOSED):
                    v.expect(write.ts is None or len(write.live) > 1, write, tested=False)
                else:
                    v.expect(copy.error in ("LAGGING", "EXECABORT"), copy)


@promise()
def drains(e: Evidence, v: Verdict) -> None:
    """Judges requests small enough to have reached the node once they were sent."""
    exits = e.timeline.events("exit")
    for hello, *requests in e.connections:
        ended = next((x for x in exits if x.node == hello.node and x.at > hello.sent), None)
        if not ended or ended.signal != "SIGTERM" or hello.received > ended.signalled:
            continue
        for request in requests:
            waiting = request.written < ended.signalled < request.received
            if waiting and full_size(request.args) < 10_000:
                out_of_time = request.received - ended.signalled > DRAIN_SECONDS
                v.expect(request.error != CLOSED or out_of_time, request)


@promise(nodes=4)
def never_leads(e: Evidence, v: Verdict) -> None:
    barred = {event.node for event in e.timeline.events("never-lead")}
    for request, info in e.timeline.infos:
        v.expect(info["leader"] not in barred, request)


@promise()
def one_leader_an_epoch(e: Evidence, v: Verdict) -> None:
    leaders: dict[int, object] = {}
    for request, info in e.timeline.infos:
        if info["role"] == "leader":
            new = info["epoch"] not in leaders
            life = e.timeline.life(request)
            v.expect(leaders.setdefault(info["epoch"], life) == life, request, tested=new)
