"""Starts runs of the benchmark, keeps their reports, and says what each found."""

import argparse
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

PEAK_NODES = 16
PEAK_CONNECTIONS = 2_000


def flags(**options: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def wait(ms: float | None) -> str:
    return "failed" if ms is None else f"{ms:.{2 if ms < 10 else 0}f}"


def waits(of_kind: Report) -> str:
    return "/".join(wait(of_kind[f"{point}_ms"]) for point in ("p50", "p99", "p99_9", "longest"))


def describe(report: Report) -> str:
    every = report["waits"]
    parts = [
        report["verdict"],
        f"{every['reads']['per_s']:.0f} reads/s",
        *(f"{kind} {waits(every[kind])}" for kind in ("reads", "writes", "documents")),
        f"worst second {wait(report['worst_second']['p99_ms'])}",
        f"generator late {wait(report['generator']['send_delay_p99_ms'])}",
        f"cores {sum(node['cores'] for node in report['nodes']):.1f}"
        f"+{report['generator']['cores']:.1f}",
        f"{report['failed']} failed",
        "no answer checked"
        if report.get("floor")
        else f"{report['wrong_answers']} wrong of {report['answers_checked']}",
        *report["breakdowns"],
    ]
    if "stolen_cores" in report:  # An older build's report has none of these.
        parts.append(f"{report['seconds_within_limit']['share']:.1%} of seconds within the limit")
        parts.append(f"{report['stolen_cores']['mean']:.2f} cores stolen")
    if follower_us := report.get("follower_us_per_request"):
        parts.append(f"{follower_us:.1f} µs a request on a follower")
    if catch_up := report.get("catch_up"):
        seconds = catch_up["seconds"]
        parts.append("never caught up" if seconds is None else f"caught up in {seconds:.1f} s")
    for kind, others in report.get("waits_on_other_nodes", {}).items():
        if kind in ("latest_reads", "past_reads", "writes", "documents"):
            parts.append(f"others' {kind} {wait(others['longest_ms'])} ({others['failed']} failed)")
    return ", ".join(parts)


def ratios(report: Report, floor: Report) -> str:
    def figures(run: Report) -> dict[str, float | None]:
        reads = run["waits"]["reads"]
        return {
            "read p50": reads["p50_ms"],
            "p99": reads["p99_ms"],
            "p99.9": reads["p99_9_ms"],
            "worst second": run["worst_second"]["p99_ms"],
            "follower's CPU": run["follower_us_per_request"],
        }

    least = figures(floor)
    return ", ".join(
        f"{name} {figure / base:.2f}" if figure and (base := least[name]) else f"{name} unknown"
        for name, figure in figures(report).items()
    )


@dataclass
class Runner:
    arguments: argparse.Namespace
    directory: Path
    runs_on_store: int = 0
    failed: bool = False

    @property
    def store(self) -> Path:
        return self.directory / "store"

    def load(
        self,
        length_s: int,
        warm_up_s: int = 30,
        rate: float = 1,
        connections: int = PEAK_CONNECTIONS,
    ) -> list[str]:
        """The options for a load that is given as for the full job."""
        share = self.arguments.nodes / PEAK_NODES
        return flags(
            rate=rate * share,
            connections=round(connections * share),
            warm_up=f"{round(warm_up_s * self.arguments.length)}s",
            length=f"{round(length_s * self.arguments.length)}s",
        )

    def own_cluster(self) -> list[str]:
        return flags(nodes=self.arguments.nodes, dir=self.directory)

    def sizes(self) -> list[str]:
        return flags(rows=self.arguments.rows, documents=self.arguments.documents)

    def shared_data(self) -> list[str]:
        """The options for the next run on the shared store."""
        self.runs_on_store += 1
        return self.sizes() + flags(seed=1, rerun=self.runs_on_store - 1)

    def run(self, name: str, options: list[str], binary: Path | None = None) -> Report:
        command = [str(binary or self.arguments.binary), "bench", "harrowgate", "--json", *options]
        with (self.arguments.out / f"{name}.log").open("w") as log:
            done = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, check=False)
        (self.arguments.out / f"{name}.json").write_bytes(done.stdout)
        self.failed |= done.returncode != 0
        if not done.stdout:
            raise SystemExit(f"{name} failed: see {log.name}")
        report: Report = json.loads(done.stdout)
        print(f"{name}: {describe(report)}", flush=True)
        return report

    def run_floor(self, name: str, options: list[str]) -> Report:
        return self.run(name, ["--floor", *self.own_cluster(), *self.sizes(), *options])

    def run_on_store(self, name: str, options: list[str]) -> Report:
        cluster = self.own_cluster() + flags(store=self.store)
        return self.run(name, cluster + self.shared_data() + options)
