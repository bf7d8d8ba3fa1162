"""Judges every promise about the features, and prints the result."""

from audit.checker.promise import Verdict
from audit.checker.report import EXAMPLES_SHOWN, status
from audit.features.checker.checks import CHECKS
from audit.features.checker.model import Model
from audit.record import Record


def verdicts(record: Record) -> dict[str, Verdict]:
    model, judged = Model(record), {name: Verdict() for name in CHECKS}
    for name, check in CHECKS.items():
        check(model, judged[name])
    return judged


def judge(record: Record) -> bool:
    """True if each promise was tested, and kept."""
    judged = verdicts(record)
    print(f"\n{'PROMISE':30} {'JUDGED':>10} {'TESTED':>10}")
    for name, verdict in judged.items():
        print(f"{name:30} {verdict.judged:10,} {verdict.tested:10,}  {status(verdict)}")
        for example in verdict.broken[:EXAMPLES_SHOWN]:
            print(f"    {example!a}")
    failed = [name for name, verdict in judged.items() if status(verdict) != "kept"]
    print(f"\n{len(record.requests):,} requests, with seed {record.settings.seed}.")
    print(f"FAILED: {', '.join(failed)}" if failed else "Every promise was tested and kept.")
    return not failed
