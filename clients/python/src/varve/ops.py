"""The ops that Client.commit takes. Each is judged against the newest committed state."""

from datetime import datetime, timedelta
from typing import NewType

from .values import Data, Expiry, Word, expiry_millis, expiry_words

Op = NewType("Op", tuple[Word, ...])


def put(key: Data, value: Data, *, expires: Expiry | None = None) -> Op:
    return Op(("PUT", key, value, *expiry_words(expires)))


def insert(key: Data, value: Data, *, expires: Expiry | None = None) -> Op:
    """The key must be absent."""
    return Op(("INSERT", key, value, *expiry_words(expires)))


def update(key: Data, value: Data, *, expires: Expiry | None = None) -> Op:
    """The key must be present."""
    return Op(("UPDATE", key, value, *expiry_words(expires)))


def delete(key: Data) -> Op:
    """The key must be present."""
    return Op(("DELETE", key))


def discard(key: Data) -> Op:
    """Deletes the key if it is present."""
    return Op(("DEL", key))


def expire(key: Data, expires: timedelta | datetime) -> Op:
    """The key must be present. It keeps its value, and gets a new version."""
    name = "PEXPIREAT" if isinstance(expires, datetime) else "PEXPIRE"
    return Op((name, key, expiry_millis(expires)))


def persist(key: Data) -> Op:
    """The key must be present. It will no longer expire."""
    return Op(("PERSIST", key))


def increment(key: Data, amount: int = 1, *, expires: Expiry | None = None) -> Op:
    """Adds to a decimal integer, or to 0. Any other value, or an overflow, refuses the commit.

    Without `expires`, the key keeps its expiry.
    """
    return Op(("INCRBY", key, amount, *expiry_words(expires)))


def check(key: Data, version: int) -> Op:
    """Writes nothing. The key must have this version, where 0 means absent."""
    return Op(("CHECK", key, version))
