"""Checks what the nodes said of themselves, and what the harness saw of them."""

import itertools
from collections.abc import Iterable

from .findings import Findings
from .history import (
    SECOND,
    Audit,
    Digest,
    Event,
    Fault,
    Mishap,
    Outage,
    SlowDisk,
    Stall,
    WrongClock,
)
from .oracle import Staircase
from .timeline import Timeline


def stalled(stalls: Iterable[Stall | Outage], start: int, end: int) -> int:
    """For how much of this span a process was not running. Time that overlaps counts once."""
    total = 0
    for first, last in sorted((s.start, min(s.end, end)) for s in stalls if s.start < end):
        total += max(0, last - max(first, start))
        start = max(start, last)
    return total


def judge_cluster(harness: list[Event], timeline: Timeline, findings: Findings) -> None:
    for mishap in harness:
        if isinstance(mishap, Mishap):
            findings.violation(mishap.promise, mishap.what, mishap)
    digests = [e for e in harness if isinstance(e, Digest) and not e.call.error]
    if len({(digest.rows, digest.hex) for digest in digests}) > 1:
        findings.violation("durability", "the nodes' digests differ", *digests)
    findings.counts["audits"] += any(isinstance(event, Audit) for event in harness)
    findings.counts["wrong clocks"] += sum(isinstance(event, WrongClock) for event in harness)
    slow = (event.end - event.start for event in harness if isinstance(event, SlowDisk))
    findings.counts["ms that the disk was slow"] += sum(slow) // 1000
    _judge_horizon(timeline, findings)
    stalls = [event for event in harness if isinstance(event, Stall)]
    for fault in timeline.faults:
        findings.counts["faults"] += 1
        findings.counts["fault: " + fault.kind] += 1
        if fault.kind == "cut-off-leader":
            _judge_failover(timeline, findings, fault, stalls)
    findings.counts["epochs"] = len({info.epoch for info in timeline.infos})
    for node in timeline.setup.nodes:
        pickups = [info.pickups for info in timeline.infos if info.call.node == node]
        findings.counts["pickups"] += sum(max(0, b - a) for a, b in itertools.pairwise(pickups))


def _judge_horizon(timeline: Timeline, findings: Findings) -> None:
    earlier = Staircase(((info.applied_ts, info.horizon_ts) for info in timeline.infos), max)
    on_connection: dict[int, int] = {}
    for info in timeline.infos:
        horizon = info.horizon_ts
        if horizon < (last := on_connection.get(info.call.connection, 0)):
            findings.violation("horizon", f"the same process had said {last}", info)
        on_connection[info.call.connection] = horizon
        if horizon > max(0, info.applied_ts - timeline.setup.retention):
            findings.violation("horizon", "it is within the retention", info)
        if horizon < earlier.at(info.applied_ts):
            findings.violation("horizon", f"it had been {earlier.at(info.applied_ts)}", info)
        if pin := timeline.pin_on(horizon - 1, info.call.sent, info.call.done):
            findings.violation("pins", "the horizon passed a live pin", info, pin)


def _judge_failover(
    timeline: Timeline, findings: Findings, fault: Fault, stalls: list[Stall]
) -> None:
    replaced = min(timeline.replaced(fault), fault.end)
    # The fault waits for the successor before it counts as effective, so time it from its start.
    if replaced - fault.start - stalled(stalls, fault.start, replaced) > 10 * SECOND:
        findings.violation("failover", f"no other node led until {replaced} or later", fault)
