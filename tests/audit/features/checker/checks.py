"""A check for each promise under "Features" in promises.md."""

from collections.abc import Callable
from datetime import datetime
from itertools import pairwise

from audit.checker.dates import GRAIN
from audit.checker.promise import Verdict
from audit.features import names
from audit.features.checker.model import ABSENT, Change, Model
from audit.features.checker.pages import faults_in
from audit.record import CLOSED, SILENCE, Event, Request, error_word

Check = Callable[[Model, Verdict], None]
CHECKS: dict[str, Check] = {}
# The manual gives a killed node's file "about a minute", which is taken as this many seconds.
UNFINISHED_UPLOAD = 70


def check(function: Check) -> Check:
    CHECKS[function.__name__.replace("_", "-")] = function
    return function


def _judge_page(m: Model, v: Verdict, page: Request, tested: object) -> None:
    if "WITHEXPIRED" not in page.args:
        faults = faults_in(m, page)
        v.expect(not faults, *faults, page, tested=tested)


def _overlapping(m: Model, kinds: tuple[str, ...], since: float, until: float) -> list[Event]:
    return [fault for fault in m.events(*kinds) if fault.began <= until and since <= fault.at]


@check
def features_recorded(m: Model, v: Verdict) -> None:
    for failure in m.events("failure"):
        v.expect(False, failure.trace[-500:])
    v.expect(m.events("finished"), "the recording did not finish")


@check
def features_crash_nothing(m: Model, v: Verdict) -> None:
    for end in m.events("exit"):
        start = max(s.at for s in m.events("start") if s.node == end.node and s.at < end.at)
        storeless = _overlapping(m, ("outage", "store-lost"), start, start + 1)
        allowed = {None: [1] * bool(storeless), "SIGKILL": [-9]}.get(end.signal, [0])
        v.expect(end.code in allowed, end)
    for request in m.record.requests:
        if request.error:
            v.expect(request.error != "CORRUPT", request, tested=False)


@check
def filters_are_exact(m: Model, v: Verdict) -> None:
    for page in m.answered("RANGE"):
        if "WHERE" in page.args and not m.copy_of(page):
            _judge_page(m, v, page, tested=page.reply[2])


@check
def indexes_last(m: Model, v: Verdict) -> None:
    """Tested only if indexes served pages, so that `filters-are-exact` has judged them."""
    served = any(dict(info.reply).get("index_pages") for info in m.answered("INFO"))
    for event in m.events("final", "copy"):
        lasting = [index[1:3] for index in event.indexes if index[0] == names.LASTING_INDEX]
        v.expect(lasting == [[names.DOCUMENTS, ["n"]]], event, tested=served)


@check
def commits_add_once(m: Model, v: Verdict) -> None:
    for commit in m.commits:
        kept = len(commit.timestamps) <= 1 and all(
            ts <= commit.deadline for ts in commit.timestamps
        )
        kept = kept and all(m.committed[ts] is commit for ts in commit.timestamps)
        v.expect(kept, commit.timestamps, commit, tested=len(commit.copies) > 1)
    for commit in m.impossible:
        v.expect(False, "accepted, though it had to be refused", commit)
    for page in m.answered("RANGE"):
        if "WHERE" not in page.args and not m.copy_of(page):
            _judge_page(m, v, page, tested=False)


@check
def refusals_are_real(m: Model, v: Verdict) -> None:
    for commit in m.commits:
        for copy in commit.copies:
            if copy.error in ("CONFLICT", "ERR"):
                span = m.acknowledged_before(copy.sent), m.present_after(copy.received)
                outcomes = (
                    m.outcome(op, old, 0) for op in commit.ops for old in m.states(op.key, *span)
                )
                v.expect(copy.error in outcomes, copy, tested=copy.error == "ERR")


@check
def feed_has_everything(m: Model, v: Verdict) -> None:
    """Each change is a version of the model, or the delete of a key that had expired."""
    pages = m.answered("CHANGES")
    for earlier, later in pairwise(m.feed):
        if (earlier.ts, earlier.key) >= (later.ts, later.key):
            v.expect(False, "out of order", earlier, later)
    newest: dict[str, Change] = {}
    for change in m.feed:
        old = newest[change.key].version if change.key in newest else ABSENT
        expired = change.value is None and 0 < old.expiry <= change.ts
        real = expired or m.written(change.key, change.ts) == change.version
        follows = (change.old, change.old_expiry) == (old.value, old.expiry)
        v.expect(real and follows, change, "after", old, tested=expired)
        newest[change.key] = change
    given = {(change.key, change.ts) for change in m.feed}
    until = max((page.reply[0] for page in pages), default=0)
    for key, versions in m.versions.items():
        for version in versions:
            if version.ts <= until and (key, version.ts) not in given:
                v.expect(False, "not in the feed", key, version)
    for page in pages:
        if not page.reply[1]:
            v.expect(page.reply[0] >= m.acknowledged_before(page.sent), page, tested=False)


def _judge_copies(m: Model, v: Verdict, tool: str) -> None:
    for page in m.answered("RANGE"):
        if (copy := m.copy_of(page)) and copy.tool == tool:
            _judge_page(m, v, page, tested=page.reply[2])
    for copy in m.copies.values():
        if copy.tool == tool:
            v.expect(error_word(copy.before) == "TOOOLD", copy, tested=False)
            v.expect(copy.instant == copy.when or isinstance(copy.when, str), copy, tested=False)


