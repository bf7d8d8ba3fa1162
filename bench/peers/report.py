"""Tables and verdicts from the runs of any number of invocations."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import asdict, dataclass

from generator import Figures
from systems import OURS, PEERS, SYSTEMS
from workloads import WORKLOADS

ITSELF = "itself"


@dataclass(frozen=True)
class Cell:
    """One system's runs of one workload, at the connection count with the best median."""

    system: str
    workload: str
    connections: int
    runs: int
    median: float
    worst: float
    generator_busy: float


@dataclass(frozen=True)
class Target:
    """Varve's rate must reach `factor` times the best rival's, or `factor` if it has none."""

    workload: str
    title: str
    factor: float
    rivals: tuple[str, ...] = ()
    rival_workloads: tuple[str, ...] = ()


# Where a peer cannot do as Varve does, its reads of any staleness are the rival.
STALE_RIVALS = {"mixed-latest": ("mixed",), "past": ("recent",), "latest": ("recent",)}
PEER_NAMES = tuple(peer.name for peer in PEERS)
TARGETS = [
    *(
        Target(name, "2x the best peer", 2, PEER_NAMES, STALE_RIVALS.get(name, ()))
        for name in WORKLOADS
    ),
    Target("recent", "80% of the ceiling", 0.8, ("ceiling",)),
    Target("past", "80% of the ceiling", 0.8, ("ceiling",), ("recent",)),
    Target("latest", "80% of RECENT", 0.8, (ITSELF,), ("recent",)),
    Target("writes-pipelined", "250,000 a second", 250_000),
    Target("scan", "the pace of 10 million rows in 6 s", 10e6 / 6),
    Target("scan-keys", "the pace of 10 million rows in 2 s", 10e6 / 2),
]


@dataclass(frozen=True)
class Verdict:
    system: str
    workload: str
    target: str
    rival: str | None
    needed: float
    median: float
    worst: float
    met: bool


Cells = dict[tuple[str, str], Cell]


def best_cells(runs: list[Figures]) -> Cells:
    groups: dict[tuple[str, str, int], list[Figures]] = defaultdict(list)
    for run in runs:
        groups[run["system"], run["workload"], run["connections"]].append(run)
    cells = []
    for key, group in groups.items():
        rates = [run["rate"] for run in group]
        busiest = max(run["generator_busy"] for run in group)
        cells.append(Cell(*key, len(group), statistics.median(rates), min(rates), busiest))
    return {(c.system, c.workload): c for c in sorted(cells, key=lambda cell: cell.median)}


def judge(cells: Cells) -> Iterator[Verdict]:
    for varve, target in itertools.product(OURS, TARGETS):
        ours = cells.get((varve.name, target.workload))
        rivals = [
            cell
            for (system, workload), cell in cells.items()
            if (ITSELF if system == varve.name else system) in target.rivals
            if workload in (target.workload, *target.rival_workloads) and cell is not ours
        ]
        if not ours or (target.rivals and not rivals):
            continue
        best = max(rivals, key=lambda cell: cell.median, default=None)
        needed = target.factor * (best.median if best else 1)
        rival = best.system if best else None
        met = ours.median >= needed
        yield Verdict(
            varve.name, target.workload, target.title, rival, needed, ours.median, ours.worst, met
        )


def short(rate: float) -> str:
    return f"{rate / 1e6:.2f}M" if rate >= 999_500 else f"{rate / 1e3:.3g}k"


def table(heading: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in (heading, ["---"] * len(heading), *rows))


def as_json(runs: list[Figures]) -> Figures:
    cells = best_cells(runs)
    return {
        "runs": runs,
        "cells": [asdict(cell) for cell in cells.values()],
        "targets": [asdict(verdict) for verdict in judge(cells)],
    }


def as_markdown(runs: list[Figures]) -> str:
    cells = best_cells(runs)
    systems = [name for name in SYSTEMS if any(system == name for system, _ in cells)]
    rates, conditions = [], []
    for name, workload in WORKLOADS.items():
        if any(row := [cells.get((system, name)) for system in systems]):
            shown = (f"{short(c.median)} ({short(c.worst)})" if c else "" for c in row)
            rates.append([workload.title, *shown])
            shown = (f"{c.connections}, {c.generator_busy:.0%}" if c else "" for c in row)
            conditions.append([workload.title, *shown])
    verdicts = [
        [
            v.system,
            WORKLOADS[v.workload].title,
            v.target + (f" ({v.rival})" if v.rival and "best" in v.target else ""),
            short(v.needed),
            f"{v.median / v.needed:.0%} ({v.worst / v.needed:.0%})",
            "met" if v.met else "**missed**",
        ]
        for v in judge(cells)
    ]
    fewest = min(cell.runs for cell in cells.values())
    return "\n".join(
        [
            table([f"A second: median (worst) of {fewest}", *systems], rates),
            table(["System", "Workload", "Target", "Needs", "Varve has", "Verdict"], verdicts),
            table(["Connections, busiest generator thread", *systems], conditions),
        ]
    )
