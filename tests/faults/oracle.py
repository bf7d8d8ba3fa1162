"""The committed history, rebuilt from what writers sent and the receipts that the audit found."""

import bisect
import itertools
from collections.abc import Callable, Iterable, Iterator

from .history import Row, Write

NEVER = 1 << 62


class Staircase:
    """The greatest value before a point, or the least value after it."""

    def __init__(self, steps: Iterable[tuple[int, int]], pick: Callable[[int, int], int]) -> None:
        ordered = sorted(steps)
        self._points = [point for point, _ in ordered]
        values = [value for _, value in ordered]
        if pick is max:
            self._values = list(itertools.accumulate(values, pick, initial=0))
        else:
            self._values = list(itertools.accumulate(values[::-1], pick, initial=NEVER))[::-1]

    def at(self, point: int) -> int:
        """A step at the point itself counts as after it."""
        return self._values[bisect.bisect_left(self._points, point)]


class Oracle:
    def __init__(self, writes: list[Write], receipts: dict[str, int]) -> None:
        self.receipts = receipts
        self.copies: dict[str, list[Write]] = {}
        for write in sorted(writes, key=lambda write: write.call.sent):
            self.copies.setdefault(write.token, []).append(write)
        # The first copy of each write that committed, in the order of their timestamps.
        self.commits = sorted(
            ((ts, self.copies[token][0]) for token, ts in receipts.items() if token in self.copies),
            key=lambda commit: commit[0],
        )
        self._commit_ts = [ts for ts, _ in self.commits]
        self._versions: dict[str, tuple[list[int], list[int | None]]] = {}
        for ts, write in self.commits:
            self._apply(ts, write)
        self._keys = sorted(self._versions)
        # At a moment, the cluster's newest timestamp is at least `floor` and is below `ceiling`.
        self.floor = Staircase(((w.call.done, w.ts) for w in writes if not w.call.error), max)
        self.ceiling = Staircase(((w.call.sent - 1, ts) for ts, w in self.commits), min)
        # The newest commit whose deadline has passed, though nobody may have heard of it.
        self.overdue = Staircase(((w.passed, ts) for ts, w in self.commits if w.deadline), max)

    def _apply(self, ts: int, write: Write) -> None:
        for verb, key, value in write.ops:
            if verb != "CHECK" and (verb != "DEL" or self.row(key, ts)[2]):
                stamps, values = self._versions.setdefault(key, ([], []))
                stamps.append(ts)
                values.append(value)

    def commits_through(self, ts: int) -> int:
        return bisect.bisect_right(self._commit_ts, ts)

    def row(self, key: str, ts: int) -> Row:
        stamps, values = self._versions.get(key, ((), ()))
        index = bisect.bisect_right(stamps, ts) - 1
        if index < 0 or values[index] is None:
            return key, None, 0
        return key, values[index], stamps[index]

    def keys(self, first: str, before: str) -> list[str]:
        """Those that were ever written."""
        span = slice(bisect.bisect_left(self._keys, first), bisect.bisect_left(self._keys, before))
        return self._keys[span]

    def rows(self, first: str, before: str, ts: int) -> Iterator[Row]:
        return (row for key in self.keys(first, before) if (row := self.row(key, ts))[2])

    def versions(self, key: str, ts: int) -> Iterator[tuple[int, int | None]]:
        """Newest first, with deletes."""
        stamps, values = self._versions.get(key, ((), ()))
        return ((stamps[i], values[i]) for i in reversed(range(bisect.bisect_right(stamps, ts))))

    def moments(self, keys: list[str], sent: int, done: int) -> list[int]:
        """A timestamp for each state of these keys that a linearizable request may have seen."""
        floor, ceiling = self.floor.at(sent), self.ceiling.at(done)
        return [floor, *(ts for key in keys for ts in self.changes(key, floor, ceiling - 1))]

    def changes(self, key: str, after_ts: int, through_ts: int) -> list[int]:
        """When the key was written or deleted."""
        stamps = self._versions[key][0] if key in self._versions else []
        return stamps[bisect.bisect_right(stamps, after_ts) : bisect.bisect(stamps, through_ts)]

    def false_condition(self, write: Write, ts: int) -> str | None:
        """Judges the write against the state at `ts`."""
        for verb, key, operand in write.ops:
            version = self.row(key, ts)[2]
            if not holds(verb, bool(version)) or (verb == "CHECK" and version != operand):
                return f"{verb} {key}, whose version was {version}"
            if write.read_at and (changes := self.changes(key, write.read_at, ts)):
                return f"READAT, since {key} changed at {changes[0]}"
        return None


def holds(verb: str, present: bool) -> bool:
    return verb not in (("INSERT",) if present else ("UPDATE", "DELETE"))
