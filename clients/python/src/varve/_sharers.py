"""Tells whether any other process still has an object that forks have copied."""

import os
import socket


class Sharers:
    """The processes that have inherited this, and have neither left nor ended.

    Each holds one end of a socket, so the other end closes with the last of them.
    """

    def __init__(self) -> None:
        self._ends: tuple[socket.socket, socket.socket] | None = None
        _unshared.add(self)

    def leave(self) -> None:
        _unshared.discard(self)
        if self._ends:
            self._ends[0].close()

    def all_left(self, seconds: float) -> bool:
        """Waits up to `seconds` for it. Call `leave` first."""
        if not self._ends:
            return True
        self._ends[1].settimeout(seconds)
        try:
            return not self._ends[1].recv(1)
        except (BlockingIOError, TimeoutError):
            return False

    def __del__(self) -> None:
        for end in self._ends or ():
            end.close()

    @staticmethod
    def prepare_for_fork() -> None:
        """A program that never forks spends no descriptors on this."""
        for sharers in list(_unshared):
            sharers._ends = sharers._ends or socket.socketpair()
            _unshared.discard(sharers)


_unshared: set[Sharers] = set()

if os.name == "posix":
    os.register_at_fork(before=Sharers.prepare_for_fork)
