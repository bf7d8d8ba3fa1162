"""The cluster's clock, as a client knows it from replies. No wall clock needs to be right."""

import math
import time

# Two machines' clocks run within 5% of each other, so a reading soon says too little.
_LEAST_RATE = 0.95
_FRESH_SECONDS = 10
_MOST_LAG_MILLISECONDS = 60_000


class ClusterClock:
    """Any thread may use it."""

    def __init__(self) -> None:
        self._reading = 0, time.monotonic()
        self._fresh_until = -math.inf

    def read(self, info: dict[str, str]) -> None:
        """From a node's INFO. One that lags far behind does not know the time."""
        now = time.monotonic()
        knows = int(info.get("varve_lag_ms", 0)) <= _MOST_LAG_MILLISECONDS
        self._reading = int(info.get("varve_applied_ts", 0)) if knows else 0, now
        self._fresh_until = now + _FRESH_SECONDS

    def expire(self) -> None:
        """The last reading has proved to be far behind, as after a step of the cluster's clock."""
        self._fresh_until = -math.inf

    def is_fresh(self) -> bool:
        return time.monotonic() < self._fresh_until

    def reached_in(self, seconds: float) -> int:
        """A timestamp that the cluster will have reached that long from now, or 0 if unknown."""
        ts, read_at = self._reading
        return ts + int((time.monotonic() + seconds - read_at) * _LEAST_RATE * 1e6) if ts else 0
