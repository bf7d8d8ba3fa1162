"""Tells whether any other process still has an object that forks have copied."""

import itertools
import os
import socket


class Sharers:
    """The processes that have inherited this, and have neither left nor ended.

    Each holds one end of a socket, so the other end closes with the last of them.
    """

    def __init__(self) -> None:
        # Threads that fork at once may each add a pair. Only the first counts.
        self._pairs: list[tuple[socket.socket, socket.socket]] = []
        _unshared.add(self)

    def leave(self) -> None:
        _unshared.discard(self)
        if self._pairs:
            self._pairs[0][0].close()

    def all_left(self, seconds: float) -> bool:
        """Waits up to `seconds` for it. Call `leave` first."""
        if not self._pairs:
            return True
        _, watched = self._pairs[0]
        watched.settimeout(seconds)
        try:
            return not watched.recv(1)
        except (BlockingIOError, TimeoutError):
            return False

    def __del__(self) -> None:
        for end in itertools.chain(*self._pairs):
            end.close()

    @staticmethod
    def prepare_for_fork() -> None:
        """A program that never forks spends no descriptors on this."""
        for sharers in list(_unshared):
            sharers._pairs.append(socket.socketpair())
            _unshared.discard(sharers)


_unshared: set[Sharers] = set()

if os.name == "posix":
    os.register_at_fork(before=Sharers.prepare_for_fork)
