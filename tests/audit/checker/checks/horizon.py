"""Promises about the horizon and pins."""

from collections import defaultdict
from collections.abc import Iterator

from audit.checker.evidence import Evidence
from audit.checker.order import HighWater
from audit.checker.promise import Verdict, promise
from audit.checker.timeline import CLOCK_RATE
from audit.record import Request

DAY = 86_400 * 10**6


def _said_to_be_gone(e: Evidence) -> Iterator[tuple[Request, int]]:
    """Each reply that put a timestamp below the horizon."""
    for read in e.reads:
        if read.when == "at" and read.asked and read.request.error == "TOOOLD":
            # The error names the timestamp that a date stood for.
            named = int(read.request.reply["error"].split()[2]) if read.dated else read.asked
            yield read.request, named
    for write in e.writes:
        if write.read_at:
            yield from ((copy, write.read_at) for copy in write.copies if copy.error == "TOOOLD")
    for request, info in e.timeline.infos:
        yield request, info["horizon_ts"] - 1


def _reported_horizons(e: Evidence) -> dict[object, HighWater]:
    horizons: dict[object, HighWater] = defaultdict(HighWater)
    for request, info in e.timeline.infos:
        horizons[e.timeline.life(request)].add(request.received, info["horizon_ts"])
    return horizons


@promise()
def too_old(e: Evidence, v: Verdict) -> None:
    """A node may not have heard of a horizon, so each is held to the one that it reported."""
    horizons = _reported_horizons(e)
    for read in e.reads:
        request, ts = read.request, read.asked if read.when == "at" else read.ts
        horizon = horizons[e.timeline.life(request)].before(request.sent)
        if ts is not None and ts < horizon:
            v.expect(request.error, "below", horizon, read, tested=request.error == "TOOOLD")
    for ts, write in e.ledger.commits.items():
        if write.read_at:
            horizon = min(horizons[e.timeline.life(c)].before(c.sent) for c in write.live)
            v.expect(write.read_at >= horizon, "below", horizon, ts, write, tested=False)


@promise()
def horizon_rises(e: Evidence, v: Verdict) -> None:
    """Within one process, and from each leader to the next."""
    horizons = _reported_horizons(e)
    of_leaders = HighWater()
    newest_epoch = 0
    for request, info in e.timeline.infos:
        floor = horizons[e.timeline.life(request)].before(request.sent)
        if info["role"] == "leader" and info["epoch"] >= newest_epoch:
            newest_epoch = info["epoch"]
            floor = max(floor, of_leaders.before(request.sent))
            of_leaders.add(request.received, info["horizon_ts"])
        v.expect(info["horizon_ts"] >= floor, info["horizon_ts"], "is below", floor, request)


@promise()
def retention(e: Evidence, v: Verdict) -> None:
    """Tested where the horizon was within a second of the limit."""
    for request, ts in _said_to_be_gone(e):
        near = e.young(ts, request.received - 1)
        v.expect(not e.young(ts, request.received), ts, "is young", request, tested=near)
    for request, info in e.timeline.infos:
        if info["horizon_ts"] > e.ledger.timestamps[0]:
            spare = (info["applied_ts"] - info["horizon_ts"]) / 1e6 - e.settings.retention
            v.expect(spare >= 0, spare, request, tested=spare < 1)
    for read in e.reads:
        request = read.request
        if read.when != "at" and request.error == "TOOOLD":
            age = (read.asked or 0) / 1e6 + request.received - request.sent
            v.expect(age >= e.settings.retention * CLOCK_RATE, read, tested=False)


@promise()
def pins_hold(e: Evidence, v: Verdict) -> None:
    """Tested by a read that only a pin kept possible."""
    for request, ts in _said_to_be_gone(e):
        v.expect(not e.pins.hold(ts, request.received), ts, "is pinned", request, tested=False)
    for read, ts in e.served():
        if e.pins.hold(ts, read.request.received):
            v.expect(True, tested=not e.young(ts, read.request.sent - 2))


@promise()
def pins_last(e: Evidence, v: Verdict) -> None:
    for request in e.requests:
        if request.args[0] == "REPIN" and request.error == "NOPIN":
            v.expect(request.received >= e.pins.by_id[request.args[1]].until, request, tested=False)
    for request in e.answered("PINS"):
        listed = {str(id): ts for id, ts, _ in request.reply}
        for id, pin in e.pins.by_id.items():
            if pin.granted < request.sent and request.received < pin.until:
                v.expect(listed.get(id) == pin.ts, "lacks", id, pin, request)


@promise()
def horizon_keeps_up(e: Evidence, v: Verdict) -> None:
    bound = e.settings.retention + 2 * e.settings.checkpoint_interval
    for idle in e.timeline.events("idle"):
        if idle.info.get("pins") == 0:
            trail = (idle.info["applied_ts"] - idle.info["horizon_ts"]) / 1e6
            since = idle.at - trail
            in_time = e.timeline.stalls.within(
                bound, since, idle.at, e.timeline.leading(since, idle.at)
            )
            v.expect(in_time, f"{trail} s", idle)


@promise()
def future(e: Evidence, v: Verdict) -> None:
    for read in e.reads:
        request = read.request
        if read.when == "at" and read.asked and read.asked > e.ledger.timestamps[-1] + DAY:
            v.expect(request.error, read, tested=request.error == "FUTURE")
        elif request.error == "FUTURE":
            given = e.order.issued.before(request.sent)
            asked = read.asked if read.when == "at" else None
            v.expect(asked and asked > given + 2 * 10**6, "issued", given, read, tested=False)
