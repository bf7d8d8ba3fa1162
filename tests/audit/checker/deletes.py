"""Pairs the deletes in HISTORY with the requests that can have made them.

A delete has no value to know it by, and only DELETE's own reply gives its timestamp.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from audit.checker.ledger import FOREVER, Ledger
from audit.checker.order import Order
from audit.checker.writes import Outcome, Write


class Deletes:
    """If each side can be paired off by itself, both can be at once (Mendelsohn and Dulmage)."""

    def __init__(self, writes: list[Write], ledger: Ledger, order: Order) -> None:
        seen: dict[str, list[int]] = defaultdict(list)
        for key, ts in sorted(ledger.unclaimed_deletes):
            seen[key].append(ts)

        acknowledged: dict[Hashable, list[Hashable]] = {}
        makers: dict[Hashable, list[Hashable]] = {delete: [] for delete in ledger.unclaimed_deletes}
        for write in writes:
            if write.ts is not None or list(write.effects.values()) != [None] or not write.live:
                continue
            (key,) = write.effects
            acks = write.told(Outcome.ACKNOWLEDGED)
            first = min(map(order.first, write.live))
            last = order.last(acks[0]) if acks else FOREVER
            window = seen[key][bisect_right(seen[key], first) : bisect_right(seen[key], last)]
            fitting: list[Hashable] = [
                (key, ts) for ts in window if all(ledger.holds(c, ts - 1) for c in write.conditions)
            ]
            for delete in fitting:
                makers[delete].insert(0 if acks else len(makers[delete]), write)
            if acks:
                acknowledged[write] = fitting
        self.lost = _unpaired(acknowledged)
        self.unexplained = _unpaired(makers)


def _unpaired(choices: Mapping[Hashable, Sequence[Hashable]]) -> set[Any]:
    """Those left over by a largest matching."""
    taken: dict[Hashable, Hashable] = {}

    def place(item: Hashable, tried: set[Hashable]) -> bool:
        for choice in sorted(choices[item], key=taken.__contains__):
            if choice not in tried:
                tried.add(choice)
                if choice not in taken or place(taken[choice], tried):
                    taken[choice] = item
                    return True
        return False

    return {item for item in choices if not place(item, set())}
