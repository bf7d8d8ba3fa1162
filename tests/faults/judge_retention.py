"""Checks that history, pins and space last as long as they should in real time, and no longer."""

import bisect
import collections
import itertools

from .findings import Findings
from .history import MIB, SECOND, Audit, Event, Info, Page, Pin, Repin, Space, Stall, Unpin, size_of
from .judge_cluster import stalled
from .oracle import Oracle, Staircase
from .timeline import Timeline

# A longer gap between the timestamps that the nodes reported may hide a step of the clock.
_GAP = SECOND // 4
# "A few checkpoint intervals", on a busy machine.
_SPACE_INTERVALS = 10
# For each row: its version, its share of indexes and filters, and a receipt's token.
_ROW_OVERHEAD = 32


class _Reports:
    """What the nodes said, in the order of the cluster's time."""

    def __init__(self, infos: list[Info]) -> None:
        self._infos = sorted(infos, key=lambda info: info.applied_ts)
        self._stamps = [info.applied_ts for info in self._infos]
        self.gaps = [b - a for a, b in itertools.pairwise(self._stamps)]
        self._steady = list(itertools.accumulate((g * (g <= _GAP) for g in self.gaps), initial=0))

    def around(self, first_ts: int, last_ts: int) -> list[Info]:
        """From the last report at or before `first_ts`."""
        first = max(0, bisect.bisect_right(self._stamps, first_ts) - 1)
        return self._infos[first : bisect.bisect_right(self._stamps, last_ts)]

    def steady_time(self, first_ts: int, last_ts: int) -> int:
        """For at least this long between the two, the clock ran and did not step."""
        first = bisect.bisect_left(self._stamps, first_ts)
        last = bisect.bisect_right(self._stamps, last_ts) - 1
        return self._steady[last] - self._steady[first] if first < last else 0


def judge_retention(
    history: list[Event], oracle: Oracle, timeline: Timeline, findings: Findings
) -> None:
    reports = _Reports([info for info in timeline.infos if info.applied_ts])
    findings.counts["clock steps of over a minute"] += sum(g > 60 * SECOND for g in reports.gaps)
    for info in timeline.infos:
        # The cluster's clock may be slewing.
        young = oracle.ceiling.at(info.call.done - timeline.setup.retention * 9 // 10)
        if info.horizon_ts > young:
            findings.violation("horizon", f"{young} is younger than the retention", info)
        _judge_trail(reports, timeline, findings, info)
    reported = Staircase(((info.call.done, info.horizon_ts) for info in timeline.infos), max)
    lives = collections.defaultdict(list)
    for event in history:
        if isinstance(event, (Pin, Repin, Unpin)) and event.id:
            lives[event.id].append(event)
        if isinstance(event, Pin) and event.id and event.ts < reported.at(event.call.sent):
            findings.violation("horizon", f"it had been {reported.at(event.call.sent)}", event)
    for life in lives.values():
        _judge_renewals(reports, oracle, findings, life)


def _judge_trail(reports: _Reports, timeline: Timeline, findings: Findings, info: Info) -> None:
    slack = 2 * timeline.setup.checkpoint_interval
    due = info.applied_ts - timeline.setup.retention - slack
    # A step holds the horizon for one retention.
    stamps = [earlier.applied_ts for earlier in reports.around(due, info.applied_ts)]
    if not stamps or stamps[0] > due or any(b - a > _GAP for a, b in itertools.pairwise(stamps)):
        return
    lately = reports.around(info.applied_ts - slack, info.applied_ts)
    if any(0 < earlier.oldest_pin_ts <= info.horizon_ts for earlier in lately):
        return
    findings.counts["horizons that nothing held"] += 1
    if info.horizon_ts < due:
        findings.violation("trailing", f"it should have reached {due}", info)


def _judge_renewals(
    reports: _Reports, oracle: Oracle, findings: Findings, life: list[Pin | Repin | Unpin]
) -> None:
    """One client made these requests about one pin, each after the last was answered."""
    for before, repin in itertools.pairwise(life):
        if (
            not isinstance(repin, Repin)
            or before.call.error
            or repin.call.error not in ("", "NOPIN")
        ):
            continue
        findings.counts["renewals of pins"] += 1
        if isinstance(before, Unpin):
            must_live, must_be_gone = False, True
        else:
            lifetime = before.seconds * SECOND
            must_live = repin.call.done < before.call.sent + lifetime * 9 // 10
            span = oracle.ceiling.at(before.call.done), oracle.floor.at(repin.call.sent)
            must_be_gone = reports.steady_time(*span) > lifetime * 11 // 10
        if must_live if repin.call.error else must_be_gone:
            findings.violation("pins", "REPIN's answer does not fit the pin's life", repin, before)


def judge_space(harness: list[Event], timeline: Timeline, findings: Findings) -> None:
    samples = [event for event in harness if isinstance(event, Space)]
    audit = next((event for event in harness if isinstance(event, Audit)), None)
    if not samples or audit is None:
        return
    pages = (event for event in harness if isinstance(event, Page) and event.ts == audit.ts)
    rows = (row for page in pages for row in page.rows)
    live = sum(len(key) + size_of(value) + _ROW_OVERHEAD for key, value, _ in rows)
    # Past this, what no read needs is a large share of the store.
    allowed = 2 * live + 4 * MIB
    passed = (i.call.done for i in timeline.infos if i.horizon_ts >= samples[0].last_write_ts)
    start = min(passed, default=samples[0].at)
    stalls = [event for event in harness if isinstance(event, Stall)]
    over = [sample for sample in samples if sample.size > allowed]
    waited = max(0, over[-1].at - start - stalled(stalls, start, over[-1].at)) if over else 0
    findings.counts["KiB live at the end"] += live // 1024
    findings.counts["KiB stored at the end"] += samples[-1].size // 1024
    findings.counts["ms until the space came back"] += waited // 1000
    if samples[-1].size > allowed or waited > _SPACE_INTERVALS * timeline.setup.checkpoint_interval:
        findings.violation("space", f"over {allowed} bytes for {waited // 1000} ms", over[-1])
