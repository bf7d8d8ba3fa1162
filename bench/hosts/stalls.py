#!/usr/bin/python3
"""Tells what each fault cost, from a report of `varve bench harrowgate --json`."""

import argparse
import json
from pathlib import Path
from typing import Any

KINDS = ("latest_reads", "past_reads", "writes", "document_reads", "document_writes")


def describe(stalls: list[dict[str, Any]]) -> str:
    """The longest answered wait and the failures of each kind, and how long the trouble lasted."""
    cells = []
    for kind in KINDS:
        own = [stall for stall in stalls if stall["kind"] == kind]
        longest = max((stall["longest_ms"] for stall in own), default=0)
        cells.append(f"{longest:.0f}/{sum(stall['failed'] for stall in own)}")
    cells.append(str(len({stall["second"] for stall in stalls if stall["failed"]})))
    return "".join(f"{cell:>17}" for cell in cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("faults", type=Path, help="lines of UNIX_TIME NODE LABEL, in time order")
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    faults = [line.split(maxsplit=2) for line in options.faults.read_text().splitlines()]
    # A request that was due just before a fault may be caught by it.
    starts = [float(fault[0]) - report["timed_from_ts"] / 1e6 - 1 for fault in faults]

    print(f"{'longest ms/failed':34}", "".join(f"{k:>17}" for k in (*KINDS, "seconds failing")))
    for (_, node, label), start, end in zip(faults, starts, [*starts[1:], 1e9], strict=True):
        stalls = [stall for stall in report["stalls"] if start < stall["second"] <= end]
        print(f"{label:34}", describe([stall for stall in stalls if stall["node"] != node]))
        if struck := [stall for stall in stalls if stall["node"] == node]:
            print(f"{'  on ' + node:34}", describe(struck))
    print(f"{report['wrong_answers']} wrong of {report['answers_checked']}", *report["breakdowns"])


if __name__ == "__main__":
    main()
