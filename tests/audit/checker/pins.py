"""The pins that clients took, and how long each surely lived."""

from bisect import bisect_right
from dataclasses import dataclass
from itertools import accumulate

from audit.checker.timeline import CLOCK_RATE
from audit.record import Request


@dataclass
class Pin:
    ts: int
    granted: float
    until: float


class Pins:
    """Relies on the recorder never shortening a pin."""

    def __init__(self, requests: list[Request]) -> None:
        self.by_id: dict[str, Pin] = {}
        named = [r for r in requests if r.args[0] in ("PIN", "REPIN", "UNPIN")]
        for request in sorted(named, key=lambda request: request.sent):
            name, pin = request.args[0], self.by_id.get(request.args[1])
            if name == "PIN" and not request.error:
                until = request.sent + int(request.args[2]) * CLOCK_RATE
                self.by_id[str(request.reply[0])] = Pin(request.reply[1], request.received, until)
            elif name == "REPIN" and pin and not request.error:
                pin.until = request.sent + int(request.args[2]) * CLOCK_RATE
            elif name == "UNPIN" and pin:
                pin.until = min(pin.until, request.sent)
        pins = sorted(self.by_id.values(), key=lambda pin: pin.ts)
        self._timestamps = [pin.ts for pin in pins]
        self._untils = list(accumulate((pin.until for pin in pins), max, initial=0.0))

    def hold(self, ts: int, time: float) -> bool:
        """A pin that came later counts too, since the horizon never moves back."""
        return time < self._untils[bisect_right(self._timestamps, ts)]
