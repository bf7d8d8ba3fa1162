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
        f"{report['wrong_answers']} wrong of {report['answers_checked']}",
        *report["breakdowns"],
    ]
    for kind, others in report.get("waits_on_other_nodes", {}).items():
        if kind in ("latest_reads", "past_reads", "writes", "documents"):
            parts.append(f"others' {kind} {wait(others['longest_ms'])} ({others['failed']} failed)")
    return ", ".join(parts)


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

    def shared_data(self) -> list[str]:
        """The options for the next run on the shared store."""
        self.runs_on_store += 1
        sizes = flags(rows=self.arguments.rows, documents=self.arguments.documents)
        return sizes + flags(seed=1, rerun=self.runs_on_store - 1)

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

    def run_on_store(self, name: str, options: list[str]) -> Report:
        cluster = self.own_cluster() + flags(store=self.store)
        return self.run(name, cluster + self.shared_data() + options)
