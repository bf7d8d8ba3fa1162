"""What the recorder did to the cluster and when, who led, and whom each request waited for."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection
from operator import attrgetter
from typing import Any, NamedTuple

from audit.checker.stalls import STORE, Stalls
from audit.record import Event, Record, Request

# Some client's INFO names a new leader this soon.
SEEN_WITHIN = 0.25
# The docs let clocks differ by 5%, so a second of the cluster's may be this much of ours.
CLOCK_RATE = 0.95
STALENESS = 5


class Term(NamedTuple):
    epoch: int
    leader: str
    seen: float  # When an INFO first named it.


class Timeline:
    def __init__(self, record: Record) -> None:
        self._events: dict[str, list[Event]] = defaultdict(list)
        for event in record.events:
            self._events[event.kind].append(event)
        self._lease = record.settings.lease
        self.stalls = Stalls(self.events("stall"))
        self._starts: dict[str, list[float]] = defaultdict(list)
        for start in self.events("start"):
            self._starts[start.node].append(start.at)
        self._events["stopped"] = [self._stop(ended) for ended in self.events("exit")]

        # A request's turn comes once it has been sent, and the one before it is answered.
        self.turn: dict[Request, float] = {}
        self.connections: dict[str, list[Request]] = defaultdict(list)
        for request in record.requests:
            earlier = self.connections[request.connection]
            self.turn[request] = max(request.written, earlier[-1].received if earlier else 0)
            earlier.append(request)

        answered = [r for r in record.requests if r.args[0] == "INFO" and not r.error]
        answered.sort(key=lambda request: request.received)
        self.infos: list[tuple[Request, dict[str, Any]]] = [(r, dict(r.reply)) for r in answered]
        self.terms: list[Term] = []
        for request, info in self.infos:
            if info["leader"] and (not self.terms or info["epoch"] > self.terms[-1].epoch):
                self.terms.append(Term(info["epoch"], info["leader"], request.received))

    def events(self, *kinds: str) -> list[Event]:
        return [event for kind in kinds for event in self._events[kind]]

    def in_force(self, kinds: Collection[str], start: float, end: float) -> list[Event]:
        """The faults that may have held at some moment of that time."""
        return [fault for fault in self.events(*kinds) if fault.began <= end and start <= fault.at]

    def faults(self, kinds: Collection[str], node: str, start: float, end: float) -> list[Event]:
        """Those that may have touched the node, or every node, in that time."""
        return [fault for fault in self.in_force(kinds, start, end) if fault.node in (node, None)]

    def own_time(self, request: Request, window: float | None = None) -> float:
        """When a request was sent, or when its node froze if it thawed within `window`, or a lease.

        No read is judged by this: only a write's deadline, and the lag that INFO reports.
        """
        for freeze in self._events["freeze"]:
            after = freeze.node == request.node and freeze.began < request.sent
            if after and request.sent < freeze.at + (window or self._lease) / CLOCK_RATE:
                return float(freeze.began)
        return request.sent

    def life(self, request: Request) -> tuple[str, float]:
        """Names the process that got a request, by its node and the time that it started."""
        starts = self._starts[request.node]
        return request.node, starts[bisect_right(starts, request.sent) - 1]

    def leaders(self, start: float, end: float) -> set[str]:
        """The nodes that led, or were the last to have led, at some moment of that time."""
        first = bisect_right(self.terms, start, key=attrgetter("seen"))
        last = bisect_right(self.terms, end + SEEN_WITHIN, key=attrgetter("seen"))
        return {term.leader for term in self.terms[max(0, first - 1) : last]}

    def leading(self, start: float, end: float) -> set[str]:
        """The processes that the log waited for in that time: the leaders and the store."""
        return {*self.leaders(start, end), *STORE}

    def ends(self, request: Request) -> set[str]:
        """The client's process and the node's. A node's own timers wait for no other."""
        return {request.connection.split(".")[0], request.node}

    def serving(self, request: Request, since: float) -> set[str]:
        """The processes that a write or a LATEST read depended on, from that time."""
        return self.ends(request) | self.leading(since, request.received)

    def excuses(self, seconds: float, since: float, request: Request) -> bool:
        """Whether those may be let off that long, between that time and the reply."""
        return self.stalls.excuse(seconds, since, request.received, self.serving(request, since))

    def log_excuses(self, seconds: float, start: float, end: float) -> bool:
        """The same, for what waits only for the leaders and the store."""
        return self.stalls.excuse(seconds, start, end, self.leading(start, end))

    def served_within(self, bound: float, since: float, request: Request) -> bool:
        return self.stalls.within(bound, since, request.received, self.serving(request, since))

    def answered_within(self, bound: float, request: Request) -> bool:
        """Counts from the request's turn, or from the end of the node's last pause."""
        turn = self.turn[request]
        if request.received - turn <= bound:
            return True
        pauses = self.faults(["pause"], request.node, turn, request.received)
        start = max([turn, *(pause.at for pause in pauses)])
        return self.stalls.within(bound, start, request.received, self.ends(request))

    def _stop(self, ended: Event) -> Event:
        """From a node's signal until it was started again, as a fault."""
        restarted = min((t for t in self._starts[ended.node] if t > ended.at), default=math.inf)
        return Event(kind="stopped", node=ended.node, began=ended.signalled, at=restarted)
