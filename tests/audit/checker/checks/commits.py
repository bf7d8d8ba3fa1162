"""Promises about writes."""

from collections import Counter, defaultdict

from audit import keys
from audit.checker.checks.tools import expect_examples
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.writes import Outcome, Write
from audit.record import CLOSED, SILENCE

TOKEN_SECONDS = 60
TRACED = frozenset(keys.TRACED)


def _missing_effects(e: Evidence, write: Write, ts: int) -> list[str]:
    """Of the keys whose every version was read back, those that lack this write's."""
    return [
        key
        for key in write.effects
        if (key in TRACED or key.startswith(keys.RECEIPT))
        and e.ledger.changes(key, ts - 1, ts)
        and e.sightings.versions[key].get(ts, "missing") != e.ledger.get(key, ts)[0]
    ]


@promise()
def durable(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        if write.told(Outcome.ACKNOWLEDGED):
            if write.ts is not None:
                v.expect(not _missing_effects(e, write, write.ts), "lost", write)
            else:
                only_deletes = not any(write.effects.values())
                v.expect(only_deletes and write not in e.deletes.lost, "lost", write)


@promise()
def nothing_invented(e: Evidence, v: Verdict) -> None:
    for key, versions in e.sightings.versions.items():
        for ts, value in versions.items():
            written = e.ledger.changes(key, ts - 1, ts) and e.ledger.get(key, ts)[0] == value
            explained = written and (key, ts) not in e.deletes.unexplained
            v.expect(explained, "no write explains", key, ts, value)


@promise()
def atomic(e: Evidence, v: Verdict) -> None:
    for ts, write in e.ledger.commits.items():
        if len(write.effects) > 1:
            whole = e.sightings.of(write) <= {ts} and not _missing_effects(e, write, ts)
            v.expect(whole, "seen at", e.sightings.of(write), write)


@promise()
def refused_not_applied(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        if not write.live:
            seen = e.sightings.of(write)
            faulted = any(copy.error not in (None, "CONFLICT", "ERR") for copy in write.copies)
            v.expect(not seen, "applied at", seen, write, tested=faulted)


@promise()
def timestamps_rise(e: Evidence, v: Verdict) -> None:
    uses = Counter(write.ts for write in e.writes)
    for write in e.writes:
        if write.ts is not None:
            known = e.order.issued.before(write.sent)
            v.expect(write.ts > known and uses[write.ts] == 1, "already issued", known, write)


@promise()
def conditions_hold(e: Evidence, v: Verdict) -> None:
    for ts, write in e.ledger.commits.items():
        if write.conditions:
            false = [c for c in write.conditions if not e.ledger.holds(c, ts - 1)]
            contended = any(e.ledger.changes(c.key, ts - 10**6, ts - 1) for c in write.conditions)
            v.expect(not false, false, write, tested=contended)


@promise()
def conflicts_are_real(e: Evidence, v: Verdict) -> None:
    """`failed-watch` judges the EXECs that must give nil whatever the state."""
    for write in e.writes:
        for copy in [] if write.failed_watch else write.told(Outcome.DECLINED):
            first, last = e.order.first(copy), e.order.last(copy)
            if watch := write.watch:
                changed = e.ledger.changes(watch.args[1], e.order.first(watch), last)
                v.expect(changed or not e.young(e.order.first(watch), copy.received), watch, copy)
                continue
            real = any(
                not e.ledger.holds(condition, ts)
                for condition in write.conditions
                for ts in e.ledger.moments([condition.key], first, last)
            )
            v.expect(real, f"every condition held from {first} to {last}", copy)


@promise()
def failed_watch(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        for copy in write.copies if write.failed_watch else []:
            nil = copy.reply is None
            kept = (nil or copy.error in (SILENCE, CLOSED)) and not e.sightings.of(write)
            v.expect(kept, write.failed_watch, write, tested=nil)


@promise()
def bad_watch(e: Evidence, v: Verdict) -> None:
    expect_examples(e, v, "watches")


@promise(nodes=3)
def thawed_tokens(e: Evidence, v: Verdict) -> None:
    """Judges a write that waited in a frozen node while another copy of it committed."""
    for freeze in e.timeline.events("freeze"):
        for write in e.writes:
            acks = write.told(Outcome.ACKNOWLEDGED) if write.token else []
            if any(ack.received < freeze.end for ack in acks):
                for copy in write.copies:
                    if copy.node == freeze.node and freeze.start < copy.sent < freeze.end:
                        once = {ack.reply for ack in acks} | e.sightings.of(write) == {write.ts}
                        v.expect(once, write, tested=copy.error not in (SILENCE, CLOSED))


@promise()
def tokens(e: Evidence, v: Verdict) -> None:
    for write in e.writes:
        if len(write.copies) < 2 or write.ts is None:
            continue
        acks = write.told(Outcome.ACKNOWLEDGED)
        once = {ack.reply for ack in acks} | e.sightings.of(write) == {write.ts}
        v.expect(once, "seen at", e.sightings.of(write), write, tested=len(write.live) > 1)
        for copy in write.copies:
            if copy.error in ("CONFLICT", "TOOOLD") and copy.received < write.sent + TOKEN_SECONDS:
                v.expect(all(copy.sent < ack.received for ack in acks), "judged again", copy, write)


@promise()
def token_reuse(e: Evidence, v: Verdict) -> None:
    users = defaultdict(list)
    for write in e.writes:
        if write.token:
            users[write.token].append(write)
    for writes in users.values():
        for write in sorted(writes, key=lambda write: write.sent)[1:]:
            refused = any(copy.error == "ERR" for copy in write.copies)
            v.expect(write.ts is None, "took a spent token", write, tested=refused)
