"""What the harness did to the cluster, and what the nodes said of themselves."""

import collections
from collections.abc import Iterable
from typing import TypeVar

from .history import SECOND, Call, Event, Fault, Info, Outage, Pin, Repin, Setup, Unpin
from .oracle import Staircase

T = TypeVar("T")


class Timeline:
    def __init__(self, history: list[Event]) -> None:
        self.setup = next(event for event in history if isinstance(event, Setup))
        self.faults = [event for event in history if isinstance(event, Fault)]
        self.infos = [e for e in history if isinstance(e, Info) and not e.call.error]
        outages = [event for event in history if isinstance(event, Outage)]
        self._outages = {node: [o for o in outages if o.node == node] for node in self.setup.nodes}
        self._reported = {node: self._reported_horizon(node) for node in self.setup.nodes}
        # The horizon moves only by log records, so it is at most this once a timestamp is applied.
        self.highest_horizon = Staircase(((i.applied_ts, i.horizon_ts) for i in self.infos), min)
        self._pins = _by_second(_pin_lives(history))
        self._cut_off = _by_second(self._cut_off_spans())

    def _reported_horizon(self, node: str) -> tuple[Staircase, Staircase]:
        infos = [info for info in self.infos if info.call.node == node]
        horizons = Staircase(((info.call.done, info.horizon_ts) for info in infos), max)
        # Since when the node had been running when it first reported each horizon.
        return horizons, Staircase(((i.horizon_ts, i.call.opened) for i in infos), min)

    def was_below_horizon(self, call: Call, ts: int) -> bool:
        """Whether the same process had reported a horizon above `ts` before the call."""
        horizons, reporters = self._reported[call.node]
        horizon = horizons.at(call.sent)
        return ts < horizon and not any(
            outage.restarted for outage in self.outages(call.node, reporters.at(horizon), call.done)
        )

    def length(self) -> int:
        return self.infos[-1].call.done - self.infos[0].call.sent if self.infos else 0

    def outages(self, node: str, start: int, end: int) -> list[Outage]:
        return [o for o in self._outages[node] if start < o.end and o.start < end]

    def pin_on(self, ts: int, start: int, end: int) -> Pin | None:
        """A pin that held `ts` throughout."""
        live = self._pins.get(start // SECOND, [])
        return next((p for a, b, p in live if a <= start and end <= b and p.ts <= ts), None)

    def cut_off(self, call: Call) -> Fault | None:
        """The fault that had kept this node from every peer for 5 s, throughout the call."""
        spans = self._cut_off.get(call.sent // SECOND, [])
        within = (fault for start, end, fault in spans if start <= call.sent and call.done <= end)
        return next((fault for fault in within if call.node in fault.nodes), None)

    def _cut_off_spans(self) -> Iterable[tuple[int, int, Fault]]:
        for fault in self.faults:
            # A follower that still reaches the store may win an election.
            if fault.kind == "strand-leader" or (
                fault.kind == "cut-off-follower"
                and not any(
                    i.leads and i.call.node in fault.nodes for i in self.infos_during(fault)
                )
            ):
                yield fault.effective + 5 * SECOND, fault.end, fault

    def infos_during(self, fault: Fault) -> list[Info]:
        return [info for info in self.infos if fault.start <= info.call.done <= fault.end]


def _pin_lives(history: list[Event]) -> Iterable[tuple[int, int, Pin]]:
    unpins = sorted((e for e in history if isinstance(e, Unpin)), key=lambda e: e.call.sent)
    released = {unpin.id: unpin.call.sent for unpin in reversed(unpins)}
    granted = {e.id: e for e in history if isinstance(e, (Pin, Repin)) and not e.call.error}
    for pin in history:
        if isinstance(pin, Pin) and not pin.call.error:
            # A pin expires by the cluster's clock, which may be slewing.
            expiry = granted[pin.id].call.sent + granted[pin.id].seconds * SECOND * 9 // 10
            yield pin.call.done, min(expiry, released.get(pin.id, expiry)), pin


def _by_second(spans: Iterable[tuple[int, int, T]]) -> dict[int, list[tuple[int, int, T]]]:
    index = collections.defaultdict(list)
    for span in spans:
        for second in range(span[0] // SECOND, span[1] // SECOND + 1):
            index[second].append(span)
    return index
