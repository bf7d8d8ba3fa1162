"""What each fault may keep from each node, and for how long. Only that justifies an error."""

import enum
from collections.abc import Iterator
from typing import NamedTuple

from .history import SECOND, Event, Fault, Recovered, SlowDisk
from .oracle import Staircase
from .timeline import Timeline

# Once a fault is over, a node must serve again as soon as it must answer a request.
_RECOVERY = 4 * SECOND
# Once a node has been seen to serve, the answers that it had already given up on are on their way.
_LAST_ANSWERS = SECOND


class Need(enum.Flag):
    NOTHING = 0
    LEADER = enum.auto()  # A leader that it reaches, for writes and LATEST.
    LOG = enum.auto()  # A growing log, from the leader or the store, for RECENT.
    STORE = enum.auto()  # The store's answers.
    ROOM = enum.auto()  # Free space in the store.


class Trouble(NamedTuple):
    """A span of time in which a node may have lacked what it needs."""

    node: str
    lacks: Need
    start: int
    end: int
    cause: Fault | SlowDisk


_STOPS = {"kill", "kill-leader", "kill-all", "terminate-leader", "power-cut"}
_STOPS |= {"wipe-cache", "roll-back-cache"}
PAUSES = {
    "pause",
    "pause-leader",
    "pause-leader-long",
    "pause-follower-long",
    "pause-and-wipe",
    "park-and-wipe",
}
_CUTS = {"split", "one-way", "cut-off-follower", "cut-off-leader"}
_STORE_CUTS = {"lose-store", "strand-leader"}
_CURRENT = Need.LEADER | Need.LOG
_OF_EVERY_NODE = {
    "stepdown": _CURRENT,
    "stall-store": _CURRENT | Need.STORE,
    # The cluster lives on its reserve, unless another program takes that too as it is freed.
    "fill-once": Need.ROOM,
    "fill-store": _CURRENT | Need.ROOM,
}


def troubles(harness: list[Event], timeline: Timeline) -> Iterator[Trouble]:
    recoveries = Staircase(((e.at, e.at) for e in harness if isinstance(e, Recovered)), min)
    for event in harness:
        if isinstance(event, Fault):
            yield from _of_fault(event, recoveries.at(event.healed), timeline)
        elif isinstance(event, SlowDisk):
            # The backlog may take as long again.
            end = event.end + min(event.end - event.start, _RECOVERY) + _LAST_ANSWERS
            for node in timeline.setup.nodes:
                yield Trouble(node, _CURRENT | Need.STORE, event.start, end, event)


def _of_fault(fault: Fault, recovered: int, timeline: Timeline) -> Iterator[Trouble]:
    kind = fault.kind
    # TCP doubles its wait after each loss, so it may stay silent for as long as it was cut.
    silence = fault.healed - fault.start if kind in _CUTS | _STORE_CUTS else 0
    overdue = fault.healed + silence + _RECOVERY
    end = min(overdue, recovered + _LAST_ANSWERS)
    led = timeline.may_have_led(fault.nodes, fault.start, min(overdue, recovered))
    for node in timeline.setup.nodes:
        victim = node in fault.nodes
        spans: list[tuple[Need, int]] = []
        if kind in _OF_EVERY_NODE:
            spans.append((_OF_EVERY_NODE[kind], end))
        elif kind in _CUTS:
            # Either side of a cut may come to lead, and both follow the log in the store.
            spans.append((Need.LEADER if victim or led else Need.NOTHING, end))
        elif kind not in _STOPS | PAUSES | _STORE_CUTS:
            raise ValueError(f"what {kind} may cause is not known")
        elif victim:
            spans.append((_CURRENT, end))
            # One of its connections to the store may still be silent while the others serve.
            spans.append((Need.STORE if kind in _STORE_CUTS else Need.NOTHING, overdue))
        elif led:
            spans.append((_CURRENT, min(end, timeline.replaced(fault) + _LAST_ANSWERS)))
        yield from (Trouble(node, need, fault.start, until, fault) for need, until in spans if need)
