"""Checks every write against the committed history."""

import itertools

from .findings import Findings
from .history import ABANDONED, DOCUMENTS, LOST, SECOND, TIMEOUT, Write
from .oracle import Oracle

IN_DOUBT = ("UNKNOWN", LOST, TIMEOUT, ABANDONED)
_TOKEN_LIFE = 60 * SECOND


def judge_writes(oracle: Oracle, findings: Findings) -> None:
    for (ts, first), (next_ts, second) in itertools.pairwise(oracle.commits):
        if ts == next_ts:
            findings.violation("timestamps", f"two commits at {ts}", first, second)
    for ts, write in oracle.commits:
        _judge_commit(oracle, findings, ts, write)
    for token, copies in oracle.copies.items():
        ts = oracle.receipts.get(token, 0)
        if all(copy.call.error for copy in copies):
            if any(copy.call.error in IN_DOUBT for copy in copies):
                findings.counts["writes in doubt that " + ("committed" if ts else "did not")] += 1
            elif ts:
                findings.violation("not-applied", f"it committed at {ts}", *copies)
        for copy in copies:
            _judge_reply(oracle, findings, ts, copy)


def _judge_commit(oracle: Oracle, findings: Findings, ts: int, write: Write) -> None:
    findings.counts["commits"] += 1
    findings.counts["large values written"] += any(
        verb != "CHECK" and value and key.startswith(DOCUMENTS) for verb, key, value in write.ops
    )
    if ts <= (floor := oracle.floor.at(write.call.sent)):
        findings.violation("timestamps", f"it is at {ts}, yet {floor} was acknowledged", write)
    if write.deadline and ts > write.deadline:
        findings.violation("deadlines", f"it committed at {ts}", write)
    if ts < (overdue := oracle.overdue.at(write.call.sent)):
        findings.violation("deadlines", f"the overdue write at {overdue} landed after it", write)
    if condition := oracle.false_condition(write, ts - 1):
        findings.violation("conditions", f"it committed at {ts} despite {condition}", write)


def _judge_reply(oracle: Oracle, findings: Findings, ts: int, write: Write) -> None:
    """`ts` is when the write committed, or 0."""
    call, copies = write.call, oracle.copies[write.token]
    floor = oracle.floor.at(call.sent)
    is_replay = 0 < ts <= floor and call.done < copies[0].call.sent + _TOKEN_LIFE
    findings.counts["copies of committed writes"] += is_replay
    if not call.error and write.ts != ts:
        promise = "tokens" if ts and len(copies) > 1 else "durability"
        findings.violation(promise, f"its receipt is at {ts}", *copies)
    elif is_replay and call.error in ("CONFLICT", "TOOOLD", "LATE"):
        findings.violation("tokens", f"it had committed at {ts}, yet a copy was judged", *copies)
    elif call.error == "LATE":
        if not write.deadline or write.deadline >= oracle.ceiling.at(call.done):
            findings.violation("deadlines", "its deadline had not passed", write)
    elif call.error == "CONFLICT":
        findings.counts["conflicts"] += 1
        ceiling = oracle.ceiling.at(call.done)
        changes = (oracle.changes(key, floor, ceiling - 1) for _, key, _ in write.ops)
        # Its own commit, by another copy, is no ground for a refusal.
        states = (state for state in itertools.chain([floor], *changes) if not ts or state < ts)
        if not any(oracle.false_condition(write, state) for state in states):
            findings.violation("refusals", f"every condition held from {floor} to {ceiling}", write)
