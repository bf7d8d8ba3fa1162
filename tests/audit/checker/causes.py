"""The faults that could have made a node refuse a request."""

from collections.abc import Container

from audit.checker.timeline import CLOCK_RATE, Timeline
from audit.record import Event, Request, full_size

# The docs give no figures for how long a node takes to find that a fault is over. A link is
# dialled again after 2 s of silence, and an election takes a lease.
AFTERMATH = 3
STORE_AFTERMATH = 1
# How long a node waits for the store.
STORE_PATIENCE = 3.5
# How long it keeps a connection to S3 on which nothing comes.
DEAD_CONNECTION = 10
UPLOADED_SIZE = 4096


def without_leader(timeline: Timeline, request: Request) -> list[Event]:
    """Those at the request's node, at a node that led meanwhile, or between the two."""
    since, own = request.sent - AFTERMATH, request.node
    leaders = timeline.leaders(since, request.received)

    def matters(fault: Event) -> bool:
        if fault.kind == "cut":
            far_ends = leaders if fault.node == own else {own} if fault.node in leaders else set()
            return bool(far_ends & {fault.node, *fault.others})
        return fault.node in (None, *leaders) or (fault.node == own and fault.kind != "stopped")

    kinds = ("outage", "flood", "pause", "stopped", "store-lost", "narrow", "cut")
    faults = list(filter(matters, timeline.in_force(kinds, since, request.received)))
    return faults + _dead_connections(timeline, request, {own})


def without_store(timeline: Timeline, request: Request, writes: bool) -> list[Event]:
    """A write may need the leader's store too. A store that is read-only fails no read."""
    since = request.sent - STORE_AFTERMATH
    users = {None, request.node, *(timeline.leaders(since, request.received) if writes else ())}
    faults = [
        fault
        for fault in timeline.in_force(("outage", "store-lost"), since, request.received)
        if fault.node in users and (writes or fault.how != "read-only")
    ]
    if writes and full_size(request.args) >= UPLOADED_SIZE:
        # To a node that has just thawed, the upload began before the freeze.
        since = timeline.own_time(request)
        faults += timeline.faults(["freeze"], request.node, since, request.received)
        faults += [
            fault
            for fault in without_leader(timeline, request)
            if request.sent <= fault.at
            and (fault.kind == "cut" or (fault.kind, fault.node) == ("pause", request.node))
        ]
    if request.received - request.sent > STORE_PATIENCE * CLOCK_RATE:
        faults += _dead_connections(timeline, request, users)
        # A pause can use up the time that the store had, for a request that the node had taken.
        pauses = timeline.in_force(["pause"], request.sent, request.received)
        faults += [pause for pause in pauses if pause.node in users and request.sent < pause.start]
    return faults


def _dead_connections(
    timeline: Timeline, request: Request, nodes: Container[object]
) -> list[Event]:
    """Cuts from S3 that may have left those nodes waiting for an answer that was lost."""
    cuts = timeline.in_force(["store-lost"], request.sent - DEAD_CONNECTION, request.received)
    return [cut for cut in cuts if cut.node in nodes and cut.how != "read-only"]
