"""Runs Varve and its peers in turn, on the same cores, and prints how they compare."""

import argparse
import json
import os
import random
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

# Each system's best connection count for each workload, as --tune last found it.
CONNECTIONS = Path(__file__).with_name("connections.json")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/compare", description=__doc__)
    add = parser.add_argument
    add("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    add("--rows", type=int, default=1_000_000)
    add("--value-bytes", type=int, default=600)
    add("--seconds", type=float, default=3, help="of each run, after a sixth of that to warm up")
    add("--repeats", type=int, default=3, help="0 only installs, and reports what is merged")
    add("--connections", type=int, nargs="+", help="counts to try, in place of the best known")
    add("--tune", action="store_true", help="try a range of connection counts")
    add("--generator-threads", type=int, default=16)
    add("--varve", type=Path, default=BUILD / "varve", help="the program to measure")
    add("--data", type=Path, default=Path(tempfile.gettempdir()), help="a directory on a disk")
    add("--json", type=Path, help="write every run and verdict here")
    add("--merge", type=Path, nargs="+", default=[], help="earlier --json files to report with")
    return parser.parse_args()


def install(names: list[str], programs: Path) -> None:
    for name in names:
        if (package := SYSTEMS[name].conda_package) and not (programs / name / "bin").exists():
            create = ["micromamba", "create", "--yes", "--quiet", "--channel", "conda-forge"]
            subprocess.run([*create, "--prefix", str(programs / name), package], check=True)


def run_round(options: argparse.Namespace, programs: Path) -> Iterator[Figures]:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (needed := (len(NODES) + 1) * CORES_PER_NODE):
        sys.exit(f"The comparison needs at least {needed} cores, and has {len(cores)}.")
    seed = random.getrandbits(31)
    setup = Setup(options.rows, options.value_bytes, seed, cores, options.varve.resolve(), programs)
    best = json.loads(CONNECTIONS.read_text())
    for name in options.systems:
        system = SYSTEMS[name]
        with take_turn(system, setup, options.data.resolve(), options.generator_threads) as turn:
            for workload in WORKLOADS.values():
                if workload.name not in options.workloads or not workload.suits(system):
                    continue
                counts = list(workload.tries)
                if len(counts) > 1 and not options.tune:
                    counts = options.connections or [best[name][workload.name]]
                for connections in counts:
                    yield turn.time(workload, connections, options.seconds)


def main() -> None:
    options = parse_options()
    programs = BUILD / "peers/programs"
    install(options.systems, programs)
    runs = [run for path in options.merge for run in json.loads(path.read_text())["runs"]]
    for _ in range(options.repeats):
        for run in run_round(options, programs):
            print(*(f"{key}={value}" for key, value in run.items()), file=sys.stderr)
            runs.append(run)
            if options.json:
                options.json.write_text(json.dumps(report.as_json(runs), indent=1))
    if runs:
        print(report.as_markdown(runs))


if __name__ == "__main__":
    main()
