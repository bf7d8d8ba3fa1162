"""Opens sockets, waits for them, and starts TLS on them."""

import os
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from ._signals import raise_interrupt_behind

_Result = TypeVar("_Result")

# OpenSSL works without the GIL, under locks of its own that a forked child would never see freed.
_no_fork = threading.RLock()

if os.name == "posix":
    os.register_at_fork(
        before=_no_fork.acquire, after_in_parent=_no_fork.release, after_in_child=_no_fork.release
    )


def dial(host: str, port: int, seconds: float) -> socket.socket:
    """Tries each of the host's addresses, but stops at what a signal handler raises."""
    # `getnameinfo` keeps the interface of a link-local address.
    *others, last = (
        socket.getnameinfo(found[4], socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0]
        for found in socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM)
    )
    for address in others:
        try:
            return socket.create_connection((address, port), seconds)
        except OSError as error:
            raise_interrupt_behind(error)
    return socket.create_connection((last, port), seconds)


def is_ready(opened: socket.socket, event: int, seconds: float | None) -> bool:
    """Waits that long at most for one of the events of `selectors`."""
    # Windows has no `poll`, and eventlet removes it.
    with getattr(selectors, "PollSelector", selectors.SelectSelector)() as selector:
        selector.register(opened, event)
        return bool(selector.select(seconds))


def secure(
    opened: socket.socket, host: str, authority: str | None, seconds: float
) -> ssl.SSLSocket:
    """Takes over `opened`. A fork waits for each step of the handshake, but not for the network."""
    secured = _between_forks(
        lambda: ssl.create_default_context(cafile=authority).wrap_socket(
            opened, server_hostname=host, do_handshake_on_connect=False
        )
    )
    end = time.monotonic() + seconds
    try:
        secured.settimeout(0)
        while event := _shake_hands(secured):
            if not is_ready(secured, event, end - time.monotonic()):
                raise TimeoutError("the TLS handshake timed out")
    except BaseException:
        secured.close()
        raise
    secured.settimeout(seconds)
    return secured


def _shake_hands(secured: ssl.SSLSocket) -> int:
    """The event that the handshake now waits for, or 0 once it is done."""
    try:
        _between_forks(secured.do_handshake)
    except ssl.SSLWantReadError:
        return selectors.EVENT_READ
    except ssl.SSLWantWriteError:
        return selectors.EVENT_WRITE
    return 0


def _between_forks(work: Callable[[], _Result]) -> _Result:
    # In Python 3.14, a signal handler's exception can come between a `with` and its block.
    try:
        _no_fork.acquire()
        return work()
    finally:
        try:  # noqa: SIM105  A handler could also run inside `suppress`.
            _no_fork.release()
        except RuntimeError:  # It was interrupted while it waited.
            pass
