"""Bounds on where a request can lie among the commits, from real time and from its connection.

They compare the time at which one reply was already in with the time at which another request
had not yet left. A slow machine widens them, and cannot make a kept promise look broken.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from functools import cached_property
from itertools import accumulate

from audit.checker.ledger import FOREVER
from audit.checker.reads import Read
from audit.checker.writes import Outcome, Write
from audit.record import Request


class HighWater:
    """The highest timestamp that was known before a given time."""

    def __init__(self, marks: Iterable[tuple[float, int]] = ()) -> None:
        self._times: list[float] = []
        self._highest = [0]
        for time, ts in sorted(marks):
            self.add(time, ts)

    def add(self, time: float, ts: int) -> None:
        """Times must not fall."""
        if ts > self._highest[-1]:
            self._times.append(time)
            self._highest.append(ts)

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]

    def reached(self, ts: int) -> float:
        index = bisect_left(self._highest, ts, lo=1) - 1
        return self._times[index] if index < len(self._times) else math.inf


class Order:
    def __init__(
        self,
        connections: list[list[Request]],
        writes: list[Write],
        reads: list[Read],
    ) -> None:
        applied = [(write, write.ts) for write in writes if write.ts is not None]
        acks = {copy: ts for write, ts in applied for copy in write.told(Outcome.ACKNOWLEDGED)}
        shown = [(read, read.ts) for read in reads if read.ts is not None]
        marks = [(copy.received, ts) for copy, ts in acks.items()]
        self.acknowledged = HighWater(marks)
        self._connections, self._acks, self._marks, self._shown = connections, acks, marks, shown

        by_sending = sorted((write.sent, ts) for write, ts in applied)
        self._sendings = [sent for sent, _ in by_sending]
        lowest_from_last = accumulate((ts for _, ts in reversed(by_sending)), min, initial=FOREVER)
        self._lowest_later = list(lowest_from_last)[::-1]

        by_ts = sorted((ts, sent) for sent, ts in by_sending)
        self._timestamps = [ts for ts, _ in by_ts]
        self._births = list(accumulate((sent for _, sent in by_ts), max, initial=0.0))

        # The timestamps of writes that only one request can have committed.
        self.committed = {write.live[0]: ts for write, ts in applied if len(write.live) == 1}

    @cached_property
    def linearized(self) -> HighWater:
        latest = [(read.request.received, ts) for read, ts in self._shown if read.when == "LATEST"]
        return HighWater(self._marks + latest)

    @cached_property
    def issued(self) -> HighWater:
        return HighWater(self._marks + [(read.request.received, ts) for read, ts in self._shown])

    @cached_property
    def earlier(self) -> dict[Request, int]:
        """The newest timestamp that a request's connection wrote, or read as LATEST or RECENT."""
        earlier: dict[Request, int] = {}
        reached = self._acks | {read.request: ts for read, ts in self._shown if read.fresh}
        for requests in self._connections:
            rising = accumulate((reached.get(r, 0) for r in requests), max, initial=0)
            earlier.update(zip(requests, rising, strict=False))
        return earlier

    @cached_property
    def later(self) -> dict[Request, int]:
        """The oldest timestamp that a request's connection went on to commit."""
        later: dict[Request, int] = {}
        for requests in self._connections:
            commits = (self.committed.get(r, FOREVER) for r in reversed(requests))
            falling = accumulate(commits, min, initial=FOREVER)
            later.update(zip(reversed(requests), falling, strict=False))
        return later

    def first(self, request: Request) -> int:
        """The oldest state that a linearizable request may have met."""
        return max(self.linearized.before(request.sent), self.earlier[request])

    def last(self, request: Request) -> int:
        """The newest: it cannot have met a write that was sent after it was answered."""
        sent_later = self._lowest_later[bisect_right(self._sendings, request.received)]
        return min(sent_later, self.later[request]) - 1

    def round_trip(self, time: float) -> float:
        """When a write that was sent after that time was first acknowledged."""
        sent_later = self._lowest_later[bisect_right(self._sendings, time)]
        return self.acknowledged.reached(sent_later)

    def birth(self, ts: int) -> float:
        """A time at which the cluster's clock had not yet passed the timestamp."""
        return self._births[bisect_right(self._timestamps, ts)]
