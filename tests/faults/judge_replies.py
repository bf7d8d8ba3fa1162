"""Checks one file's replies in a single pass, in memory that does not grow with the reads."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field

from .findings import Findings
from .history import (
    ABANDONED,
    DOCUMENTS,
    LOST,
    MIB,
    Call,
    Digest,
    Event,
    Exchange,
    Listing,
    Page,
    Pin,
    Read,
    Stall,
    Step,
    When,
    Write,
    size_of,
)
from .judge_errors import MAX_LAG, ErrorJudge
from .judge_writes import IN_DOUBT
from .oracle import Oracle, holds
from .timeline import Timeline
from .troubles import Trouble


@dataclass
class LatestReads:
    """For each number of commits seen: the first LATEST read to end, and the last to be sent."""

    first_done: dict[int, int] = field(default_factory=dict)
    last_sent: dict[int, tuple[int, str]] = field(default_factory=dict)

    def add(self, commits: int, sent: int, done: int, node: str) -> None:
        self.first_done[commits] = min(done, self.first_done.get(commits, done))
        self.last_sent[commits] = max((sent, node), self.last_sent.get(commits, (sent, node)))


@dataclass
class _Connection:
    seen_ts: int = 0  # The newest that it has written, or read as LATEST or RECENT.
    written_ts: int = 0  # Writes in doubt too.
    # The key of its current pipeline, as the replies so far say it must be.
    key: str = ""
    value: int | None = None
    version: int = 0
    in_doubt: bool = False


def _named_timestamps(call: Call) -> list[int]:
    return [int(number) for number in re.findall(r"\d{10,}", call.message)]


class ReplyJudge:
    def __init__(self, oracle: Oracle | None, timeline: Timeline, troubles: list[Trouble]) -> None:
        """With no oracle, since the run was cut short, it checks only the errors and the waits."""
        self.findings = Findings()
        self.latest_reads = LatestReads()
        self._oracle = oracle
        self._timeline = timeline
        self._connections: dict[int, _Connection] = {}
        self._errors = ErrorJudge(oracle, timeline, troubles, self.findings)

    def run(self, history: Iterable[Event]) -> None:
        stalls = []
        for event in history:
            if isinstance(event, Stall):
                stalls.append(event)
                self.findings.counts["ms that clients were stalled"] += (
                    event.end - event.start
                ) // 1000
            elif isinstance(event, Exchange):
                self._errors.add(event)
                if self._oracle and isinstance(event, (Read, Write, Page, Step, Pin)):
                    self._judge_answer(self._oracle, event)
                elif self._oracle and isinstance(event, (Digest, Listing)):
                    self._judge_iteration(self._oracle, event)
        self._errors.finish(stalls)

    def _judge_iteration(self, oracle: Oracle, event: Digest | Listing) -> None:
        """These hold a timestamp that the record lacks, so take the one that TOOOLD names."""
        if event.call.error == "TOOOLD":
            self._judge_age(oracle, event, min(_named_timestamps(event.call), default="LATEST"))

    def _judge_answer(self, oracle: Oracle, event: Read | Write | Page | Step | Pin) -> None:
        connection = self._connections.setdefault(event.call.connection, _Connection())
        if isinstance(event, Write):
            self._judge_write(oracle, connection, event)
        elif isinstance(event, Step):
            self._judge_step(connection, event)
        else:
            self._judge_when(oracle, connection, event)
            if isinstance(event, Read) and not event.call.error:
                self._judge_rows(oracle, event)
            elif isinstance(event, Page) and not event.call.error:
                self._judge_page(oracle, event)

    def _judge_when(self, oracle: Oracle, connection: _Connection, read: Read | Page | Pin) -> None:
        call, when, ts = read.call, read.when, read.ts
        self._judge_age(oracle, read, when)
        answered = call.error not in (LOST, ABANDONED)
        if when == "LATEST" and answered and (fault := self._timeline.cut_off(call)):
            self.findings.counts["LATEST reads on cut-off nodes"] += 1
            if call.error != "LAGGING":
                self.findings.violation("cut-off", "it did not refuse", read, fault)
            else:
                self._errors.expect_at_once("cut-off", call)
        if call.error:
            return
        if ts >= (ceiling := oracle.ceiling.at(call.done)):
            self.findings.violation("timestamps", f"a later write committed at {ceiling}", read)
        if isinstance(when, int):
            if ts != when:
                self.findings.violation("exact-reads", "it read at another timestamp", read)
            return
        self.findings.counts[when + " reads"] += 1
        if when == "LATEST":
            if ts < (floor := oracle.floor.at(call.sent)):
                self.findings.violation("latest", f"{floor} had been acknowledged", read)
            elif ts < (overdue := oracle.overdue.at(call.sent)):
                self.findings.violation("deadlines", f"the write at {overdue} was overdue", read)
            self.latest_reads.add(oracle.commits_through(ts), call.sent, call.done, call.node)
        elif ts < (floor := oracle.floor.at(call.sent - MAX_LAG)):
            self.findings.violation("recent", f"{floor} was acknowledged over 5 s before", read)
        elif ts < connection.seen_ts:
            self.findings.violation("recent", f"it had seen {connection.seen_ts}", read)
        if not isinstance(read, Pin):
            connection.seen_ts = max(connection.seen_ts, ts)

    def _judge_age(self, oracle: Oracle, event: Exchange, when: When) -> None:
        call, timeline = event.call, self._timeline
        if not call.error:
            if isinstance(when, int) and timeline.was_below_horizon(call, when):
                self.findings.violation("too-old", "the node had reported a later horizon", event)
            elif isinstance(when, int) and timeline.pin_on(when, call.sent, call.done):
                late = when < oracle.floor.at(call.sent) - timeline.setup.retention
                self.findings.counts["reads that needed a pin"] += late
        elif call.error == "TOOOLD":
            named = _named_timestamps(call)
            # PIN first resolves LATEST or RECENT, and the horizon may pass that before the grant.
            if isinstance(event, Pin) and isinstance(when, str) and named:
                floor = oracle.floor.at(call.sent - (0 if when == "LATEST" else MAX_LAG))
                if min(named) < floor:
                    self.findings.violation(when.lower(), f"{floor} had been acknowledged", event)
                when = min(named)
            horizon = timeline.highest_horizon.at(oracle.ceiling.at(call.done))
            if not isinstance(when, int) or when not in named or max(named) <= when:
                self.findings.violation("too-old", "it names no later horizon", event)
            elif pin := timeline.pin_on(when, call.sent, call.done):
                self.findings.violation("pins", "a pinned timestamp was refused", event, pin)
            elif when >= horizon:
                self.findings.violation("too-old", f"the horizon was at most {horizon}", event)

    def _judge_rows(self, oracle: Oracle, read: Read) -> None:
        self.findings.counts["reads"] += 1
        for row in read.rows:
            if tuple(row) != (expected := oracle.row(row[0], read.ts)):
                self.findings.violation("exact-reads", f"expected {expected}", read)
            elif row[2] and row[0].startswith(DOCUMENTS):
                self.findings.counts["large values read"] += 1
                self.findings.counts["values of over 1.5 MiB read"] += size_of(row[1]) > 1.5 * MIB

    def _judge_page(self, oracle: Oracle, page: Page) -> None:
        self.findings.counts["pages"] += 1
        self.findings.counts["rows scanned"] += len(page.rows)
        first, before, last = page.after + "\0", page.before, page.next
        if last is not None:
            if last >= before if page.reverse else last < first:
                self.findings.violation("scans", "`next` did not advance", page)
            # The page covers `next` itself.
            if page.reverse:
                first = max(first, last)
            else:
                before = min(before, last + "\0")
        expected = [
            (key, None if page.keys_only else value, version)
            for key, value, version in oracle.rows(first, before, page.ts)
        ]
        rows = [(key, value, version) for key, value, version in page.rows]
        if page.reverse:
            rows.reverse()
        if rows != expected or len(rows) > page.limit:
            missing, extra = list({*expected} - {*rows})[:5], list({*rows} - {*expected})[:5]
            self.findings.violation("scans", f"missing {missing}, unexpected {extra}", page)

    def _judge_write(self, oracle: Oracle, connection: _Connection, write: Write) -> None:
        # Another copy may have committed at any time, and this one only have learnt of it.
        sent_once = len(oracle.copies[write.token]) == 1
        if write.call.error or (sent_once and write.read_at):
            self._judge_age(oracle, write, write.read_at)
        if sent_once and (ts := oracle.receipts.get(write.token)):
            if ts <= (earlier := max(connection.seen_ts, connection.written_ts)):
                self.findings.violation("order", f"it is at {ts}, and follows {earlier}", write)
            connection.written_ts = ts
        connection.seen_ts = max(connection.seen_ts, write.ts)

    def _judge_step(self, state: _Connection, step: Step) -> None:
        if step.key != state.key:
            state.key, state.value, state.version, state.in_doubt = step.key, None, 0, False
        error, is_read = step.call.error, step.verb == "GETAT"
        state.in_doubt |= error in IN_DOUBT
        if state.in_doubt or error not in ("", "CONFLICT"):
            return
        self.findings.counts["pipelined steps"] += 1
        if is_read:
            right = (step.value, step.version) == (state.value, state.version)
        elif error:
            right = not holds(step.verb, bool(state.version))
        else:
            right = holds(step.verb, bool(state.version)) and step.ts > state.seen_ts
        if not right:
            self.findings.violation("order", f"the replies before it left {state}", step)
            state.in_doubt = True
        elif not error:
            state.seen_ts = max(state.seen_ts, step.ts)
            if not is_read:
                state.value, state.version = step.value, 0 if step.value is None else step.ts
