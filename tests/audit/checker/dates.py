"""True dates, and the times at which the docs let the cluster be unsure of them."""

import math
from itertools import combinations

from audit.checker.causes import AFTERMATH
from audit.checker.order import Order
from audit.checker.stalls import STORE
from audit.checker.timeline import SEEN_WITHIN, STALENESS, Timeline
from audit.record import Settings

# Timestamps keep within this many seconds of the date.
TOLERANCE = 1
# A date shows no write that was sent this long after it.
GRAIN = 0.01
# The log has the evidence for it this much later.
SETTLING = 2
# A leader with a wrong clock goes by the other nodes' this soon.
CORRECTED_WITHIN = 2.5
# With `durability deputies`, a write reaches the store this long after its seats.
ON_SEATS_ALONE = 0.25


class Dates:
    def __init__(self, timeline: Timeline, order: Order, settings: Settings) -> None:
        (wall,) = timeline.events("wall")
        self._offset = float(wall.offset)
        self._timeline = timeline
        self._order = order
        downs = timeline.events("down") if settings.durability == "deputies" else []
        self._crashes = [down for down in downs if len(down.nodes) == settings.nodes]
        exits = timeline.events("exit")
        # From the start to the end of each process whose clock was wrong.
        starts = [start for start in timeline.events("start") if start.clock_error]
        self._wrong = [
            (s.at, min((x.at for x in exits if x.node == s.node and x.at > s.at), default=math.inf))
            for s in starts
        ]
        self._wrong_nodes = [start.node for start in starts]
        self._processes = {*STORE, *(start.node for start in timeline.events("start"))}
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

    def _uncorrected(self, time: float) -> bool:
        """Whether a node with a wrong clock had just begun to lead, or was left to date that."""
        return any(
            term.leader == node
            and start <= term.seen <= end
            and time - term.seen >= -SETTLING
            and time - term.seen - self._timeline.stalls.lost(term.seen, time, self._processes)
            <= CORRECTED_WITHIN
            for node, (start, end) in zip(self._wrong_nodes, self._wrong, strict=True)
            for term in self._timeline.terms
        )

    def _probed_late(self, time: float) -> bool:
        """Whether a leader with a wrong clock was flooded. Its correction needs prompt probes."""
        since, until = time - AFTERMATH, time + SETTLING
        leaders = self._timeline.leaders(since, until)
        return bool(self._timeline.in_force(["flood"], since, until)) and any(
            node in leaders and start <= until and since <= end
            for node, (start, end) in zip(self._wrong_nodes, self._wrong, strict=True)
        )

    def disputed(self, time: float) -> bool:
        """Whether a wrong clock ran at about that time, while some right ones went unheard."""
        since, until = time - AFTERMATH, time + TOLERANCE
        unheard = ("stopped", "pause", "cut", "outage")
        return self._any_wrong(since, until) and bool(
            self._timeline.in_force(unheard, since, until)
        )

    def _unlogged(self, since: float, until: float) -> bool:
        """Whether a leader may have ended, by `until` or later, without logging the confirmation
        of a write from before `since`. The second of two later writes in a row logs it."""
        logged = self._order.round_trip(self._order.round_trip(since))
        return any(
            until <= term.seen
            and term.seen - self._timeline.stalls.lost(logged, term.seen, self._processes)
            <= logged + SEEN_WITHIN
            for term in self._timeline.terms[1:]
        )

    def _recovered(self, time: float) -> bool:
        """Whether the writes of that time may have come back from the seats' disks alone."""
        lost = self._timeline.stalls.lost
        return any(
            0 <= crash.start - time <= STALENESS
            and crash.began - time - lost(time, crash.start, self._processes) <= ON_SEATS_ALONE
            for crash in self._crashes
        )

    def age_in_doubt(self, earliest: float, latest: float) -> bool:
        """Whether to leave out such a write could make an age that ends in that time too old."""
        return self._unlogged(latest - STALENESS + 2 * TOLERANCE, earliest - 2 * TOLERANCE)

    def sure(self, ts: int, asked_at: float) -> bool:
        """Whether the cluster had no cause to refuse that date."""
        time = self.time(ts)
        unsure = self.in_doubt(time) or self.disputed(time) or self._uncorrected(time)
        unsure = unsure or self._probed_late(time) or self._unlogged(time, time)
        unsure = unsure or self._recovered(time)
        return asked_at < self.outvoted and not unsure
