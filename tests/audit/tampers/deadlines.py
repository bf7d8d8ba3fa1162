"""Broken promises about deadlines."""

from audit.checker.checks.deadlines import passed_at
from audit.checker.writes import Outcome, Write
from audit.record import Request
from audit.tampers.forgery import Forgery, breaks


def _timed(f: Forgery, outcome: Outcome, error: str | None = None) -> tuple[Write, Request]:
    def wanted(write: Write) -> bool:
        [copy] = write.copies
        return write.deadline is not None and copy.error == error and not copy.presumed_late

    return f.write("COMMIT", outcome, wanted)


def _set_deadline(f: Forgery, write: Write, copy: Request, deadline: int) -> None:
    args = [str(deadline) if arg == str(write.deadline) else arg for arg in copy.args]
    f.change(copy, args=args)


@breaks("deadlines")
def commit_after_its_deadline(f: Forgery) -> None:
    write, commit = _timed(f, Outcome.ACKNOWLEDGED)
    _set_deadline(f, write, commit, commit.reply - 1)


@breaks("deadlines")
def late_before_its_deadline(f: Forgery) -> None:
    write, commit = _timed(f, Outcome.REFUSED, "LATE")
    _set_deadline(f, write, commit, f.real.order.last(commit))


@breaks("deadlines-settle")
def overdue_write_missed(f: Forgery) -> None:
    write, commit = _timed(f, Outcome.ACKNOWLEDGED)
    passed = passed_at(f.real, write, write.deadline or 0)
    f.rewind(f.read("GETAT", "LATEST", lambda read: read.request.sent > passed), commit.reply - 1)
