"""The clients that read, write, scan and pin."""

import asyncio
import collections
import itertools
import random
from collections.abc import Awaitable, Callable

from . import commands
from .client import Client, Request
from .commands import Change
from .history import DOCUMENTS, RECEIPTS, ROWS, SECOND, Page, Read, Recorder, When, bounds, now

RETENTION = 2 * SECOND
CHECKPOINT_INTERVAL = SECOND // 2
# Rows that the load only writes, so that they are in no memory cache.
COLD = "cold/"
PIN_SECONDS = 15
WRITERS = 48
# A copy sent this long after the first is still well inside the token's 60 s.
LAST_COPY = 35 * SECOND
# As the manual tells a client to count a deadline on its own clock.
_LEAST_CLOCK_RATE = 0.95
_DEADLINE_SLACK = 3 * SECOND


async def scan(
    client: Client,
    when: When,
    span: tuple[str, str],
    limit: int,
    *,
    reverse: bool = False,
    keys_only: bool = False,
    between_pages: Callable[[], Awaitable[bool]],
) -> bool:
    """Goes on at another node after an error. Says whether it got to the end."""
    after, before = span
    while await between_pages():
        page: Page = await client.ask(commands.page(when, after, before, reverse, keys_only, limit))
        if page.call.error == "TOOOLD":
            break
        if page.call.error or random.random() < 0.1:
            client.hang_up()
        if page.call.error:
            continue
        if page.next is None:
            return True
        when = page.ts
        after, before = (after, page.next) if reverse else (page.next, before)
    return False


def row_key() -> str:
    """Most requests go to a few keys. The rest are often in a checkpoint only."""
    return f"{ROWS}{random.randrange(random.choice((8, 64, 3000))):04}"


def _document_key() -> str:
    return f"{DOCUMENTS}{random.randrange(24):02}"


def _value(key: str) -> bytes:
    if key.startswith(DOCUMENTS):
        return random.randbytes(int(2 ** random.uniform(12, 20.5)))
    return b"" if random.random() < 0.02 else random.randbytes(random.randrange(8, 300))


