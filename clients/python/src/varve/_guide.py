"""Where requests are best sent, by a node's reply to OWNERS."""

import bisect
import random
import time
import zlib
from collections.abc import Sequence
from typing import Any

from .values import Node, parse_nodes

_SHUN_SECONDS = 30
# If this many nodes fail before any has worked, a firewall probably hides them all.
_MOST_FIRST_FAILURES = 3
_HIDDEN_SECONDS = 600
_STREAKS = 256
# A key that is read and then read again before a write is not hot.
_HOT_REPEATS = 2


class _Map:
    def __init__(self, nodes: Any, ranges: Any, slots: Any) -> None:
        self.nodes: list[Node] = parse_nodes(nodes)
        self.first_keys: list[bytes] = [key for key, _ in ranges]
        self._owners = [(address or b"").decode() for _, address in ranges]
        self._slots = [(address or b"").decode() for address in slots]

    def owner(self, key: bytes) -> str:
        owner = self._owners[bisect.bisect_right(self.first_keys, key) - 1]
        return str(owner or self._slots[zlib.crc32(key) % len(self._slots)])


class Guide:
    """Each answer is an address, or empty for no advice.

    Any thread may use it. It has no lock, since a race can only change the advice.
    """

    def __init__(self) -> None:
        self._map = _Map([], [], [])
        self._streaks = [(0, 0)] * _STREAKS
        self._shunned_until: dict[str, float] = {}
        self._hidden_until = 0.0
        self._first_failures: int | None = 0  # None once a node has worked.

    def learn(self, reply: Any) -> None:
        """Anything but a reply to OWNERS ends the advice."""
        self._map = _Map(*reply) if isinstance(reply, list) else _Map([], [], [])
        now = time.monotonic()
        shunned = self._shunned_until.copy()
        self._shunned_until = {address: end for address, end in shunned.items() if end > now}

    def for_keys(self, keys: Sequence[bytes]) -> str:
        """The node that owns most of the keys."""
        routes = self._map
        if not routes.first_keys or (len(keys) == 1 and self._is_hot(keys[0])):
            return ""
        # A sample is enough to tell.
        owners = [routes.owner(key) for key in keys[:: len(keys) // 16 + 1]]
        owner = max(owners, key=owners.count)
        return owner if 2 * owners.count(owner) > len(owners) and self._may_try(owner) else ""

    def in_place_of(self, name: str | None) -> str:
        """A follower, if the node of that name leads and should be left to its own work."""
        nodes = self._map.nodes
        if any(node.name == name for node in nodes):
            return ""
        return random.choice(
            [node.address for node in nodes if self._may_try(node.address)] or [""]
        )

    def note_success(self) -> None:
        self._first_failures = None

    def note_failure(self, address: str) -> None:
        self._shunned_until[address] = time.monotonic() + _SHUN_SECONDS
        if (failures := self._first_failures) is not None:
            self._first_failures = failures + 1
            if failures + 1 >= _MOST_FIRST_FAILURES:
                self._hidden_until = time.monotonic() + _HIDDEN_SECONDS

    def _may_try(self, address: str) -> bool:
        return time.monotonic() >= max(self._shunned_until.get(address, 0), self._hidden_until)

    def _is_hot(self, key: bytes) -> bool:
        """Whether the key takes so many reads that it would swamp its owner.

        Every node soon has such a key in memory.
        """
        hashed = hash(key)
        last, repeats = self._streaks[hashed % _STREAKS]
        repeats = repeats + 1 if last == hashed else 0
        self._streaks[hashed % _STREAKS] = hashed, repeats
        return repeats >= _HOT_REPEATS
