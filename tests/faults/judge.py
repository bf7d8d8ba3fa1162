"""Judges a recorded history. Exits with 1 if a promise was broken, and with 2 if it is void."""

import gc
import itertools
import multiprocessing
import sys
from pathlib import Path

from .findings import PROMISES, Findings
from .history import (
    RECEIPTS,
    SECOND,
    SUFFIX,
    Audit,
    Digest,
    Event,
    Page,
    Pin,
    SideExchange,
    Unpin,
    Write,
    events,
)
from .judge_cluster import judge_cluster
from .judge_plain import judge_plain
from .judge_replies import LatestReads, ReplyJudge
from .judge_retention import judge_retention, judge_space
from .judge_writes import judge_writes
from .oracle import Oracle, Staircase
from .timeline import Timeline
from .troubles import Trouble, troubles

# A history with fewer of these shows too little. A run of a minute has several times as many.
MINIMUMS = {
    "audits": 1,
    "faults": 1,
    "pickups": 20,
    "commits": 500,
    "conflicts": 100,
    "copies of committed writes": 5,
    "large values written": 5,
    "large values read": 5,
    "reads": 3000,
    "LATEST reads": 1000,
    "RECENT reads": 1000,
    "reads that needed a pin": 5,
    "rows scanned": 1000,
    "pipelined steps": 200,
    "error: TOOOLD": 20,
    "error: LATE": 5,
    "increments": 100,
    "transactions": 50,
    "broken watches": 5,
    "totals of the accounts": 30,
    "SCAN iterations": 5,
    "histories": 50,
    "wrong clocks": 1,
}

# Set before the processes that judge the files are forked, so that they share it.
_known: tuple[Oracle | None, Timeline, list[Trouble]]


def _rebuild(harness: list[Event], writers: list[Event]) -> Oracle | None:
    audit = next((event for event in harness if isinstance(event, Audit)), None)
    if audit is None:
        return None
    receipts = {
        key.removeprefix(RECEIPTS): version
        for page in harness
        if isinstance(page, Page) and page.ts == audit.ts
        for key, _, version in page.rows
        if key.startswith(RECEIPTS)
    }
    return Oracle([event for event in harness + writers if isinstance(event, Write)], receipts)


def _judge_file(path: Path) -> tuple[Findings, LatestReads]:
    replies = ReplyJudge(*_known)
    replies.run(events(path))
    return replies.findings, replies.latest_reads


def _judge_latest_order(parts: list[LatestReads], findings: Findings) -> None:
    """No LATEST read misses a commit that an earlier one saw, acknowledged or not."""
    seen = Staircase(((at, n) for part in parts for n, at in part.first_done.items()), max)
    for part in parts:
        for commits, (sent, node) in part.last_sent.items():
            if commits < seen.at(sent):
                why = f"a read sent to {node} at {sent} saw {commits} commits"
                findings.violation("latest", f"{why}, and one before it saw {seen.at(sent)}")


def judge(directory: Path) -> Findings:
    global _known
    findings = Findings()
    harness = list(events(directory / ("harness" + SUFFIX)))
    writers: list[Event] = [
        event
        for event in itertools.chain(*map(events, directory.glob("writers*")))
        if isinstance(event, Write | Pin | Unpin | Digest | SideExchange)
    ]
    oracle, timeline = _rebuild(harness, writers), Timeline(harness + writers)
    _known = oracle, timeline, list(troubles(harness, timeline))
    with multiprocessing.get_context("fork").Pool(6) as pool:
        pending = pool.map_async(_judge_file, directory.glob("*" + SUFFIX), chunksize=1)
        judge_cluster(harness, timeline, findings)
        if oracle:
            judge_writes(oracle, findings)
            judge_plain(writers, oracle, timeline, findings)
            judge_retention(writers, oracle, timeline, findings)
            judge_space(harness, timeline, findings)
        parts = pending.get()
    for part, _ in parts:
        findings.merge(part)
    _judge_latest_order([latest_reads for _, latest_reads in parts], findings)
    findings.counts["seconds"] = timeline.length() // SECOND
    return findings


def shortfalls(findings: Findings) -> list[str]:
    return [
        f"only {findings.counts[name]} {name}, of the {minimum} needed"
        for name, minimum in MINIMUMS.items()
        if findings.counts[name] < minimum
    ]


def main(directory: Path) -> int:
    gc.disable()  # A long history is millions of objects, and none is in a cycle.
    findings = judge(directory)
    print("\nThe history holds:")
    for name, count in sorted(findings.counts.items(), key=lambda item: (":" in item[0], item[0])):
        print(f"{count:14,}  {name}")
    for promise, count in findings.broken.items():
        print(f"\nBROKEN {count:,} times: {promise}: {PROMISES[promise]}")
        print(*(f"  - {example}" for example in findings.examples[promise]), sep="\n")
    if findings.broken:
        print(f"\nFAILED: {', '.join(findings.broken)}")
        return 1
    if void := shortfalls(findings):
        print(f"\nVOID: {'; '.join(void)}")
        return 2
    print(f"\nPASSED: all {len(PROMISES)} promises held")
    return 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
