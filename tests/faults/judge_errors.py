"""Checks that every error had a cause, and that every answer came in time."""

import re
from collections.abc import Iterable

from .findings import Findings
from .history import (
    ABANDONED,
    LOST,
    MIB,
    SECOND,
    TIMEOUT,
    Call,
    Checkpoint,
    Count,
    Digest,
    Exchange,
    Fault,
    Info,
    Listing,
    Page,
    Pin,
    Read,
    Repin,
    Stall,
    Step,
    Stepdown,
    Unpin,
    Values,
    Versions,
    Write,
    size_of,
)
from .judge_cluster import stalled
from .oracle import Oracle
from .timeline import Timeline, by_second
from .troubles import PAUSES, Need, Trouble

MAX_LAG = 5 * SECOND
_MAX_WAIT = 4 * SECOND
_WAIT_PER_MIB = SECOND // 2
# DIGEST, CHECKPOINT and STEPDOWN have no documented limit. This outlasts any two faults.
_MAX_LONG_WAIT = 30 * SECOND
_AT_ONCE = SECOND
# A node rides out a shorter trouble. Its least patience is 1.75 s, for a look-up at the leader.
_LEAST_PATIENCE = 3 * SECOND // 2
_UPLOADED_BYTES = 4096
# A minute, and the periods in which a leader keeps its readings.
_LOST_TIME_MEMORY = 75 * SECOND
# These errors are answers, which are checked against the committed state.
_VERDICTS = {
    "CONFLICT": (Write, Step),
    "LATE": (Write,),
    "TOOOLD": (Read, Page, Pin, Write, Digest, Listing),
    "NOPIN": (Repin,),
}
# What a handover that failed says with each word. ERR promises that nothing happened.
_FAILED_HANDOVER = {"ERR": "may lead", "UNKNOWN": "did not take over|no other node took over"}


