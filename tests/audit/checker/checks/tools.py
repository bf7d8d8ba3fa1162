"""Promises about the command-line tools, and answers that the docs give outright."""

from audit.checker.checks.exactness import difference
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise


def expect_examples(e: Evidence, v: Verdict, topic: str) -> None:
    for example in e.timeline.events("example"):
        if example.topic == topic:
            v.expect(example.got == example.expected, example)


@promise()
def limits(e: Evidence, v: Verdict) -> None:
    expect_examples(e, v, "limits")


@promise()
def pins_expire(e: Evidence, v: Verdict) -> None:
    expect_examples(e, v, "expiry")


@promise()
def verify(e: Evidence, v: Verdict) -> None:
    expect_examples(e, v, "verify")


@promise()
def backup_owners(e: Evidence, v: Verdict) -> None:
    expect_examples(e, v, "owners")


@promise()
def exports(e: Evidence, v: Verdict) -> None:
    for export in e.timeline.events("export"):
        expected = e.ledger.rows(e.ledger.between(("PREFIX", export.prefix)), export.ts)
        wrong = difference(export.rows, list(expected))
        v.expect(not wrong, wrong, export.prefix, export.ts)


@promise()
def imports(e: Evidence, v: Verdict) -> None:
    for load in e.timeline.events("import"):
        wrong = difference(load.found, load.given)
        v.expect(not wrong, wrong, load.at)


@promise()
def backups(e: Evidence, v: Verdict) -> None:
    digests = {backup.ts: backup.digest for backup in e.timeline.events("backup")}
    for restore in e.timeline.events("restore"):
        same = restore.digest == digests[restore.ts]
        fenced = restore.before == "TOOOLD" and restore.written > restore.ts
        v.expect(same and fenced, digests[restore.ts], restore)


@promise()
def recording_finished(e: Evidence, v: Verdict) -> None:
    """Not the product's promise, but without it the record proves nothing."""
    for failure in e.timeline.events("failure"):
        v.expect(False, *failure.trace.splitlines()[-7:])
    v.expect(e.timeline.events("finished"), "the recording stopped early")
