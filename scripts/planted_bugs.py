#!/usr/bin/python3
"""Switches on each PLANTED_BUG in src/ in turn, and shows which layer of tests catches it.

The test that catchers.txt names for a bug is tried first, which saves the search for one.
A catch counts only if the same test or seed passes without the bug. Needs `make build-check`.
"""

import argparse
import os
import re
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUILD = ROOT / "build" / "check"
SEEDS = 3000
CATCHERS = {
    words[0]: words[1:]
    for words in map(str.split, Path(__file__).with_name("catchers.txt").read_text().splitlines())
    if words and words[0] != "#"
}


@dataclass(frozen=True, order=True)
class Bug:
    name: str
    folder: str


def find_bugs() -> list[Bug]:
    folders = {
        name: path.relative_to(ROOT / "src").parts[0]
        for path in sorted((ROOT / "src").rglob("*.[ch]*"))
        for name in re.findall(r'PLANTED_BUG\("(\w+)"\)', path.read_text())
    }
    return sorted(Bug(name, folder) for name, folder in folders.items())


def run(bug: str, *command: str | Path) -> tuple[bool, str]:
    """Whether the command passes with this bug switched on, and what it printed."""
    done = subprocess.run(
        command,
        env=os.environ | {"VARVE_PLANTED_BUG": bug},
        capture_output=True,
        text=True,
        errors="replace",
        check=False,
        timeout=900,
    )
    return done.returncode == 0, done.stdout


def failing_test(bug: Bug, program_name: str, tests: str = "*") -> str | None:
    program = BUILD / "tests" / program_name
    if not program.exists():
        return None
    passed, output = run(bug.name, program, "--gtest_fail_fast", f"--gtest_filter={tests}")
    if passed:
        return None
    # After a crash, the last test to have started is the one.
    names: list[str] = re.findall(r"^\[  FAILED  \] ([^\s,]+)", output, re.MULTILINE)
    name = names[0] if names else re.findall(r"^\[ RUN      \] (\S+)", output, re.MULTILINE)[-1]
    return f"{program_name} {name}" if run("", program, f"--gtest_filter={name}")[0] else None


def by_unit_test(bug: Bug) -> str | None:
    return failing_test(bug, f"{bug.folder}_test")


def by_scenario(bug: Bug) -> str | None:
    return failing_test(bug, "scenarios_test")


def by_simulation(bug: Bug) -> str | None:
    simulator = BUILD / "sim" / "varve-sim"
    _, output = run(bug.name, simulator, f"--count={SEEDS}", "--jobs=1", "--most-failures=1")
    failure = re.search(r"^seed (\d+): ([^:\n]+)", output, re.MULTILINE)
    return failure[0] if failure and run("", simulator, failure[1])[0] else None


def by_named_catcher(bug: Bug) -> str | None:
    match CATCHERS.get(bug.name):
        case [program, test]:
            return failing_test(bug, program, test)
        case ["varve-sim"]:
            return by_simulation(bug)
    return None


LAYERS: dict[str, Callable[[Bug], str | None]] = {
    "as named": by_named_catcher,
    "unit test": by_unit_test,
    "scenario": by_scenario,
    "simulation": by_simulation,
}


def hunt(bug: Bug, every_layer: bool) -> list[str]:
    catches = []
    for layer, attempt in LAYERS.items():
        if witness := attempt(bug):
            catches.append(f"{layer:10}  {witness}")
            if not every_layer:
                break
    return catches


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="only these bugs")
    parser.add_argument("--every-layer", action="store_true", help="go on after the first catch")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()

    bugs = [bug for bug in find_bugs() if not options.names or bug.name in options.names]
    if unknown := set(options.names) - {bug.name for bug in bugs}:
        parser.error(f"no such bug: {', '.join(sorted(unknown))}")
    caught = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        hunts = [pool.submit(hunt, bug, options.every_layer) for bug in bugs]
        for bug, finished in zip(bugs, hunts, strict=True):
            catches = finished.result()
            caught += bool(catches)
            for line, catch in enumerate(catches or ["NOT CAUGHT"]):
                print(f"{'' if line else bug.name:32}{catch}", flush=True)
    print(f"{caught} of {len(bugs)} planted bugs were caught")
    return 0 if caught == len(bugs) else 1


if __name__ == "__main__":
    sys.exit(main())