class ErrorJudge:
    """Takes one process's requests. Its stalls come last, so it keeps the suspects until then."""

    def __init__(
        self, oracle: Oracle | None, timeline: Timeline, troubles: list[Trouble], findings: Findings
    ) -> None:
        self._oracle = oracle
        self._timeline = timeline
        self._troubles = by_second((t.start, t.end, t) for t in troubles)
        self._findings = findings
        self._slow: list[tuple[str, int, Call]] = []
        self._unexplained: list[Exchange] = []

    def add(self, event: Exchange) -> None:
        call = event.call
        if call.done - call.turn > _MAX_WAIT:
            self._slow.append(("answers", self._time_limit(event), call))
        if not call.error or call.error == ABANDONED:
            return
        self._findings.counts["error: " + call.error] += 1
        if call.error == LOST:
            outages = self._timeline.outages(call.node, call.opened, call.done)
            if not any(outage.restarted for outage in outages):
                self._findings.violation("answers", "a running node dropped a connection", call)
        elif call.error == TIMEOUT:
            self._findings.violation("answers", "no answer came", call)
        elif not isinstance(event, _VERDICTS.get(call.error, ())):
            self._findings.counts["errors that needed a cause"] += 1
            if not self._has_cause(event, call.done):
                self._unexplained.append(event)

    def expect_at_once(self, promise: str, call: Call) -> None:
        if call.done - call.turn > _AT_ONCE:
            self._slow.append((promise, _AT_ONCE, call))

    def finish(self, stalls: list[Stall]) -> None:
        for promise, limit, call in self._slow:
            outages = self._timeline.outages(call.node, call.turn, call.done)
            wait = call.done - call.turn - stalled([*stalls, *outages], call.turn, call.done)
            if wait > limit:
                why = f"the answer took {wait // 1000} ms, of the {limit // 1000} allowed"
                self._findings.violation(promise, why, call)
        for event in self._unexplained:
            call = event.call
            if not self._has_cause(event, call.done - stalled(stalls, call.sent, call.done)):
                recent = [f for f in self._timeline.faults if f.start <= call.done][-2:]
                why = f"nothing could cause this error, on a {type(event).__name__}"
                self._findings.violation("errors", why, call, *recent)

    def _time_limit(self, event: Exchange) -> int:
        if isinstance(event, Digest | Checkpoint | Stepdown):
            return _MAX_LONG_WAIT
        moved = event.call.moved
        if event.call.error and isinstance(event, Read | Page):
            moved = self._most_asked_for(event)
        return _MAX_WAIT + _WAIT_PER_MIB * moved // MIB

    def _most_asked_for(self, read: Read | Page) -> int:
        """The bytes that a read which failed may have been fetching."""
        if (oracle := self._oracle) is None:
            return 64 * MIB
        if isinstance(read, Read):
            keys = [key for key, _, _ in read.rows]
        else:
            keys = [] if read.keys_only else oracle.keys(read.after + "\0", read.before)
            keys = keys[::-1] if read.reverse else keys
        earliest = read.call.sent - (MAX_LAG if read.when == "RECENT" else 0)
        when = read.when
        moments = (
            [when] if isinstance(when, int) else oracle.moments(keys, earliest, read.call.done)
        )
        limit = read.limit if isinstance(read, Page) else len(keys)
        states = ([oracle.row(key, ts) for key in keys] for ts in moments)
        return max(
            sum([size_of(v) for _, v, version in rows if version][:limit]) for rows in states
        )

    def _has_cause(self, event: Exchange, given_from: int) -> bool:
        """The node gave the error no sooner than `given_from`."""
        call = event.call
        if isinstance(event, Stepdown) and (
            call.error == "ERR" or re.search(_FAILED_HANDOVER["UNKNOWN"], call.message)
        ):
            # The successor may be any node.
            others = (t for t in self._during(call.sent, call.done) if not _is_own(event, t))
            words = _FAILED_HANDOVER.get(call.error)
            return bool(words and re.search(words, call.message)) and any(others)
        if isinstance(event, Write) and event.deadline and " may have passed; " in call.message:
            # The cluster's clock has lost time, as it can at a change of leader.
            troubles = self._during(call.sent - _LOST_TIME_MEMORY, call.done)
            return any(Need.LEADER in trouble.lacks for trouble in troubles)
        return any(
            trouble.node == call.node and self._causes(trouble, event)
            for trouble in self._during(given_from, call.done)
        )

    def _during(self, first: int, last: int) -> Iterable[Trouble]:
        for second in range(first // SECOND, last // SECOND + 1):
            spans = self._troubles.get(second, [])
            yield from (trouble for start, end, trouble in spans if start <= last and first <= end)

    def _causes(self, trouble: Trouble, event: Exchange) -> bool:
        call, lacks = event.call, trouble.lacks
        if "missing" in call.message:
            return False  # No fault loses an object.
        if call.error == "FULL":
            return _takes_room(event) and Need.ROOM in lacks
        if isinstance(event, Info) or call.done - min(call.sent, trouble.start) < _LEAST_PATIENCE:
            return False
        if call.error == "UNAVAILABLE":
            return _leaves_unavailable(trouble, event)
        if call.error == "LAGGING":
            return bool(lacks & self._needs_to_be_fresh(event))
        refusals = ("NOLEADER", "OVERLOADED", "UNKNOWN")
        return call.error in refusals and _may_write(event) and Need.LEADER in lacks

    def _needs_to_be_fresh(self, event: Exchange) -> Need:
        if not isinstance(event, Read | Page) or event.when == "LATEST":
            return Need.LEADER
        if isinstance(event.when, int) and self._timeline.had_applied(event.call, event.when):
            return Need.NOTHING
        return Need.LOG


def _may_write(event: Exchange) -> bool:
    if isinstance(event, Step | Count):
        return event.verb not in ("GETAT", "GET")
    return not isinstance(event, Read | Page | Versions | Values | Listing | Digest | Info)


def _takes_room(event: Exchange) -> bool:
    """Deletes and unpins go on in a full store. Every COMMIT here puts a receipt."""
    deletes = isinstance(event, Step) and event.verb == "DELETE"
    return _may_write(event) and not deletes and not isinstance(event, Unpin)


def _leaves_unavailable(trouble: Trouble, event: Exchange) -> bool:
    call, cause = event.call, trouble.cause
    own = cause if isinstance(cause, Fault) and call.node in cause.nodes else None
    # A node that was paused in the middle of a fetch wakes to find its time gone.
    interrupted = bool(own and own.kind in PAUSES and call.sent <= own.effective)
    # A store that is silent says nothing, so the node must have waited for it.
    waited = call.done - call.sent >= _LEAST_PATIENCE
    if "No such file" in call.message:
        return False  # Nothing may remove the temporary file of an upload that is under way.
    if isinstance(event, Checkpoint) or (_may_write(event) and call.moved >= _UPLOADED_BYTES):
        # An upload needs the store, and is refused if its node was behind when it began.
        return trouble.lacks != Need.ROOM
    return waited and (interrupted or Need.STORE in trouble.lacks)


def _is_own(stepdown: Stepdown, trouble: Trouble) -> bool:
    cause, call = trouble.cause, stepdown.call
    return (
        isinstance(cause, Fault)
        and (cause.kind, cause.nodes) == ("stepdown", [call.node])
        and cause.start <= call.sent <= cause.effective
    )
