"""Broken promises beside a stall or a fault that cannot have caused them."""

from datetime import UTC, datetime
from operator import attrgetter

from audit.record import INTERPRETER, SILENCE, Request
from audit.tampers.failures import delay_a_reply, refused_during_failover, slow_failover
from audit.tampers.forgery import Forgery, breaks, middle

# Over the 4 s and the slack by 0.2 s, which is little enough to be excused.
SLIGHTLY_LATE = 4.3


def stall(f: Forgery, process: str, thread: str, since: float, seconds: float) -> None:
    details = {"since": since, "thread": thread, "seconds": {process: seconds}}
    f.add_event(kind="stall", at=since + seconds, **details)


@breaks("answers-in-time")
def late_beside_a_starved_niced_thread(f: Forgery) -> None:
    late = delay_a_reply(f, SLIGHTLY_LATE)
    stall(f, late.node, "compaction", f.real.timeline.turn[late] + 1, 2)


@breaks("answers-in-time")
def late_beside_two_stalls_at_once(f: Forgery) -> None:
    late = delay_a_reply(f, SLIGHTLY_LATE)
    stall(f, late.node, "serving-0", f.real.timeline.turn[late] + 1, 0.15)
    stall(f, late.connection.split(".")[0], INTERPRETER, f.real.timeline.turn[late] + 1, 0.15)


@breaks("answers-in-time")
def late_beside_a_client_that_often_woke_a_little_late(f: Forgery) -> None:
    late = delay_a_reply(f, SLIGHTLY_LATE)
    for tenth in range(1, 40):
        since = f.real.timeline.turn[late] + tenth / 10
        stall(f, late.connection.split(".")[0], INTERPRETER, since, 0.01)


@breaks("answers-in-time")
def late_beside_a_stall_that_came_after(f: Forgery) -> None:
    late = delay_a_reply(f, SLIGHTLY_LATE)
    stall(f, late.node, "serving-0", f.real.timeline.turn[late] + SLIGHTLY_LATE + 0.25, 0.22)


@breaks("answers-in-time")
def far_too_late_beside_a_long_stall(f: Forgery) -> None:
    late = delay_a_reply(f, 9)
    stall(f, late.node, "serving-0", f.real.timeline.turn[late] + 1, 6)


@breaks("failover")
def slow_failover_beside_a_stalled_bystander(f: Forgery) -> None:
    slow_failover(f)
    stall(f, "bystander", "protocol", f.real.timeline.events("leader-lost")[0].start, 2)


@breaks("held-through-failover")
def refused_in_a_failover_beside_a_starved_niced_thread(f: Forgery) -> None:
    refused_during_failover(f)
    lost = f.real.timeline.events("leader-lost")[0]
    f.change_events("leader-lost", start=lost.start - 3)
    stall(f, lost.node, "compaction", lost.start - 3, 3)


