"""The committed state at every timestamp, rebuilt from the writes that clients sent.

The product is believed on only two things: the timestamp at which a write committed, and when a
hot key was deleted by a write whose reply gave no timestamp. Other checks bound both.
"""

import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from audit import keys
from audit.checker.writes import Condition, Write
from audit.record import Request

FOREVER = sys.maxsize
ABSENT = (None, 0)
CHUNK = 128

Row = tuple[str | None, int]


class Sightings:
    """The versions that HISTORY showed of the traced keys, and that the last scan showed of all."""

    def __init__(self, requests: list[Request]) -> None:
        self.versions: dict[str, dict[int, str | None]] = defaultdict(dict)
        traced = set(keys.TRACED)
        for request in requests:
            if request.error:
                continue
            if request.args[0] == "HISTORY" and request.args[1] in traced:
                self.versions[request.args[1]].update(request.reply)
            elif request.args[0] == "RANGE" and ".final." in request.connection:
                for key, value, version in request.reply[2]:
                    self.versions[key][version] = value

        # The timestamps at which a key got a value, or a counter rose by an amount.
        self._found: dict[tuple[str, str | int], list[int]] = defaultdict(list)
        for key, versions in self.versions.items():
            if key in keys.COUNTERS:
                totals = [(0, 0), *sorted((ts, int(text or 0)) for ts, text in versions.items())]
                for (_, before), (ts, after) in pairwise(totals):
                    self._found[key, after - before].append(ts)
            else:
                for ts, value in versions.items():
                    self._found[key, value or ""].append(ts)

    def of(self, write: Write) -> set[int]:
        effects = [(key, value) for key, value in write.effects.items() if value is not None]
        return {ts for effect in effects for ts in self._found.get(effect, [])}


class Ledger:
    def __init__(self, writes: list[Write], sightings: Sightings) -> None:
        """Also gives each write that was seen to commit its timestamp."""
        self.writes = writes
        changes: dict[str, dict[int, str | int | None]] = defaultdict(dict)
        self.commits: dict[int, Write] = {}
        for write in writes:
            if write.ts is None and write.live:
                write.ts = min(sightings.of(write), default=None)
            if write.ts is not None:
                self.commits[write.ts] = write
                for key, value in write.effects.items():
                    changes[key][write.ts] = value
        self.timestamps = sorted(self.commits)

        self.unclaimed_deletes = [
            (key, ts)
            for key in keys.HOT
            for ts, value in sightings.versions[key].items()
            if value is None and ts not in self.commits
        ]
        for key, ts in self.unclaimed_deletes:
            changes[key][ts] = None

        self.keys = sorted(changes)
        self._history = {key: _settle(versions) for key, versions in changes.items()}
        self._chunks: dict[int, tuple[list[int], dict[int, list[list[str | int | None]]]]] = {}

    def history(self, key: str) -> tuple[list[int], list[str | None]]:
        """The key's versions and their values, oldest first."""
        return self._history.get(key, ([], []))

    def get(self, key: str, ts: int) -> Row:
        versions, values = self.history(key)
        index = bisect_right(versions, ts) - 1
        return ABSENT if index < 0 or values[index] is None else (values[index], versions[index])

    def changes(self, key: str, after: int, until: int = FOREVER) -> list[int]:
        versions = self.history(key)[0]
        return versions[bisect_right(versions, after) : bisect_right(versions, until)]

    def moments(self, named: Iterable[str], first: int, last: int) -> list[int]:
        """One timestamp for each state that the keys pass through, from `first` to `last`."""
        if first > last:
            return []
        return sorted({first, *(ts for key in named for ts in self.changes(key, first, last))})

    def last_commit(self, ts: int) -> int:
        index = bisect_right(self.timestamps, ts)
        return self.timestamps[index - 1] if index else 0

    def holds(self, condition: Condition, ts: int) -> bool:
        if condition.test == "unchanged since":
            return not self.changes(condition.key, condition.operand, ts)
        value, version = self.get(condition.key, ts)
        actual = {"present": value is not None, "version": version, "value": value}
        return bool(actual[condition.test] == condition.operand)

    def between(self, *limits: tuple[str, str]) -> list[str]:
        """The keys ever written that lie within all of RANGE's bounds."""
        return self.keys[slice(*self.span(*limits))]

    def span(self, *limits: tuple[str, str]) -> tuple[int, int]:
        """Where those begin and end in `keys`."""
        first, last = 0, len(self.keys)
        for word, key in limits:
            if word in ("FROM", "AFTER", "PREFIX"):
                first = max(
                    first, (bisect_right if word == "AFTER" else bisect_left)(self.keys, key)
                )
            if word in ("TO", "BEFORE", "PREFIX"):
                end = key + chr(sys.maxunicode) if word == "PREFIX" else key
                last = min(last, (bisect_right if word == "TO" else bisect_left)(self.keys, end))
        return first, last

    def scan(self, limits: Iterable[tuple[str, str]], ts: int) -> list[list[str | int | None]]:
        """The rows within the bounds. Each state of a whole chunk of keys is worked out once."""
        first, last = self.span(*limits)
        rows: list[list[str | int | None]] = []
        while first < last:
            end = min(last, first - first % CHUNK + CHUNK)
            named = self.keys[first:end]
            if len(named) < CHUNK:
                rows += self.rows(named, ts)
            else:
                if first not in self._chunks:
                    self._chunks[first] = self.moments(named, 0, FOREVER), {}
                moments, states = self._chunks[first]
                if (state := bisect_right(moments, ts)) not in states:
                    states[state] = list(self.rows(named, ts))
                rows += states[state]
            first = end
        return rows

    def rows(self, named: Iterable[str], ts: int) -> Iterator[list[str | int | None]]:
        for key in named:
            value, version = self.get(key, ts)
            if version:
                yield [key, value, version]


def _settle(changes: dict[int, str | int | None]) -> tuple[list[int], list[str | None]]:
    """Adds up increments, and drops deletes of a key that was absent, which change nothing."""
    versions: list[int] = []
    values: list[str | None] = []
    for ts, change in sorted(changes.items()):
        before = values[-1] if values else None
        if change is not None or before is not None:
            versions.append(ts)
            values.append(str(int(before or 0) + change) if isinstance(change, int) else change)
    return versions, values
