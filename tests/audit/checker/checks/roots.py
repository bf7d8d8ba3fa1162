"""Promises about the deletion of old roots."""

from collections.abc import Iterator

from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.reads import Read
from audit.record import Event, next_milestone


def after_returning(e: Evidence, spell: Event, node: str) -> Iterator[tuple[Read, int]]:
    for read, ts in e.served("GETAT"):
        request = read.request
        if request.node == node and spell.since < request.sent < spell.at and read.when == "LATEST":
            yield read, ts


@promise()
def roots_kept(e: Evidence, v: Verdict) -> None:
    """Tested by a listing from which some root had gone."""
    for roots in e.timeline.events("roots"):
        gone = set(range(1, roots.before + 1)) - set(roots.listed)
        early = [n for n in gone if next_milestone(n - 1) == n or next_milestone(n) > roots.after]
        v.expect(not early, "missing", sorted(early), "up to", roots.after, roots.at, tested=gone)


@promise(nodes=3)
def roots_outlived(e: Evidence, v: Verdict) -> None:
    """`recovers` judges that each such node serves again, and `steps-down` that one can lead."""
    for spell in e.timeline.events("roots-outlived"):
        for node in spell.nodes:
            for read, ts in after_returning(e, spell, node):
                newest = e.order.acknowledged.before(read.request.sent)
                rows = [list(e.ledger.get(key, ts)) for key in read.request.args[2:]]
                v.expect(ts >= newest and read.request.reply[1] == rows, newest, read, spell)
