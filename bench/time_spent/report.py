"""Sums up machines' samples over the timed part of a run."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean
from typing import Any

from .sample import CPU_STATES, Counters, Sample

Report = dict[str, Any]

# Threads that use less of a core are left out.
LEAST_CORES = 0.015
FLOWS = ("cache_peer", "cache_served", "pushed", "store_read", "store_written")


def rates(timed: list[tuple[float, Counters]]) -> Counters:
    """Each counter's gain in a second."""
    (began, first), (ended, last) = timed[0], timed[-1]
    return {name: (last[name] - first.get(name, 0)) / (ended - began) for name in last}


def mean_of(group: list[Counters]) -> Counters:
    names = {name for counters in group for name in counters}
    means = {name: fmean(counters.get(name, 0) for counters in group) for name in sorted(names)}
    return defaultdict(float, means)


def spread(by_name: dict[str, float | None]) -> str:
    """The figure that half of them are within, then 90%, then all, and which was last."""
    ranked = sorted((math.inf if n is None else n, name) for name, n in by_name.items())
    figures = (ranked[math.ceil(share * len(ranked)) - 1][0] for share in (0.5, 0.9, 1))
    return "/".join(f"{figure:.3g}" for figure in figures) + f" ({ranked[-1][1]})"


def describe_machine(rate: Counters) -> str:
    cores = sum(rate[state] for state in CPU_STATES)
    shares = {
        "user": rate["user"] + rate["nice"],
        "kernel": rate["system"],
        "interrupts": rate["irq"] + rate["softirq"],
        "disk": rate["iowait"],
        "stolen": rate["steal"],
        "idle": rate["idle"],
    }
    flows = ("received", "sent", "disk_read", "disk_written")
    return (
        " ".join(f"{name} {share / cores:.0%}" for name, share in shares.items())
        + "; MB/s "
        + " ".join(f"{flow} {rate[flow] / 1e6:.0f}" for flow in flows if rate[flow] >= 5e5)
    )


def describe_process(rate: Counters) -> Iterator[str]:
    threads = " ".join(
        f"{name[4:]} {cores:.2f}+{rate['queued ' + name[4:]]:.2f}"
        for name, cores in sorted(rate.items(), key=lambda item: -item[1])
        if name.startswith("ran ") and cores >= LEAST_CORES
    )
    yield f"cores {rate['user']:.2f} user {rate['system']:.2f} kernel; ran+queued: {threads}"
    waits = [
        f"{kind[1]} {count:.0f}/s {1000 * rate[name.replace('_count', '_sum')] / count:.1f}"
        for name, count in rate.items()
        if (kind := re.search(r'_seconds_count\{\w+="(\w+)"', name)) and count >= 0.5
    ]
    if waits:
        yield "  mean ms: " + ", ".join(waits)
        megabytes = {flow: rate[f"varve_{flow}_bytes"] / 1e6 for flow in FLOWS}
        yield "  MB/s: " + " ".join(f"{flow} {n:.0f}" for flow, n in megabytes.items() if n >= 0.5)


def describe(report: Report, machines: list[list[Sample]]) -> Iterator[str]:
    began = report["timed_from_ts"] / 1e6
    ended = began + len(report["read_p99_ms_by_second"])
    roles = {node["name"]: node["role"] for node in report["nodes"]}
    machines_by_role = defaultdict(list)
    processes_by_role = defaultdict(list)
    for samples in machines:
        timed = [sample for sample in samples if began <= sample["at"] <= ended]
        names = {name for sample in timed for name in sample["processes"]}
        role = "+".join(sorted({roles.get(name, name) for name in names}))
        machines_by_role[role].append(rates([(s["at"], s["machine"]) for s in timed]))
        for name in names:
            seen = [(s["at"], s["processes"][name]) for s in timed if name in s["processes"]]
            processes_by_role[roles.get(name, name)].append(rates(seen))

    for role, group in sorted(machines_by_role.items()):
        yield f"machine of {role}: {describe_machine(mean_of(group))}"
    for role, group in sorted(processes_by_role.items()):
        yield f"{role}: " + "\n".join(describe_process(mean_of(group)))
    yield "nodes' read p99, half/90%/last: " + spread(
        {node["name"]: node["read_p99_ms"] for node in report["nodes"]}
    )
    yield "p50/p99: " + " ".join(
        f"{kind} {report['waits'][kind]['p50_ms']}/{report['waits'][kind]['p99_ms']}"
        for kind in ("latest_reads", "past_reads", "writes", "document_reads", "document_writes")
    )
