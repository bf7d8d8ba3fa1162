"""The client for asyncio. It runs the plain client's calls in threads, so it behaves the same.

>>> async with await varve.aio.connect("127.0.0.1:7400") as db:
...     await db.put("shipment/7", "loaded")
"""

import asyncio
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from . import client, snapshot
from ._feed import ChangePage, Feed
from .values import Data, KeyRange, When

_P = ParamSpec("_P")
_Plain = TypeVar("_Plain", bound=client.Client | snapshot.Snapshot)
_T = TypeVar("_T")

# A client makes this many calls at once, and later ones wait their turn.
_MOST_CALLS = 256
# A scan takes this many rows from its thread at a time.
_ROWS_AT_ONCE = 1000


class _Threaded(Generic[_Plain]):
    def __init__(self, plain: _Plain, threads: ThreadPoolExecutor) -> None:
        self.plain = plain
        self.threads = threads

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await _run(self.threads, self.plain.close, lasting=True)


async def _run(threads: ThreadPoolExecutor, call: Callable[[], _T], *, lasting: bool) -> _T:
    """If it is cancelled, a call that has not begun is dropped. One that is `lasting` is awaited.

    A write that was left to its thread could land on a later one of the same task.
    """
    job = threads.submit(call)
    try:
        return await asyncio.wrap_future(job)
    except asyncio.CancelledError:
        if lasting and not job.cancel():
            await _outwait(asyncio.wrap_future(job))
        raise


async def _outwait(job: "asyncio.Future[Any]") -> None:
    while not job.done():
        try:
            await asyncio.wait([job])
        except asyncio.CancelledError:
            continue
    job.exception()  # Or asyncio would log that nobody had asked for it.


def _twin(
    method: Callable[Concatenate[_Plain, _P], _T], *, lasting: bool = True
) -> Callable[Concatenate[_Threaded[_Plain], _P], Coroutine[Any, Any, _T]]:
    @functools.wraps(method)
    async def twin(self: _Threaded[_Plain], /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        call = functools.partial(method, self.plain, *arguments, **options)
        return await _run(self.threads, call, lasting=lasting)

    return twin


def _scan_twin(
    method: Callable[Concatenate[snapshot.Snapshot, _P], Iterator[_T]],
) -> Callable[Concatenate["Snapshot", _P], AsyncIterator[_T]]:
    @functools.wraps(method)
    async def scan(
        self: "Snapshot", /, *arguments: _P.args, **options: _P.kwargs
    ) -> AsyncIterator[_T]:
        rows = method(self.plain, *arguments, **options)
        while some := await _run(
            self.threads, lambda: list(itertools.islice(rows, _ROWS_AT_ONCE)), lasting=False
        ):
            for row in some:
                yield row

    return scan


class Snapshot(_Threaded[snapshot.Snapshot]):
    """As `varve.Snapshot`. Iterate over `scan` with `async for`."""

    @property
    def ts(self) -> int:
        return self.plain.ts

    get = _twin(snapshot.Snapshot.get, lasting=False)
    get_many = _twin(snapshot.Snapshot.get_many, lasting=False)
    scan = _scan_twin(snapshot.Snapshot.scan)


class Client(_Threaded[client.Client]):
    """As `varve.Client`, with each method awaited. Tasks may share it."""

    async def snapshot(self, at: When = "LATEST", *, pin_seconds: int = 60) -> Snapshot:
        pin = functools.partial(self.plain.snapshot, at, pin_seconds=pin_seconds)
        return Snapshot(await _run(self.threads, pin, lasting=False), self.threads)

    async def follow(
        self,
        since: When | None = None,
        keys: KeyRange | None = None,
        *,
        cursor: Data | None = None,
        limit: int = 16_000,
        keys_only: bool = False,
        with_old: bool = False,
    ) -> AsyncIterator[ChangePage]:
        """As `varve.Client.follow`, but its place is fixed when the first page is asked for."""
        feed = Feed(self.plain._session, keys or KeyRange(), limit, keys_only, with_old)
        # With empty pages, a thread that is left behind soon ends.
        pages = await _run(self.threads, lambda: feed.poll(since, cursor), lasting=True)
        while True:
            page = await _run(self.threads, pages.__next__, lasting=False)
            if page.changes:
                yield page

    now = _twin(client.Client.now, lasting=False)
    get = _twin(client.Client.get, lasting=False)
    get_many = _twin(client.Client.get_many, lasting=False)
    range = _twin(client.Client.range, lasting=False)
    history = _twin(client.Client.history, lasting=False)
    digest = _twin(client.Client.digest, lasting=False)
    changes = _twin(client.Client.changes, lasting=False)
    ttl = _twin(client.Client.ttl, lasting=False)
    cursor_get = _twin(client.Client.cursor_get, lasting=False)
    cursors = _twin(client.Client.cursors, lasting=False)
    indexes = _twin(client.Client.indexes, lasting=False)
    pins = _twin(client.Client.pins, lasting=False)
    nodes = _twin(client.Client.nodes, lasting=False)
    info = _twin(client.Client.info, lasting=False)
    config_get = _twin(client.Client.config_get, lasting=False)
    checkpoint = _twin(client.Client.checkpoint, lasting=False)
    purge = _twin(client.Client.purge, lasting=False)

    put = _twin(client.Client.put)
    insert = _twin(client.Client.insert)
    update = _twin(client.Client.update)
    delete = _twin(client.Client.delete)
    expire = _twin(client.Client.expire)
    persist = _twin(client.Client.persist)
    commit = _twin(client.Client.commit)
    cursor_set = _twin(client.Client.cursor_set)
    cursor_delete = _twin(client.Client.cursor_delete)
    create_index = _twin(client.Client.create_index)
    drop_index = _twin(client.Client.drop_index)
    pin = _twin(client.Client.pin)
    repin = _twin(client.Client.repin)
    unpin = _twin(client.Client.unpin)
    step_down = _twin(client.Client.step_down)
    config_set = _twin(client.Client.config_set)
    execute = _twin(client.Client.execute)


def _connect_twin(method: Callable[_P, client.Client]) -> Callable[_P, Coroutine[Any, Any, Client]]:
    @functools.wraps(method)
    async def connect(*arguments: _P.args, **options: _P.kwargs) -> Client:
        threads = ThreadPoolExecutor(_MOST_CALLS, "varve")
        call = functools.partial(method, *arguments, **options)
        return Client(await _run(threads, call, lasting=False), threads)

    return connect


connect = _connect_twin(client.connect)
