"""True dates, and the times at which the docs let the cluster be unsure of them."""

import math
from itertools import combinations

from audit.checker.causes import AFTERMATH
from audit.checker.timeline import Timeline

# A date is exact to within this many seconds.
TOLERANCE = 1
# While the clocks are right, it shows no write that was sent this long after it.
GRAIN = 0.01
# The log has the evidence for it this much later.
SETTLING = 2


class Dates:
    def __init__(self, timeline: Timeline) -> None:
        (wall,) = timeline.events("wall")
        self._offset = float(wall.offset)
        self._timeline = timeline
        exits = timeline.events("exit")
        # From the start to the end of each process whose clock was wrong.
        self._wrong = [
            (s.at, min((x.at for x in exits if x.node == s.node and x.at > s.at), default=math.inf))
            for s in timeline.events("start")
            if s.clock_error
        ]
        # When two were first wrong at once, which may have been most of those that were heard.
        overlaps = (
            later[0] for first, later in combinations(self._wrong, 2) if later[0] < first[1]
        )
        self.outvoted: float = min(overlaps, default=math.inf)

    def time(self, ts: int) -> float:
        """The time in the record at which that date was true."""
        return ts / 1e6 - self._offset

    def in_doubt(self, time: float) -> bool:
        """Whether a node with a wrong clock had started alone, and was not yet outvoted."""
        return bool(self._timeline.in_force(["clock-unsure"], time - TOLERANCE, time + TOLERANCE))

    def even(self, since: float, until: float) -> bool:
        """Whether the cluster had no cause to refuse an age that spans that time."""
        times = [*(since + second for second in range(math.ceil(until - since))), until]
        return until < self.outvoted and not any(
            self.in_doubt(t) or self.disputed(t) for t in times
        )

    def _any_wrong(self, since: float, until: float) -> bool:
        return any(start <= until and since <= end for start, end in self._wrong)

    def all_right(self, time: float) -> bool:
        """Whether every clock was right from just before that time until a leader had dated it."""
        until = time + SETTLING
        for stop in self._timeline.in_force(["stopped"], time, until):
            until = max(until, stop.at + SETTLING)
        return not self._any_wrong(time - SETTLING, until)

    def disputed(self, time: float) -> bool:
        """Whether a wrong clock ran at about that time, while some right ones went unheard."""
        since, until = time - AFTERMATH, time + TOLERANCE
        unheard = ("stopped", "pause", "cut", "outage")
        return self._any_wrong(since, until) and bool(
            self._timeline.in_force(unheard, since, until)
        )

    def sure(self, ts: int, asked_at: float) -> bool:
        """Whether the cluster had no cause to refuse that date."""
        time = self.time(ts)
        return asked_at < self.outvoted and not self.in_doubt(time) and not self.disputed(time)
