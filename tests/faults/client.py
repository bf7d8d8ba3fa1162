"""A RESP2 client that records every request and never resends one."""

import asyncio
import itertools
import random
from collections.abc import Callable
from typing import Any, NamedTuple

from rig.ports import PORT
from rig.resp import Failure, await_reply, frame, frames

from .history import (
    ABANDONED,
    LOST,
    SECOND,
    TIMEOUT,
    Call,
    Exchange,
    Recorder,
    Stall,
    now,
)

PASSWORD = "only-in-this-network-namespace"
# Longer than the longest pause and the time allowed for the largest value together.
PATIENCE_SECONDS = 50
# Keys are text in the history, with a character for each byte.
_ENCODING = "latin-1"

Word = str | bytes | int
_connection_ids = itertools.count()


class Request(NamedTuple):
    words: list[Word]
    # Makes the event to record. The reply is None after an error.
    event: Callable[[Call, Any], Exchange]


def _bytes_in(item: Any) -> int:
    if isinstance(item, list):
        return sum(map(_bytes_in, item))
    return len(item) if isinstance(item, bytes) else 0


class Client:
    """One connection at a time, to any of `nodes`, which are named by their addresses."""

    def __init__(self, recorder: Recorder, nodes: list[str]) -> None:
        self._recorder = recorder
        self._nodes = nodes
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._node = ""
        self._id = self._opened = 0
        self._login_pending = False

    def hang_up(self) -> None:
        if self._streams:
            self._streams[1].transport.abort()
        self._streams = None

    async def ask(self, request: Request) -> Any:
        return (await self.pipeline([request]))[0]

    async def pipeline(self, requests: list[Request]) -> list[Any]:
        """Waits for a node that takes the connection. Returns the recorded events."""
        reader, writer = self._streams or await self._connect()
        sent = turn = now()
        writer.write(frames((request.words for request in requests), _ENCODING))
        events: list[Exchange] = []

        def record(reply: Any) -> None:
            nonlocal turn
            request = requests[len(events)]
            moved = _bytes_in([request.words, reply])
            error, _, text = (reply.text if isinstance(reply, Failure) else "").partition(" ")
            call = Call(self._node, self._id, self._opened, sent, turn, now(), moved, error, text)
            turn = call.done
            events.append(request.event(call, None if call.error else reply))
            self._recorder.add(events[-1])

        failure = ABANDONED
        try:
            for _ in requests:
                async with asyncio.timeout(PATIENCE_SECONDS):
                    record(await self._next_reply(reader))
        except TimeoutError:
            failure = TIMEOUT
        except (OSError, asyncio.IncompleteReadError):
            failure = LOST
        finally:
            while len(events) < len(requests):
                self.hang_up()
                record(Failure(failure))
        return events

    async def _next_reply(self, reader: asyncio.StreamReader) -> Any:
        if self._login_pending:
            self._login_pending = False
            if (reply := await await_reply(reader, _ENCODING)) != "OK":
                return reply
        return await await_reply(reader, _ENCODING)

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while True:
            self._node = random.choice(self._nodes)
            self._opened = now()
            try:
                self._streams = await asyncio.open_connection(self._node, PORT)
            except OSError:
                await asyncio.sleep(random.uniform(0.05, 0.3))
                continue
            self._id = next(_connection_ids)
            # Not awaited, so that a paused node wakes to find fresh requests in its sockets.
            self._streams[1].write(frame("AUTH", PASSWORD))
            self._login_pending = True
            return self._streams


async def record_stalls(recorder: Recorder) -> None:
    """Records for ever when this process ran late, which is no fault of the node it asked."""
    beat = SECOND // 50
    while True:
        due = now() + beat
        await asyncio.sleep(beat / SECOND)
        if now() - due > 2 * beat:
            recorder.add(Stall(due, now()))
