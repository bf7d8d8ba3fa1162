"""Every version of every key, worked out from the commits that clients sent."""

import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate
from operator import itemgetter
from typing import NamedTuple

from audit.features import names
from audit.features.checker.commits import Commit, Op, gather
from audit.record import Event, Record, Request


class Version(NamedTuple):
    ts: int = 0
    value: str | None = None
    expiry: int = 0

    def seen_at(self, ts: int) -> "Version":
        return ABSENT if self.value is None or 0 < self.expiry <= ts else self


ABSENT = Version()


class Change(NamedTuple):
    """A row of CHANGES ... WITHOLD WITHEXPIRES."""

    key: str
    value: str | None
    ts: int
    old: str | None
    expiry: int
    old_expiry: int

    @property
    def version(self) -> Version:
        return Version(self.ts, self.value, self.expiry)


class Model:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.commits = gather(record.requests)
        self.versions: dict[str, list[Version]] = defaultdict(list)
        # Accepted commits that should have been refused.
        self.impossible: list[Commit] = []
        # Writes that only the feed shows, to the keys that `varve revert` may write.
        self.reverted: list[Change] = []
        self.texts = {event.value: event.text for event in self.events("document")}
        self.copies = {event.name: event for event in self.events("copy")}
        self.feed = [Change(*row) for page in self.answered("CHANGES") for row in page.reply[1]]

        self.committed = {min(c.timestamps): c for c in self.commits if c.timestamps}
        foreign = [c for c in self.feed if c.ts not in self.committed]
        steps = [*self.committed.items(), *((c.ts, c) for c in foreign)]
        for ts, step in sorted(steps, key=itemgetter(0)):
            if isinstance(step, Commit):
                self._apply(step, ts)
            elif step.key.startswith(names.UNDONE) and (step.value or self.at(step.key, ts).value):
                self.versions[step.key].append(step.version)
                self.reverted.append(step)
        self._keys = sorted(self.versions)

    def events(self, *kinds: str) -> list[Event]:
        return [event for event in self.record.events if event.kind in kinds]

    def answered(self, command: str) -> list[Request]:
        return [r for r in self.record.requests if r.args[0] == command and not r.error]

    def copy_of(self, request: Request) -> Event | None:
        """The clone or restored cluster that it went to, if any."""
        return self.copies.get(request.connection.split(".")[1])

    def written(self, key: str, ts: int) -> Version:
        """The last version at or before `ts`, though it be a delete or have expired."""
        versions = self.versions.get(key, [])
        index = bisect_left(versions, (ts + 1,))
        return versions[index - 1] if index else ABSENT

    def between(self, key: str, after: int, last: int) -> list[Version]:
        versions = self.versions.get(key, [])
        return versions[bisect_left(versions, (after + 1,)) : bisect_left(versions, (last + 1,))]

    def at(self, key: str, ts: int) -> Version:
        return self.written(key, ts).seen_at(ts)

    def keys(self, prefix: str) -> list[str]:
        return self._keys[
            bisect_left(self._keys, prefix) : bisect_left(self._keys, prefix + "\xff")
        ]

    def outcome(self, op: Op, old: Version, ts: int) -> Version | str:
        """What the op makes of a key at `ts`, or the word of its refusal."""
        present, value = old.value is not None, op.argument
        if op.verb == "DEL":
            return Version(ts)
        if op.verb == "INSERT" if present else op.verb in ("UPDATE", "PEXPIRE"):
            return "CONFLICT"
        if op.verb == "INCRBY":
            if not re.fullmatch(r"-?\d+", old.value or "0"):
                return "ERR"
            value = str(int(old.value or 0) + int(op.argument))
            if not -(2**63) <= int(value) < 2**63:
                return "ERR"
        expiry = ts + op.lifetime if op.lifetime else old.expiry * op.keeps_expiry
        return Version(ts, old.value if op.verb == "PEXPIRE" else value, expiry)

    def states(self, key: str, first: int, last: int) -> Iterator[Version]:
        """All that the key was from one timestamp to another."""
        later = self.between(key, first, last)
        for ts in (first, *(version.ts for version in later), *(v.ts - 1 for v in later), last):
            yield self.at(key, ts)

    def acknowledged_before(self, time: float) -> int:
        """The newest timestamp of a commit whose reply was in by then."""
        times, newest = self._acknowledgements
        return newest[bisect_left(times, time)]

    def present_after(self, time: float) -> int:
        """The oldest timestamp that NOW gave to a request which was sent after then."""
        times, oldest = self._presents
        return oldest[bisect_right(times, time)]

    @cached_property
    def _acknowledgements(self) -> tuple[list[float], list[int]]:
        pairs = sorted((request.received, request.reply) for request in self.answered("COMMIT"))
        return [time for time, _ in pairs], [*accumulate((ts for _, ts in pairs), max, initial=0)]

    @cached_property
    def _presents(self) -> tuple[list[float], list[int]]:
        pairs = sorted((r.sent, r.reply) for r in self.answered("NOW") if not self.copy_of(r))
        oldest = accumulate((ts for _, ts in pairs[::-1]), min, initial=2**63)
        return [time for time, _ in pairs], [*oldest][::-1]

    def _apply(self, commit: Commit, ts: int) -> None:
        for op in commit.ops:
            old = self.at(op.key, ts)
            new = self.outcome(op, old, ts)
            if isinstance(new, str):
                self.impossible.append(commit)
            elif new.value is not None or old.value is not None:
                self.versions[op.key].append(new)
