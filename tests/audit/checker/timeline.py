"""What the recorder did to the cluster and when, and how long the machine held things up."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection
from typing import Any

from audit.record import Event, Record, Request

# For timers' resolution, and for stalls too short to be noted.
SLACK = 0.1
# A stall is noted when it is over, at the next tick.
NOTED_WITHIN = 0.3
# The docs let clocks differ by 5%, so a second of the cluster's may be this much of ours.
CLOCK_RATE = 0.95


class Timeline:
    def __init__(self, record: Record) -> None:
        self._events: dict[str, list[Event]] = defaultdict(list)
        for event in record.events:
            self._events[event.kind].append(event)
        self.excused = 0
        self._stall_ends = [stall.at for stall in self.events("stall")]
        self._longest_stall = max((s.at - s.since for s in self.events("stall")), default=0)
        self._starts: dict[str, list[float]] = defaultdict(list)
        for start in self.events("start"):
            self._starts[start.node].append(start.at)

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

    def events(self, *kinds: str) -> list[Event]:
        return [event for kind in kinds for event in self._events[kind]]

    def faults(self, kinds: Collection[str], node: str, start: float, end: float) -> list[Event]:
        """Those that may have touched the node, or every node, in that time."""
        return [
            fault
            for fault in self.events(*kinds)
            if fault.node in (node, None) and fault.began <= end and start <= fault.at
        ]

    def life(self, request: Request) -> tuple[str, float]:
        """Names the process that got a request, by its node and the time that it started."""
        starts = self._starts[request.node]
        return request.node, starts[bisect_right(starts, request.sent) - 1]

    def stalled(self, start: float, end: float, sources: Collection[str] | None = None) -> float:
        """An upper estimate of the time that those processes lost, or any process or the disk."""
        first = bisect_left(self._stall_ends, start)
        last = bisect_right(self._stall_ends, end + NOTED_WITHIN + self._longest_stall)
        lost = sum(
            max(
                (s for name, s in stall.seconds.items() if not sources or name in sources),
                default=0,
            )
            for stall in self._events["stall"][first:last]
            if stall.since <= end + NOTED_WITHIN
        )
        return min(float(lost), end - start)

    def excuses(
        self, seconds: float, start: float, end: float, sources: Collection[str] | None = None
    ) -> bool:
        """Whether stalls took that long. Each yes is counted, so that the report can show it."""
        excused = self.stalled(start, end, sources) >= seconds
        self.excused += excused
        return excused

    def within(
        self, bound: float, start: float, end: float, sources: Collection[str] | None = None
    ) -> bool:
        excess = end - start - bound - SLACK
        return excess <= 0 or self.excuses(excess, start, end, sources)

    def answered_within(self, bound: float, request: Request) -> bool:
        """Counts from the request's turn, or from the end of the node's last pause."""
        turn = self.turn[request]
        if request.received - turn <= bound:
            return True
        pauses = self.faults(["pause"], request.node, turn, request.received)
        start = max([turn, *(pause.at for pause in pauses)])
        client = request.connection.split(".")[0]
        return self.within(bound, start, request.received, (request.node, client))
