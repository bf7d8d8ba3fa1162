"""A request's bytes, in the slices that it is sent in."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from ._connection import SLICE_BYTES
from .values import Word

Deadline = Callable[[], int]  # Gives a write's NOTAFTER or MAXTS.


def pack(
    connection: Any, words: Sequence[Word], deadline: Deadline | None
) -> Iterator[memoryview | bytes]:
    """A deadline is chosen once all slices but the last have left, which may take any time."""
    if deadline is None:
        yield from _in_slices(connection.pack_command(*words))
        return
    # redis-py packs only whole requests, and this one lacks its last word.
    words = (*words, connection.deadline_word)
    known = [_bulk(bytes(connection.encoder.encode(word))) for word in words]
    *slices, last = _in_slices([b"".join([b"*%d\r\n" % (len(known) + 1), *known])])
    if slices:
        yield from slices
        connection.await_departure()
    yield bytes(last) + _bulk(b"%d" % deadline())


def _bulk(word: bytes) -> bytes:
    return b"$%d\r\n%b\r\n" % (len(word), word)


def _in_slices(pieces: Iterable[bytes | memoryview]) -> Iterator[memoryview]:
    """A socket's timeout is for a whole `sendall`, and must end only a silence."""
    for piece in map(memoryview, pieces):
        for start in range(0, len(piece), SLICE_BYTES):
            yield piece[start : start + SLICE_BYTES]
