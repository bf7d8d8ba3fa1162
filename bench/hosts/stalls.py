#!/usr/bin/python3
"""Tells what each fault cost, from the reports of `varve bench harrowgate --json`."""

import argparse
import json
import math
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


def stalls_of(report: dict[str, Any]) -> list[dict[str, Any]]:
    """A report's stalls, each with the Unix time at which its second ended."""
    start = report["timed_from_ts"] / 1e6
    return [{**stall, "ended": start + stall["second"]} for stall in report["stalls"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", type=Path, help="lines of UNIX_TIME NODE LABEL, in time order")
    parser.add_argument("reports", type=Path, nargs="+", help="one from each driver")
    options = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in options.reports]
    all_stalls = [stall for report in reports for stall in stalls_of(report)]
    faults = [line.split(maxsplit=2) for line in options.faults.read_text().splitlines()]
    # A request that was due just before a fault may be caught by it.
    starts = [float(fault[0]) - 1 for fault in faults]

    print(f"{'longest ms/failed':34}", "".join(f"{k:>17}" for k in (*KINDS, "seconds failing")))
    for (_, node, label), start, end in zip(faults, starts, [*starts[1:], math.inf], strict=True):
        stalls = [stall for stall in all_stalls if start < stall["ended"] <= end]
        print(f"{label:34}", describe([stall for stall in stalls if stall["node"] != node]))
        if struck := [stall for stall in stalls if stall["node"] == node]:
            print(f"{'  on ' + node:34}", describe(struck))
    wrong = sum(report["wrong_answers"] for report in reports)
    checked = sum(report["answers_checked"] for report in reports)
    print(f"{wrong} wrong of {checked}", *(b for report in reports for b in report["breakdowns"]))


if __name__ == "__main__":
    main()
