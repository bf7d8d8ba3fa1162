"""What an application loses by putting all its requests on one connection."""

import random
import select
import socket
from collections.abc import Iterator, Sequence
from time import perf_counter
from typing import Any

import hiredis
from rig import resp
from scale.cluster import Node

from .rig import Rig, check
from .timing import Case, Cases, Timing
from .wire import Command, Wire, frames, parse

_CONNECTIONS = 192
_REQUESTS = 20_000


def one_connection(rig: Rig) -> Cases:
    """Cold rows from a store that is 20 ms away: one pipeline, beside 192 connections."""
    rows = rig.data.rows("order", 1000 + rig.size(2_000_000))
    rig.load(rows)
    rig.checkpoint()
    keys, now = sorted(rows), rig.varve("NOW")
    for mix in ("GETs", "mixed reads", "mixed reads and 7% writes"):
        commands = list(_draw(rig.data, mix, keys, now, 1 + rig.size(_REQUESTS)))
        expected = _without_timestamps(commands, rig.varve.pipeline(commands))
        timings = []
        for name, run in ((f"{mix} on one connection", _piped), (f"on {_CONNECTIONS}", _spread)):
            options = {"cache-disk": 0, "never-lead": True, "store-delay": "20ms", "threads": 1}
            node = Node(rig.directory, "distant", options)
            rig.cleanup.callback(node.kill)
            node.start()
            seconds, replies = run(node.address, commands)
            node.kill()
            check(name, _without_timestamps(commands, replies), expected)
            timings.append(Timing(name, seconds))
        yield Case(*timings)


def _draw(
    draw: random.Random, mix: str, keys: list[bytes], now: int, count: int
) -> Iterator[Command]:
    for number in range(count):
        key = draw.choice(keys)
        reads: list[Command] = [
            ["GET", key],
            ["MGET", *draw.choices(keys, k=3)],
            ["GETAT", now + number % 1000 - 999, key],
            ["RANGE", "LATEST", "FROM", key, "TO", keys[-1], "LIMIT", 10],
        ]
        if mix.endswith("writes") and draw.random() < 0.07:
            yield ["SET", f"note/{number}", number]
        else:
            yield reads[0] if mix == "GETs" else draw.choice(reads)


def _without_timestamps(commands: Sequence[Command], replies: list[Any]) -> list[Any]:
    pairs = zip(commands, replies, strict=True)
    return [reply[1:] if command[0] == "RANGE" else reply for command, reply in pairs]


def _piped(address: str, commands: Sequence[Command]) -> tuple[float, list[Any]]:
    wire, request = Wire(address), frames(commands)
    began = perf_counter()
    received = wire.exchange(request)
    return perf_counter() - began, parse(received)


def _spread(address: str, commands: Sequence[Command]) -> tuple[float, list[Any]]:
    """Each connection sends its next request when it has the reply to its last."""
    host, port = address.split(":")
    links = [socket.create_connection((host, int(port))) for _ in range(_CONNECTIONS)]
    readers = {link.fileno(): (link, hiredis.Reader()) for link in links}
    unsent = iter(enumerate([resp.frames([command]) for command in commands]))
    replies: list[Any] = [None] * len(commands)
    awaited: dict[int, int] = {}

    def send_next(link: socket.socket) -> None:
        if request := next(unsent, None):
            awaited[link.fileno()] = request[0]
            link.sendall(request[1])

    with select.epoll() as poller:
        began = perf_counter()
        for link in links:
            poller.register(link, select.EPOLLIN)
            send_next(link)
        while awaited:
            for descriptor, _ in poller.poll():
                link, reader = readers[descriptor]
                if not (piece := link.recv(120_000)):
                    raise ConnectionError("the server closed the connection")
                reader.feed(piece)
                if (reply := reader.gets()) is not False:
                    replies[awaited.pop(descriptor)] = reply
                    send_next(link)
        seconds = perf_counter() - began
    for link in links:
        link.close()
    return seconds, replies
