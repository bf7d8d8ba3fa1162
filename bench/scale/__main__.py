"""Measures Varve against its targets for large data. Exits with 1 if one is missed."""

import argparse
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from . import bandwidth, carrier, distant, large, separation, steady, terabytes
from .figures import Figures
from .plan import Plan

BENCHMARKS: dict[str, Callable[[Plan], Figures]] = {
    "memory": large.memory,
    "growth": large.growth,
    "tiny": large.tiny,
    "terabytes": terabytes.terabytes,
    "carrier": carrier.carrier,
    "join": large.join,
    "steady": steady.steady,
    "bandwidth": bandwidth.bandwidth,
    "delay": distant.delay,
    "idle": distant.idle,
    "separation": separation.separation,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/scale/run",
        description=__doc__,
        epilog="\n".join(f"{name:<11}{run.__doc__}" for name, run in BENCHMARKS.items())
        + "\n\nGiven together, memory, growth and join share one load of the large store.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("benchmarks", nargs="+", choices=BENCHMARKS, metavar="benchmark")
    parser.add_argument("--dir", type=Path, help="where stores are made, instead of $TMPDIR")
    parser.add_argument("--size", type=float, default=1, help="multiplies the amounts of data")
    parser.add_argument("--length", type=float, default=1, help="multiplies the lengths of runs")
    parser.add_argument("--rate", type=float, default=1, help="multiplies the rates of requests")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that nodes and stores go.
    missed = False
    with tempfile.TemporaryDirectory(prefix="varve-scale-", dir=arguments.dir) as directory:
        plan = Plan(Path(directory), arguments.size, arguments.length, arguments.rate)
        for name in arguments.benchmarks:
            print(f"== {name}", flush=True)
            for figure in BENCHMARKS[name](plan):
                print(figure, flush=True)
                missed |= figure.missed
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
