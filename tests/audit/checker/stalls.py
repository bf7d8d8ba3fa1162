"""How far the machine, and not the product, may be blamed for a missed deadline."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection
from operator import attrgetter

from audit.record import DISK, INTERPRETER, Event

# For timers' resolution, and for stalls too short to be noted.
SLACK = 0.1
# A deadline that was missed by more is never kept, whatever stalled.
MOST_EXCUSED = 0.25
# The names that the store's stalls are noted under.
STORE = (DISK, "minio")
# A request waits for these threads of a node or a client. The rest do bulk work, mostly niced.
SERVING_THREADS = ("serving", "protocol", "sharing", INTERPRETER)


class Stalls:
    def __init__(self, events: list[Event]) -> None:
        self.excused = 0  # Deadlines that a stall explains, missed by little.
        self.unjudged = 0  # Those that it explains, missed by too much to pass.
        self._threads: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for stall in events:
            for process in stall.seconds:
                if process in STORE or stall.thread.startswith(SERVING_THREADS):
                    self._threads[process, stall.thread].append(stall)

    def longest(self) -> float:
        """Of the single stalls that could have delayed some request."""
        noted = self._threads.items()
        return max((s.seconds[name] for (name, _), stalls in noted for s in stalls), default=0.0)

    def lost(self, start: float, end: float, processes: Collection[str]) -> float:
        """The most that one serving thread of theirs lost. Threads wait at the same time."""
        most = 0.0
        for (process, thread), stalls in self._threads.items():
            if process in processes:
                later = stalls[bisect_left(stalls, start, key=attrgetter("at")) :]
                lost = [_lost_between(stall, process, start, end) for stall in later]
                # These are samples of what some request might have lost, so they do not add up.
                sampled = thread in (DISK, INTERPRETER)
                most = max([most, *lost]) if sampled else max(most, sum(lost))
        return most

    def excuse(self, seconds: float, start: float, end: float, processes: Collection[str]) -> bool:
        """Whether they may be let off that long. What stalls explain is counted for the report."""
        if self.lost(start, end, processes) < seconds:
            return False
        excused = seconds <= MOST_EXCUSED
        self.excused += excused
        self.unjudged += not excused
        return excused

    def within(self, bound: float, start: float, end: float, processes: Collection[str]) -> bool:
        excess = end - start - bound - SLACK
        return excess <= 0 or self.excuse(excess, start, end, processes)


def _lost_between(stall: Event, process: str, start: float, end: float) -> float:
    """A wait is noted once it is over, so it may have begun before the tick that saw it."""
    seconds: float = stall.seconds[process]
    overlap: float = min(end, stall.at) - max(start, stall.since - seconds)
    return max(0, min(seconds, overlap))
