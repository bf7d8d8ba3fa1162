"""Runs `varve bench harrowgate` on a directory under several loads, with a line for each run.

The first run loads the store, and the others reuse it. Waits are p50/p99/p99.9/longest, in ms.
Exits with 1 if an answer was wrong or a run broke down.
"""

import argparse
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from . import steps
from .runner import Runner

STEPS: dict[str, Callable[[Runner], None]] = {
    "job": steps.job,
    "floor": steps.floor,
    "faults": steps.faults,
    "stall": steps.stall,
    "hot-key": steps.hot_key,
    "uneven": steps.uneven,
    "connections": steps.connections,
    "curve": steps.curve,
    "gain": steps.gain,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/main_job/run",
        description=__doc__,
        epilog="\n".join(f"{name:<13}{step.__doc__}" for name, step in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="step")
    parser.add_argument("--binary", type=Path, default=Path("build/varve"))
    parser.add_argument("--baseline", type=Path, help="an older varve, for gain")
    parser.add_argument("--dir", type=Path, help="where stores are made, instead of $TMPDIR")
    parser.add_argument("--out", type=Path, default=Path("build/main-job"), help="for the reports")
    parser.add_argument("--nodes", type=int, default=16, help="the rates are in proportion")
    parser.add_argument("--rows", type=int, default=40_000_000)
    parser.add_argument("--documents", type=int, default=100_000)
    parser.add_argument("--length", type=float, default=1, help="multiplies the lengths of runs")
    parser.add_argument("--turns", type=int, default=3, help="of each step that compares")
    arguments = parser.parse_args()
    if "gain" in arguments.steps and not arguments.baseline:
        parser.error("gain needs --baseline")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that nodes and stores go.
    with tempfile.TemporaryDirectory(prefix="varve-main-job-", dir=arguments.dir) as directory:
        runner = Runner(arguments, Path(directory))
        for name in arguments.steps:
            STEPS[name](runner)
    return int(runner.failed)


if __name__ == "__main__":
    sys.exit(main())