@check
def clones_are_exact(m: Model, v: Verdict) -> None:
    _judge_copies(m, v, "clone")
    for copy in m.copies.values():
        if (copy.tool, copy.when) == ("clone", "LATEST"):
            newest = m.acknowledged_before(copy.since)
            v.expect(copy.instant >= newest, f"lacks {newest}", copy, tested=False)


@check
def restores_are_exact(m: Model, v: Verdict) -> None:
    _judge_copies(m, v, "restore")
    (wall,) = m.events("wall")
    for copy in m.copies.values():
        if "T" in str(copy.when) and copy.when != "LATEST":
            time = datetime.fromisoformat(copy.when).timestamp() - wall.offset
            sent = (c.copies[0].sent for ts, c in m.committed.items() if ts <= copy.instant)
            v.expect(max(sent, default=time) <= time + GRAIN, "a later write", copy, tested=False)


@check
def copies_are_made(m: Model, v: Verdict) -> None:
    """A tool fails only for a reason that the manual gives."""
    for copy in m.events("copy", "no-copy"):
        outage = _overlapping(m, ("outage",), copy.since, copy.at)
        listed = next((e.spans for e in m.events("spans") if e.at > copy.at), [])
        dated = isinstance(copy.when, str) and copy.when != "LATEST"
        pushed_out = isinstance(copy.when, int) and listed and copy.when < listed[0][0]
        undecided = copy.when == "LATEST" and _overlapping(m, ("down",), copy.since, copy.at)
        cause = outage or (dated or pushed_out if copy.tool == "restore" else undecided)
        v.expect(copy.kind == "copy" or cause, copy, tested=copy.kind == "copy")


@check
def following_goes_on(m: Model, v: Verdict) -> None:
    for listing in m.events("spans"):
        v.expect(all(a[1] >= b[0] for a, b in pairwise(listing.spans)), listing)
    for end in m.events("follower-exit"):
        if end.signal == "SIGTERM":
            restores = (copy for copy in m.copies.values() if copy.tool == "restore")
            last = next((copy for copy in restores if copy.since > end.at), None)
            saved = last and last.instant >= m.acknowledged_before(end.since)
            v.expect(end.code == 0 and saved, end, last)
        elif not end.signal:
            v.expect("following the cluster" not in end.said, end)
    for verified in m.events("verified"):
        v.expect(verified.code == 0, verified)


@check
def reverts_undo(m: Model, v: Verdict) -> None:
    for revert in m.events("revert"):
        for key in m.keys(names.UNDONE):
            spared = any(new.ts in m.committed for new in m.between(key, revert.until, revert.done))
            if m.written(key, revert.until).ts > revert.to and not spared:
                old, new = m.at(key, revert.to).seen_at(revert.done), m.at(key, revert.done)
                v.expect(old[1:] == new[1:], key, old, new, revert, tested=len(revert.codes) > 1)


@check
def reverts_spare(m: Model, v: Verdict) -> None:
    """A revert writes only its old value, and only to a key that was last written in its span."""
    reverts = m.events("revert")
    for change in m.reverted:
        revert = next((r for r in reverts[::-1] if r.until < change.ts), None)
        last = m.written(change.key, change.ts - 1)
        kept = revert and revert.to < last.ts <= revert.until
        kept = kept and m.at(change.key, revert.to).seen_at(change.ts)[1:] == change.version[1:]
        v.expect(kept, change, "over", last, revert)


def _overdue(holders: dict[str, dict[str, float]]) -> list[tuple[str, str]]:
    return [
        (place, file)
        for place, ages in holders.items()
        for file, age in ages.items()
        if not (place == "store" and file.startswith(".tmp/") and age < UNFINISHED_UPLOAD)
    ]


@check
def purges_erase(m: Model, v: Verdict) -> None:
    """A node that was away is judged only at the end."""
    for purge in m.events("purge"):
        faults = _overlapping(m, ("down", "pause", "cut"), purge.since, purge.at)
        away = {node for fault in faults for node in getattr(fault, "nodes", [fault.node])}
        left = [file for place, file in _overdue(purge.after) if place.split("-")[0] not in away]
        v.expect(not left, left, purge, tested="store" in purge.before)
    for last in m.events("purged"):
        v.expect(not _overdue(last.left), last, tested=False)


@check
def users_keep_apart(m: Model, v: Verdict) -> None:
    """`commits-add-once` judges that a token which two users share names two writes."""
    for request in m.record.requests:
        judged = request.error not in (CLOSED, SILENCE) and request.args[0] != "UNPIN"
        if names.TENANT in request.connection and judged:
            keys = [word for word in request.args if word.startswith(names.ALL)]
            strays = any(not key.startswith(names.TENANTS) for key in keys)
            forbidden = strays or request.args[0] == "INDEX"
            v.expect((request.error == "NOPERM") == forbidden, request, tested=forbidden)
    for pin in m.events("foreign-pin"):
        v.expect(pin.listed == [] and pin.renewed == "OK", pin, tested=False)
