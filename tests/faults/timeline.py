"""What the harness did to the cluster, and what the nodes said of themselves."""

import collections
from collections.abc import Callable, Iterable
from typing import TypeVar

from .history import SECOND, Call, Event, Fault, Info, Outage, Pin, Repin, Setup, Unpin
from .oracle import NEVER, Staircase

T = TypeVar("T")
# For each node: the most that it had reported by each moment, and since when the process that
# first reported each value had been running.
_Reports = dict[str, tuple[Staircase, Staircase]]


class Timeline:
    def __init__(self, history: list[Event]) -> None:
        self.setup = next(event for event in history if isinstance(event, Setup))
        self.faults = [event for event in history if isinstance(event, Fault)]
        self.infos = [e for e in history if isinstance(e, Info) and not e.call.error]
        outages = [event for event in history if isinstance(event, Outage)]
        self._outages = {node: [o for o in outages if o.node == node] for node in self.setup.nodes}
        self._horizons = self._reports(lambda info: info.horizon_ts)
        self._applied = self._reports(lambda info: info.applied_ts)
        self._leaders = {info.epoch: info.call.node for info in self.infos if info.leads}
        self._epochs = Staircase(((info.call.done, info.epoch) for info in self.infos), max)
        # The horizon moves only by log records, so it is at most this once a timestamp is applied.
        self.highest_horizon = Staircase(((i.applied_ts, i.horizon_ts) for i in self.infos), min)
        self._pins = by_second(_pin_lives(history))
        self._cut_off = by_second(self._cut_off_spans())

    def _reports(self, field: Callable[[Info], int]) -> _Reports:
        reports = {}
        for node in self.setup.nodes:
            infos = [info for info in self.infos if info.call.node == node]
            values = Staircase(((info.call.done, field(info)) for info in infos), max)
            reports[node] = values, Staircase(((field(i), i.call.opened) for i in infos), min)
        return reports

    def _had_reported(self, reports: _Reports, call: Call, least: int) -> bool:
        values, reporters = reports[call.node]
        value = values.at(call.sent)
        return least <= value and not any(
            outage.restarted for outage in self.outages(call.node, reporters.at(value), call.done)
        )

    def was_below_horizon(self, call: Call, ts: int) -> bool:
        """Whether the same process had reported a horizon above `ts` before the call."""
        return self._had_reported(self._horizons, call, ts + 1)

    def had_applied(self, call: Call, ts: int) -> bool:
        """Whether the same process had said so before the call."""
        return self._had_reported(self._applied, call, ts)

    def may_have_led(self, nodes: list[str], start: int, end: int) -> bool:
        """An epoch too short for its leader to be seen may have been theirs."""
        epochs = range(self._epochs.at(start), self._epochs.at(end) + 1)
        return any(epoch not in self._leaders or self._leaders[epoch] in nodes for epoch in epochs)

    def replaced(self, fault: Fault) -> int:
        """When a node that the fault spared first said that it led, if one did before its end."""
        spared = (info for info in self.infos_during(fault) if info.call.node not in fault.nodes)
        return min((info.call.done for info in spared if info.leads), default=NEVER)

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


def by_second(spans: Iterable[tuple[int, int, T]]) -> dict[int, list[tuple[int, int, T]]]:
    index = collections.defaultdict(list)
    for span in spans:
        for second in range(span[0] // SECOND, span[1] // SECOND + 1):
            index[second].append(span)
    return index