class Load:
    def __init__(self, recorder: Recorder, nodes: list[str], name: str) -> None:
        self.tasks = asyncio.TaskGroup()
        self._recorder = recorder
        self._nodes = nodes
        self._tokens = (f"{name}-{number:08}" for number in itertools.count())
        self._newest_ts = 0
        self._versions: collections.deque[int] = collections.deque(maxlen=200)

    def repeat(self, act: Callable[[Client], Awaitable[None]], gap_seconds: float) -> None:
        """Starts a client that acts again and again, and now and then moves to another node."""

        async def loop(client: Client) -> None:
            while True:
                await asyncio.sleep(random.expovariate(1 / gap_seconds))
                await act(client)
                if random.random() < 0.02:
                    client.hang_up()

        self.tasks.create_task(loop(Client(self._recorder, self._nodes)))

    def start_readers(self, count: int, gap_seconds: float) -> None:
        for _ in range(count):
            # A few slow readers send their next request well into each fault.
            self.repeat(self.read, gap_seconds * random.choice((1, 1, 1, 8)))

    def start_writers(self) -> None:
        for _ in range(WRITERS):
            self.repeat(self.write, 0.12)
        for _ in range(6):
            self.repeat(self.pipeline, 0.3)
        for _ in range(3):
            self.repeat(self.scan, 0.2)
        self.repeat(self.pinned_scan, 3)
        for _ in range(3):
            self.repeat(self.write_with_deadline, 0.2)

    def _when(self) -> When:
        """Past timestamps lie on both sides of the horizon, and on and just before commits."""
        kind = random.random()
        if kind < 0.4 or not self._versions:
            return "LATEST"
        if kind < 0.65:
            return "RECENT"
        if kind < 0.8:
            return random.choice(self._versions) - random.randrange(2)
        return self._newest_ts - random.randrange(2 * RETENTION)

    def _note(self, read: Read) -> None:
        self._newest_ts = max(self._newest_ts, read.ts)
        self._versions.extend(version for _, _, version in read.rows[:1] if version)

    async def read(self, client: Client) -> None:
        key = _document_key if random.random() < 0.005 else row_key
        requests = [
            commands.get(self._when(), [key() for _ in range(random.choice((1, 1, 1, 3)))])
            for _ in range(random.choice((1, 1, 1, 3)))
        ]
        for read in await client.pipeline(requests):
            self._note(read)

    async def write(self, client: Client) -> None:
        """Reads some keys, perhaps long ago, and pipelines writes that rest on what it saw."""
        keys = list({row_key() for _ in range(3)})
        keys += [_document_key()] * (random.random() < 0.04)
        seen: Read = await client.ask(commands.get(self._when(), keys))
        self._note(seen)
        versions = {key: version for key, _, version in seen.rows}
        writes = []
        for _ in range(random.choice((1, 1, 3))):
            chosen = random.sample(keys, random.randint(1, min(2, len(keys))))
            changes = [c for key in chosen for c in _changes(key, versions.get(key, 0))]
            read_at = seen.ts if random.random() < 0.3 else 0
            writes.append(commands.commit(next(self._tokens), changes, read_at))
        first_sent = now()
        if random.random() < 0.05:
            delay = random.choice((0, 0.001, 0.5, random.uniform(0, LAST_COPY / SECOND)))
            self.tasks.create_task(self._copy(writes[0], first_sent, delay))
        replies = await client.pipeline([*writes, commands.get("RECENT", keys[:1])])
        for write, reply in zip(writes, replies, strict=False):
            # The others stay in doubt, to show what becomes of a write that is sent only once.
            if reply.call.error not in ("", "CONFLICT", "TOOOLD") and random.random() < 0.5:
                self.tasks.create_task(self._copy(write, first_sent, random.uniform(0, 3)))

    async def write_with_deadline(self, client: Client) -> None:
        """The deadline may be past, near, or outlast a short fault."""
        key = row_key()
        seen: Read = await client.ask(commands.get("LATEST", [key]))
        if seen.call.error:
            return
        left = random.choice((0, SECOND // 50, SECOND // 2, 2 * SECOND, 6 * SECOND))
        write = commands.with_deadline(
            commands.commit(next(self._tokens), [("PUT", key, _value(key))]),
            random.choice(("MAXTS", "MAXTS", "NOTAFTER")),
            seen.ts + left,
            passed=seen.call.done + int(left / _LEAST_CLOCK_RATE) + _DEADLINE_SLACK,
        )
        if random.random() < 0.1:
            self.tasks.create_task(self._copy(write, now(), random.uniform(0, 8)))
        await client.ask(write)

    async def _copy(self, write: Request, first_sent: int, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        if now() < first_sent + LAST_COPY:
            client = Client(self._recorder, self._nodes)
            await client.ask(write)
            client.hang_up()

    async def pipeline(self, client: Client) -> None:
        key = "own/" + next(self._tokens)
        steps = []
        for verb in random.choices(("PUT", "INSERT", "UPDATE", "DELETE", "LATEST", "RECENT"), k=8):
            if verb in ("LATEST", "RECENT"):
                steps.append(commands.read_step(verb, key))
            else:
                # A large value takes a slower path, which must not change the order.
                value = _value(DOCUMENTS)[:70_000] if random.random() < 0.03 else _value(key)
                steps.append(commands.write_step(verb, key, None if verb == "DELETE" else value))
        await client.pipeline(
            [*steps, commands.read_step("LATEST", key), commands.write_step("DELETE", key, None)]
        )

    async def scan(self, client: Client, when: When | None = None) -> None:
        """A slow scan, which crosses pickups and, with no pin, runs into the horizon."""
        receipts = RECEIPTS + next(self._tokens)[:-3]
        prefix, limit = random.choice(
            ((ROWS, 100), (ROWS, 400), (ROWS + "00", 1), (receipts, 20), (DOCUMENTS, 2))
        )
        give_up = now() + PIN_SECONDS * SECOND // 2

        async def dawdle() -> bool:
            await asyncio.sleep(random.uniform(0, 0.2))
            return now() < give_up

        await scan(
            client,
            when or self._when(),
            bounds(prefix),
            limit,
            reverse=random.random() < 0.5,
            keys_only=random.random() < 0.2,
            between_pages=dawdle,
        )

    async def pinned_scan(self, client: Client) -> None:
        """Holds one pin at a time, so that the horizon moves in between."""
        pin = await client.ask(commands.pin(self._when(), PIN_SECONDS))
        if pin.call.error:
            client.hang_up()
            return
        while now() < pin.call.sent + 2 * RETENTION:
            await self.scan(client, pin.ts)
        if random.random() < 0.9:
            await client.ask(commands.unpin(pin.id))


def _changes(key: str, version: int) -> list[Change]:
    fitting = ("UPDATE", "UPDATE", "DELETE") if version else ("INSERT",) * 3
    verb = random.choice((*fitting, *fitting, "PUT", "DEL", "INSERT", "UPDATE", "CHECK"))
    check: Change = ("CHECK", key, version)
    if verb == "CHECK":
        return [check]
    change: Change = (verb, key, None if verb in ("DELETE", "DEL") else _value(key))
    return [check, change] if random.random() < 0.25 else [change]
