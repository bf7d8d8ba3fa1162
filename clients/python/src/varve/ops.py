"""The ops that Client.commit takes. Each is judged against the newest committed state."""

from typing import NewType

from .values import Data, Word

Op = NewType("Op", tuple[Word, ...])


def put(key: Data, value: Data) -> Op:
    return Op(("PUT", key, value))


def insert(key: Data, value: Data) -> Op:
    """The key must be absent."""
    return Op(("INSERT", key, value))


def update(key: Data, value: Data) -> Op:
    """The key must be present."""
    return Op(("UPDATE", key, value))


def delete(key: Data) -> Op:
    """The key must be present."""
    return Op(("DELETE", key))


def discard(key: Data) -> Op:
    """Deletes the key if it is present."""
    return Op(("DEL", key))


def check(key: Data, version: int) -> Op:
    """Writes nothing. The key must have this version, where 0 means absent."""
    return Op(("CHECK", key, version))