@breaks("steps-down")
def heir_is_replaced_at_once(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("stepdown", infos=[{"role": "follower", "epoch": 10**6}])


@breaks("overload-renews-pins")
def renewal_fails_just_in_time(f: Forgery) -> None:
    renewal = f.during("overload", 0, "REPIN")
    kept = next(r for r in renewal if "pin-keeper" in r.connection)
    f.change(kept, reply={"error": "UNKNOWN"}, received=kept.sent + 2.05)


def calm(f: Forgery, *args: str) -> Request:
    """The first answered request at a follower that starts with those words. No fault has begun."""
    f.drop_events("stall")
    timeline = f.real.timeline
    return next(
        request
        for request in sorted(f.real.answered(args[0]), key=attrgetter("sent"))
        if tuple(request.args[: len(args)]) == args
        and request.node not in timeline.leaders(0, request.received)
    )


def fault(f: Forgery, kind: str, request: Request, ago: float = 0, **details: object) -> None:
    """One that lasted a second, and ended that long before the reply."""
    end = request.received - ago
    f.add_event(kind=kind, began=end - 1, start=end - 1, end=end, at=end, **details)


def refuse_in_a_failover(
    f: Forgery, date: float | None, began: float, kind: str = "outage", where: str | None = None
) -> Request:
    """Leaves only one fault of the store or pause. Both times count from the failover's end."""
    for dropped in ("stall", "outage", "store-lost", "pause"):
        f.drop_events(dropped)
    lost, request = middle(
        (lost, read.request)
        for lost in f.real.timeline.events("leader-lost")
        for read in f.real.reads
        if read.name == "GETAT" and not read.request.error and read.request.node != lost.node
        if lost.start < read.request.sent < lost.end
    )
    when = "LATEST"
    if date is not None:
        when = datetime.fromtimestamp(lost.end + date - f.real.dates.time(0), UTC).isoformat()
    args = ["GETAT", when, *request.args[2:]]
    f.change(request, args=args, reply={"error": "LAGGING"}, received=lost.end + 3)
    start, end = lost.end + began, lost.end + 7
    node = request.node if where == "own" else where
    f.add_event(kind=kind, node=node, began=start, start=start, end=end, at=end)
    return request


@breaks("held-through-failover")
def latest_refused_in_a_failover_just_before_an_outage(f: Forgery) -> None:
    refuse_in_a_failover(f, date=None, began=0.5)


@breaks("held-through-failover")
def date_refused_in_a_failover_though_it_had_time_to_settle(f: Forgery) -> None:
    refuse_in_a_failover(f, date=-1.6, began=0.5)


@breaks("held-through-failover")
def date_refused_in_a_failover_before_a_bystander_pauses(f: Forgery) -> None:
    refuse_in_a_failover(f, date=-0.1, began=0.5, kind="pause", where="bystander")


@breaks("errors-have-causes")
def lagging_with_no_fault(f: Forgery) -> None:
    f.fail(calm(f, "GETAT", "LATEST"), "LAGGING")


@breaks("errors-have-causes")
def no_leader_while_a_bystander_is_paused(f: Forgery) -> None:
    f.fail(put := calm(f, "PUT"), "NOLEADER")
    fault(f, "pause", put, node="bystander")


@breaks("errors-have-causes")
def unknown_while_cut_from_a_bystander(f: Forgery) -> None:
    f.fail(put := calm(f, "PUT"), "UNKNOWN")
    fault(f, "cut", put, node=put.node, others=["bystander"], how="both")


@breaks("errors-have-causes")
def overloaded_long_after_a_flood(f: Forgery) -> None:
    put = calm(f, "PUT")
    f.change(put, reply={"error": "OVERLOADED"}, sent=put.received - 3)
    fault(f, "flood", put, ago=7, node=None)


@breaks("errors-have-causes")
def write_unavailable_from_a_sound_store(f: Forgery) -> None:
    f.fail(calm(f, "COMMIT"), "UNAVAILABLE")


@breaks("errors-have-causes")
def history_trips(f: Forgery) -> None:
    f.change(calm(f, "GETAT"), args=["HISTORY", "hot/00"], reply={"error": "UNAVAILABLE"})


@breaks("never-trips")
def read_trips_on_a_read_only_store(f: Forgery) -> None:
    f.fail(read := calm(f, "GETAT"), "UNAVAILABLE")
    fault(f, "store-lost", read, node=read.node, how="read-only")


@breaks("never-trips")
def read_trips_seconds_after_an_outage(f: Forgery) -> None:
    f.fail(read := calm(f, "GETAT"), "UNAVAILABLE")
    fault(f, "outage", read, ago=3, node=None, how="refusing")


@breaks("never-trips")
def read_trips_as_its_node_wakes(f: Forgery) -> None:
    """It was sent to a paused node, so the pause took none of the store's time."""
    read = calm(f, "GETAT")
    f.change(read, reply={"error": "UNAVAILABLE"}, sent=read.received - 4)
    start = read.received - 5
    f.add_event(kind="pause", node=read.node, began=start, start=start, end=read.sent, at=read.sent)


@breaks("answers-in-time")
def checkpoint_hangs_with_no_fault(f: Forgery) -> None:
    request = calm(f, "PUT")
    early = {"sent": request.received - 15, "written": request.received - 15}
    alone = f"{request.connection}.alone"
    f.change(request, args=["CHECKPOINT"], reply={"error": SILENCE}, connection=alone, **early)
