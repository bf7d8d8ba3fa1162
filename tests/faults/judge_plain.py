"""Checks the plain Redis commands, HISTORY, DIGEST and CHECKPOINT."""

import bisect
import collections
from collections.abc import Iterable

from .findings import Findings
from .history import (
    ROWS,
    Balances,
    Checkpoint,
    Count,
    Digest,
    Event,
    Listing,
    Values,
    Versions,
    bounds,
)
from .judge_writes import IN_DOUBT
from .oracle import Oracle, Staircase
from .timeline import Timeline


def judge_plain(
    history: list[Event], oracle: Oracle, timeline: Timeline, findings: Findings
) -> None:
    counters = collections.defaultdict(list)
    for event in history:
        if isinstance(event, Count):
            counters[event.key].append(event)
        elif isinstance(event, Balances) and event.whole and not event.call.error:
            findings.counts["totals of the accounts"] += 1
            if total := sum(event.amounts):
                findings.violation("transactions", f"the accounts add up to {total}", event)
        elif isinstance(event, Values) and not event.call.error:
            _judge_values(oracle, findings, event)
        elif isinstance(event, Listing) and not event.call.error and not event.cursor:
            _judge_listing(oracle, findings, event)
        elif isinstance(event, Versions) and not event.call.error:
            findings.counts["histories"] += 1
            if flaw := _flaw_in_history(oracle, timeline, event):
                findings.violation("history", flaw, event)
    for counts in counters.values():
        _judge_counter(findings, counts)
    _judge_digests(oracle, findings, [e for e in history if isinstance(e, Digest) and e.ts])
    # The least that this checkpoint, or any later one, was said to cover.
    covered = Staircase(((i.checkpoint_id, i.checkpoint_ts) for i in timeline.infos), min)
    for event in history:
        if isinstance(event, Checkpoint) and event.id:
            findings.counts["checkpoints on demand"] += 1
            if covered.at(event.id) < (floor := oracle.floor.at(event.call.sent)):
                findings.violation("checkpoints", f"{floor} had been acknowledged", event)


def _judge_digests(oracle: Oracle, findings: Findings, digests: list[Digest]) -> None:
    firsts: dict[int, Digest] = {}
    for digest in digests:
        findings.counts["digests under load"] += 1
        first = firsts.setdefault(digest.ts, digest)
        if (digest.rows, digest.hex) != (first.rows, first.hex):
            findings.violation("exact-reads", "two digests of one timestamp differ", digest, first)
        elif digest is first and digest.rows != (rows := _count_rows(oracle, digest.ts)):
            findings.violation("exact-reads", f"there were {rows} rows", digest)


def _count_rows(oracle: Oracle, ts: int) -> int:
    return sum(1 for _ in oracle.rows(*bounds(ROWS), ts))


def _judge_counter(findings: Findings, counts: list[Count]) -> None:
    answered = [count for count in counts if not count.call.error]
    applied = [count for count in answered if count.verb != "GET" and count.value]
    in_doubt = [count for count in counts if count.verb != "GET" and count.call.error in IN_DOUBT]
    sent = sorted(count.call.sent for count in applied + in_doubt)
    seen = Staircase(((count.call.done, count.value) for count in answered), max)
    givers: dict[int, Count] = {}
    for count in answered:
        adds = count.verb != "GET"
        if count.verb == "EXEC":
            findings.counts["transactions" if count.value else "broken watches"] += 1
            if not count.value:
                continue
        findings.counts["increments"] += adds
        if count.value < (before := seen.at(count.call.sent)) + adds:
            findings.violation("counters", f"it had been {before}", count)
        elif count.value > (most := bisect.bisect_right(sent, count.call.done)):
            findings.violation("counters", f"at most {most} increments may have applied", count)
        elif adds and (other := givers.setdefault(count.value, count)) is not count:
            findings.violation("counters", "two increments gave one value", count, other)


def _judge_values(oracle: Oracle, findings: Findings, read: Values) -> None:
    findings.counts["MGETs"] += 1
    moments = oracle.moments(read.keys, read.call.sent, read.call.done)
    if all(read.values != [oracle.row(key, ts)[1] for key in read.keys] for ts in moments):
        findings.violation("plain-reads", f"it is the state at none of {moments}", read)


def _judge_listing(oracle: Oracle, findings: Findings, listing: Listing) -> None:
    findings.counts["SCAN iterations"] += 1
    keys = oracle.keys(*bounds(listing.prefix))
    moments = oracle.moments(keys, listing.first_sent, listing.first_done)
    if all(listing.keys != [key for key in keys if oracle.row(key, ts)[2]] for ts in moments):
        findings.violation("plain-reads", f"these are the keys at none of {moments}", listing)


def _flaw_in_history(oracle: Oracle, timeline: Timeline, read: Versions) -> str | None:
    call, key = read.call, read.key
    found = [(version, value) for version, value in read.versions]
    if len(found) > read.limit:
        return "it is over the limit"
    if len(found) > 1 and timeline.was_below_horizon(call, found[-2][0]):
        return "it goes on past the horizon"
    horizon = timeline.highest_horizon.at(oracle.ceiling.at(call.done))
    for ts in oracle.moments([key], call.sent, call.done):
        *expected, older = _padded(oracle.versions(key, ts), len(found) + 1)
        # The value that the key had at the horizon is due, but a delete at or below it is not.
        reaches_horizon = (found and found[-1][0] <= horizon) or (
            older[1] is None and older[0] <= horizon
        )
        if found == expected and (len(found) == read.limit or reaches_horizon):
            return None
    return f"at no moment were these the key's versions back to a horizon of at most {horizon}"


def _padded(versions: Iterable[tuple[int, int | None]], count: int) -> list[tuple[int, int | None]]:
    """Before its first version, a key is as if deleted long ago."""
    rest = iter(versions)
    return [next(rest, (0, None)) for _ in range(count)]
