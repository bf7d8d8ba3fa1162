"""Shows where a run of `varve bench harrowgate --json` spends its time.

Start `sample` on each machine before the run. Then give `report` the run's report and the samples.
"""

import argparse
import json
import time
from pathlib import Path

from .report import describe
from .sample import take_sample


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/time_spent/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    sample = commands.add_parser("sample", help="print this machine's counters, as JSON Lines")
    sample.add_argument("--seconds", type=float, default=1800, help="how long to go on")
    sample.add_argument("--interval", type=float, default=10, help="seconds between samples")
    report = commands.add_parser("report", help="sum up the samples from the run's timed part")
    report.add_argument("report", type=Path)
    report.add_argument("samples", type=Path, nargs="+", help="a file for each machine")
    arguments = parser.parse_args()

    if arguments.command == "sample":
        for _ in range(round(arguments.seconds / arguments.interval)):
            print(json.dumps(take_sample()), flush=True)
            time.sleep(arguments.interval)
    else:
        machines = [
            [json.loads(line) for line in path.read_text().splitlines()]
            for path in arguments.samples
        ]
        print(*describe(json.loads(arguments.report.read_text()), machines), sep="\n")


if __name__ == "__main__":
    main()
