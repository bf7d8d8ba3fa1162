"""Judges every promise, and prints the result."""

from audit.checker import checks  # noqa: F401
from audit.checker.evidence import Evidence
from audit.checker.promise import PROMISES, Verdict
from audit.checker.stalls import MOST_EXCUSED
from audit.record import Record

EXAMPLES_SHOWN = 3
# Without the last scan, the fate of many writes is unknown. Only these can then be trusted.
WITHOUT_LAST_SCAN = ("recording-finished", "no-crash", "recovers")


def status(verdict: Verdict) -> str:
    if len(verdict.broken) > verdict.unjudged:
        return f"BROKEN {len(verdict.broken) - verdict.unjudged:,} times"
    if verdict.broken:
        return f"MACHINE TOO BUSY to judge {verdict.unjudged:,} times"
    return "kept" if verdict.tested else "NEVER TESTED"


def judge(record: Record) -> bool:
    """True if each promise that such a run can test was tested, and kept."""
    evidence, settings = Evidence(record), record.settings
    failed, busy = [], False
    print(f"\n{'PROMISE':30} {'JUDGED':>10} {'TESTED':>10} {'EXCUSED':>8}")
    for name, promise in PROMISES.items():
        if not evidence.timeline.events("final") and name not in WITHOUT_LAST_SCAN:
            continue
        if not promise.applies_to(settings):
            needs = (
                "MinIO and " * promise.minio
                + "--fill and " * promise.fill
                + f"{promise.nodes} nodes"
            )
            print(f"{name:61}  needs {needs}")
            continue
        verdict = promise.judge(evidence)
        counts = f"{verdict.judged:10,} {verdict.tested:10,} {verdict.excused or '':8}"
        print(f"{name:30} {counts}  {status(verdict)}")
        for example in verdict.broken[:EXAMPLES_SHOWN]:
            print(f"    {example!a}")
        if status(verdict) != "kept":
            failed.append(name)
        busy |= bool(verdict.unjudged)

    store = "MinIO" if settings.minio else "a directory"
    print(
        f"\n{len(record.requests):,} requests and {len(evidence.ledger.commits):,} commits, "
        f"on {settings.nodes} nodes and {store}, with seed {settings.seed}."
    )
    longest = evidence.timeline.stalls.longest()
    print(f"The longest stall of a serving thread, a client or the store was {longest:.2f} s.")
    if busy:
        print("The machine was too busy to judge some deadlines. Run the audit on a quiet one.")
    elif longest > MOST_EXCUSED:
        print("The machine was busy, so judge any missed deadline again on a quiet one.")
    print(f"FAILED: {', '.join(failed)}" if failed else "Every promise was tested and kept.")
    return not failed
