#!/usr/bin/python3
"""Traces the slow seconds of a report from `varve bench harrowgate --json`, and plots the run."""

import argparse
import json
import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

Report = dict[str, Any]

# Less than these cannot delay 1% of a second's reads by the limit.
STOLEN_CORES = 0.15
SLOW_TURN_MS = 30


@dataclass(frozen=True)
class Second:
    number: int
    p99_ms: float
    stolen_cores: float
    slow_turn_ms: dict[str, float]
    slow_nodes: int
    pickup: bool

    def cause(self) -> str:
        cause = max(self.slow_turn_ms, key=self.slow_turn_ms.__getitem__)
        if self.stolen_cores >= STOLEN_CORES:
            return "stolen"
        return cause if self.slow_turn_ms[cause] >= SLOW_TURN_MS else "untraced"

    def __str__(self) -> str:
        turns = "".join(f"{ms:8.0f}" for ms in self.slow_turn_ms.values())
        return (
            f"{self.number:6}{self.p99_ms:7.1f}{self.stolen_cores:7.2f}{turns}"
            f"{self.slow_nodes:6}{' pickup' * self.pickup}"
        )


def wait(ms: float | None) -> float:
    return math.inf if ms is None else ms


def seconds_of(report: Report, limit_ms: float) -> list[Second]:
    nodes = report["nodes"]
    pickups = {second for node in nodes for second in node["pickup_seconds"]}
    stolen = dict(enumerate(report["stolen_cores"]["by_second"]))
    return [
        Second(
            number=index + 1,
            p99_ms=wait(p99_ms),
            stolen_cores=stolen.get(index, 0),
            slow_turn_ms={
                cause: ms[index] for cause, ms in report["slow_turn_ms_by_second"].items()
            },
            slow_nodes=sum(wait(node["read_p99_ms_by_second"][index]) > limit_ms for node in nodes),
            pickup=index in pickups,
        )
        for index, p99_ms in enumerate(report["read_p99_ms_by_second"])
    ]


def plot(report: Report, seconds: list[Second], limit_ms: float, path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 6), layout="constrained")
    waits, stolen, memory = figure.subplots(3, sharex=True, height_ratios=(3, 1, 2))
    minutes = [second.number / 60 for second in seconds]
    waits.plot(minutes, [second.p99_ms for second in seconds], linewidth=0.6)
    waits.axhline(limit_ms, color="red", linewidth=0.6)
    waits.set(yscale="log", ylabel="The reads' p99, ms")
    stolen.plot(minutes, [second.stolen_cores for second in seconds], linewidth=0.6)
    stolen.set(ylabel="Stolen cores")
    for node in report["nodes"]:
        gibibytes = [size / 2**30 for size in node["memory_bytes_by_minute"]]
        memory.stairs(gibibytes, baseline=None, color="red" if node["role"] == "leader" else "grey")
    memory.set(ylabel="Memory, GiB (leader red)", xlabel="Minutes", ylim=(0, None))
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--worst", type=int, default=10, help="how many seconds to list")
    parser.add_argument("--plot", type=Path, help="a PNG or SVG file, by python3-matplotlib")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    limit_ms = report["seconds_within_limit"]["limit_ms"]
    seconds = seconds_of(report, limit_ms)

    causes = "".join(f"{cause:>8}" for cause in seconds[0].slow_turn_ms)
    print(f"second    p99 stolen{causes} nodes")
    for second in sorted(seconds, key=lambda second: -second.p99_ms)[: arguments.worst]:
        print(second)
    slow = Counter(second.cause() for second in seconds if second.p99_ms > limit_ms)
    print(f"{slow.total()} of {len(seconds)} over {limit_ms:g} ms: {dict(slow.most_common())}")
    for name, pickup in (("with a pickup", True), ("without", False)):
        if p99s := [second.p99_ms for second in seconds if second.pickup == pickup]:
            print(f"{len(p99s)} {name}: median {median(p99s):.1f}")
    for role in ("leader", "follower"):
        nodes = [node for node in report["nodes"] if node["role"] == role]
        total = sum((Counter(node["slow_turn_ms"]) for node in nodes), Counter[str]())
        each = {cause: round(ms / len(nodes) / len(seconds), 1) for cause, ms in total.items()}
        print(f"a {role}'s slow turns, in ms a second: {each}")
    if arguments.plot:
        plot(report, seconds, limit_ms, arguments.plot)


if __name__ == "__main__":
    main()
