"""Runs Varve and its peers in turn, on the same cores, and prints how they compare."""

import argparse
import json
import os
import random
import resource
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import report
from generator import Figures
from systems import SYSTEMS
from workloads import WORKLOADS, take_turn

from cluster import BUILD, CORES_PER_NODE, NODES, Setup


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/compare", description=__doc__)
    add = parser.add_argument
    add("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    add("--rows", type=int, default=1_000_000)
    add("--value-bytes", type=int, default=600)
    add("--seconds", type=float, default=3, help="of each run, after a sixth of that to warm up")
    add("--repeats", type=int, default=3, help="0 only installs, and reports what is merged")
    add("--connections", type=int, help="in place of a search for each system's best count")
    add("--generator-threads", type=int, default=16)
    add("--varve", type=Path, default=BUILD / "varve", help="the program to measure")
    add("--programs", type=Path, default=BUILD / "peers/programs", help="where to install peers")
    add("--data", type=Path, default=Path(tempfile.gettempdir()), help="a directory on a disk")
    add("--json", type=Path, help="write every run and verdict here")
    add("--merge", type=Path, nargs="+", default=[], help="earlier --json files to report with")
    return parser.parse_args()


def install(names: list[str], programs: Path) -> None:
    for name in names:
        if (package := SYSTEMS[name].conda_package) and not (programs / name / "bin").exists():
            create = ["micromamba", "create", "--yes", "--quiet", "--channel", "conda-forge"]
            subprocess.run([*create, "--prefix", str(programs / name), package], check=True)


def run_round(
    options: argparse.Namespace, programs: Path, earlier: list[Figures]
) -> Iterator[Figures]:
    """Gives each system one turn, with the connection counts that earlier runs found."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (needed := (len(NODES) + 1) * CORES_PER_NODE):
        sys.exit(f"The comparison needs at least {needed} cores, and has {len(cores)}.")
    seed = random.getrandbits(31)
    setup = Setup(options.rows, options.value_bytes, seed, cores, options.varve.resolve(), programs)
    found = {(run["system"], run["workload"]): run["connections"] for run in earlier}
    for name in options.systems:
        system = SYSTEMS[name]
        with take_turn(system, setup, options.data.resolve(), options.generator_threads) as turn:
            for workload in WORKLOADS.values():
                if workload.name not in options.workloads or not workload.suits(system):
                    continue
                connections = (
                    workload.fixed_connections
                    or options.connections
                    or found.get((name, workload.name))
                    or turn.find_best_connections(workload, options.seconds / 4)
                )
                yield turn.time(workload, connections, options.seconds)


def main() -> None:
    options = parse_options()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    programs = options.programs.resolve()
    install(options.systems, programs)
    runs = [run for path in options.merge for run in json.loads(path.read_text())["runs"]]
    for _ in range(options.repeats):
        for run in run_round(options, programs, runs):
            print(*(f"{key}={value}" for key, value in run.items()), file=sys.stderr)
            runs.append(run)
            if options.json:
                options.json.write_text(json.dumps(report.as_json(runs), indent=1))
    if runs:
        print(report.as_markdown(runs))


if __name__ == "__main__":
    main()
