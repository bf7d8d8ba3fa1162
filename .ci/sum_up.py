#!/usr/bin/python3
"""Sums up the folder that .ci/stage has filled, and fails if any stage did."""

import re
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SLOWEST_TESTS = 20
LINES_OF_A_FAILURE = 300

CTEST_LINE = re.compile(r"Test +#\d+: (?P<test>\S+).*?(Passed|\*\*\*\w+).* (?P<time>[\d.]+) sec")
CTEST_OUTCOMES = {"Passed": "passed", "***Skipped": "skipped"}
PYTEST_TIME = re.compile(r"^(?P<time>[\d.]+)s call +(?P<test>.+)", re.MULTILINE)
PYTEST_TOTALS = re.compile(r"^=+ (\d+ .*) in [\d.]+s.* =+\n\Z", re.MULTILINE)
# What ninja and ctest print for each step that went well.
PROGRESS = re.compile(r"\[\d+/\d+\] | +Start +\d+: |.* Passed +[\d.]+ sec$")
# How pytest, ninja, the fuzzers, scripts/lint and ctest name what failed.
FAILURE = re.compile(r"(FAILED|ERROR|Failed)[: ]|\S+ FAILED:|\t *\d+ - .*\((?!Skipped)[\w ]+\)$")


@dataclass(frozen=True, order=True)
class Stage:
    started: int
    name: str
    seconds: int
    cpu_seconds: int
    passed: bool
    log: str

    @classmethod
    def read(cls, result: Path) -> "Stage":
        started, seconds, user, system, status = map(int, result.read_text().split()[-5:])
        log = result.with_suffix(".log").read_text(errors="replace")
        return cls(started, result.stem, seconds, user + system, status == 0, log)

    def outcomes(self) -> Counter[str]:
        if totals := PYTEST_TOTALS.search(self.log):
            return Counter({word: int(n) for n, word in re.findall(r"(\d+) (\w+)", totals[1])})
        return Counter(CTEST_OUTCOMES.get(m[2], "failed") for m in CTEST_LINE.finditer(self.log))

    def timed_tests(self) -> list[tuple[float, str, str]]:
        lines = [*CTEST_LINE.finditer(self.log), *PYTEST_TIME.finditer(self.log)]
        return [(float(line["time"]), self.name, line["test"]) for line in lines]


def print_times(stages: list[Stage]) -> None:
    print("\n==== The slowest tests")
    tests = sorted((test for stage in stages for test in stage.timed_tests()), reverse=True)
    for seconds, name, test in tests[:SLOWEST_TESTS]:
        print(f"{seconds:5.0f} s  {name:18}{test}")
    print(f"\n{'==== Stages, in s':20}{'start':>6}{'took':>6}{'CPU':>7}")
    for stage in stages:
        counts = ", ".join(f"{count} {word}" for word, count in stage.outcomes().items())
        print(
            f"{stage.name:20}{stage.started - stages[0].started:6}{stage.seconds:6}"
            f"{stage.cpu_seconds:7}  {'ok' if stage.passed else 'FAILED':8}{counts}".rstrip()
        )
    print(f"{'all':32}{sum(stage.cpu_seconds for stage in stages):7}")


def main(folder: Path) -> int:
    stages = sorted(map(Stage.read, folder.glob("*.result")))
    failures = {
        stage.name: [line for line in stage.log.splitlines() if not PROGRESS.match(line)]
        for stage in stages
        if not stage.passed
    }
    for name, lines in failures.items():
        print(f"\n==== The end of {folder / name}.log", *lines[-LINES_OF_A_FAILURE:], sep="\n")
    print_times(stages)
    for name, lines in failures.items():
        heading = f"\n==== `make {name}` FAILED: see {folder / name}.log"
        print(heading, *filter(FAILURE.match, lines), sep="\n")
    total = sum((stage.outcomes() for stage in stages), Counter[str]())
    failed = total["failed"] + total["error"] + total["errors"]
    print(f"\n{total['passed']} passed, {failed} failed, {total['skipped']} skipped")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
