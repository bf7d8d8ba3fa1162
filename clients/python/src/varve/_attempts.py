"""How long a request may be sent again."""

import math
import time

from ._deadlines import Deadlines
from ._link import Limit


class Attempts:
    """The copies of one request. None is sent again once `seconds` have passed.

    A copy that follows one in doubt must also have arrived within `delivery_seconds`. So must every
    copy of a request that is `resumed` from an earlier call. A write has `deadlines`.
    With `silence_seconds`, a silent node is left after that long, if the timeout is longer.
    """

    def __init__(
        self,
        seconds: float,
        *,
        repeatable: bool = True,
        delivery_seconds: float = math.inf,
        resumed: bool = False,
        deadlines: Deadlines | None = None,
        silence_seconds: float = 0,
    ) -> None:
        self.doubtful = False  # Whether some copy may take effect without having said so.
        self.deadlines = deadlines
        self._seconds = seconds
        self._repeatable = repeatable
        self._delivery_seconds = delivery_seconds
        self._resumed = resumed
        self._silence_seconds = silence_seconds
        self.restart()

    def restart(self) -> None:
        self._monotonic_start = time.monotonic()
        self._wall_start = time.time()

    def over(self) -> bool:
        return (self.doubtful and not self._repeatable) or self.seconds_left() <= 0

    def seconds_left(self) -> float:
        return self._seconds - self._elapsed()

    def delivery_limit(self) -> Limit | None:
        if self._silence_seconds:
            return lambda: self._silence_seconds
        if self.deadlines and (self.doubtful or self._resumed):
            return lambda: self._delivery_seconds - self._elapsed()
        return None

    def _elapsed(self) -> float:
        # The monotonic clock stands still while the machine sleeps, and the other can be set back.
        return max(time.monotonic() - self._monotonic_start, time.time() - self._wall_start)
