"""RESP's framing of requests, and one parser of replies for blocking and asyncio callers.

A simple string comes back as str, a bulk string as bytes, an error as Failure and a null as None.
"""

import asyncio
from collections.abc import Generator, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, BinaryIO

# The parser yields the number of bytes that it needs next, or this for a line.
_LINE = 0


@dataclass(frozen=True)
class Failure:
    """An error reply."""

    text: str

    @property
    def word(self) -> str:
        return self.text.partition(" ")[0]


def frames(commands: Iterable[Sequence[object]], encoding: str = "utf-8") -> bytes:
    """A word that is not bytes is sent as its text."""
    parts = []
    for command in commands:
        parts.append(b"*%d\r\n" % len(command))
        for word in command:
            data = word if isinstance(word, bytes) else str(word).encode(encoding)
            parts.append(b"$%d\r\n%b\r\n" % (len(data), data))
    return b"".join(parts)


def frame(*words: object) -> bytes:
    return frames([words])


def read_reply(stream: BinaryIO, encoding: str, transcript: bytearray | None = None) -> Any:
    """Reads RESP2 or RESP3. Raises ConnectionResetError if the stream ends first."""
    parser = _parse(encoding, resp3=True)
    size = next(parser)
    try:
        while True:
            data = stream.read(size) if size else stream.readline()
            if len(data) < size or not (size or data.endswith(b"\r\n")):
                raise ConnectionResetError("the connection closed")
            if transcript is not None:
                transcript += data
            size = parser.send(data)
    except StopIteration as end:
        return end.value


async def await_reply(stream: asyncio.StreamReader, encoding: str) -> Any:
    """Reads RESP2 alone. Raises asyncio.IncompleteReadError if the stream ends first."""
    parser = _parse(encoding, resp3=False)
    size = next(parser)
    try:
        while True:
            data = await (stream.readexactly(size) if size else stream.readuntil(b"\r\n"))
            size = parser.send(data)
    except StopIteration as end:
        return end.value


def _parse(encoding: str, resp3: bool) -> Generator[int, bytes, Any]:
    line = yield _LINE
    kind, rest = line[:1], line[1:-2]
    if kind == b":":
        return int(rest)
    if kind in b"$*" and rest == b"-1":
        return None
    if kind == b"$" or (resp3 and kind == b"="):
        data = yield int(rest) + 2
        if not data.endswith(b"\r\n"):
            raise ValueError(f"a string is longer than its header says: {line!r}")
        return data[:-2]
    if kind == b"*" or (resp3 and kind == b"%"):
        items = []
        for _ in range(int(rest) * (1 if kind == b"*" else 2)):
            items.append((yield from _parse(encoding, resp3)))
        return items if kind == b"*" else dict(zip(items[::2], items[1::2], strict=True))
    if kind == b"+":
        return rest.decode(encoding)
    if kind == b"-":
        return Failure(rest.decode(encoding))
    if resp3 and kind == b"_":
        return None
    raise ValueError(f"not RESP{3 if resp3 else 2}: {line!r}")
