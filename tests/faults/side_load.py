"""Clients of the plain Redis commands, the rarer commands and the largest values."""

import asyncio
import itertools
import random

from . import commands, plain_commands
from .client import Client
from .history import DOCUMENTS, MIB, ROWS, SECOND, now
from .load import COLD, Load, row_key

ACCOUNTS = [f"account/{number}" for number in range(8)]
_HUGE = DOCUMENTS + "huge"
_tokens = (f"side-{number:06}" for number in itertools.count())


def start(load: Load) -> None:
    for act in (_count, _transfer, _transfer_watched):
        for _ in range(3):
            load.repeat(act, 0.25)
    for act in (_read_plainly, _read_history):
        for _ in range(2):
            load.repeat(act, 0.15)
    load.repeat(_list_keys, 0.3)
    load.repeat(_compare_digests, 0.5)
    load.repeat(_demand_checkpoint, 2)
    load.repeat(_renew_pin, 8)
    load.repeat(_move_huge_value, 5)
    load.repeat(_write_cold_rows, 0.3)


def _counter() -> str:
    """A new one every few seconds, since each increment in doubt excuses one more."""
    return f"counter/{now() // (5 * SECOND)}"


async def _count(client: Client) -> None:
    key = _counter()
    choices = (plain_commands.increment(key), plain_commands.read_counter(key))
    await client.pipeline(random.choices(choices, (2, 1), k=random.choice((1, 1, 4))))


async def _transfer(client: Client) -> None:
    payer, payee = random.sample(ACCOUNTS, 2)
    amount = random.randint(1, 1000)
    await client.pipeline(
        plain_commands.transaction(
            _counter(), [["DECRBY", payer, amount], ["INCRBY", payee, amount]]
        )
    )


async def _transfer_watched(client: Client) -> None:
    """Sets balances from what it read, so the total changes if WATCH misses a write."""
    pair = random.sample(ACCOUNTS, 2)
    watch, read = await client.pipeline(
        [plain_commands.plain("WATCH", *pair), plain_commands.balances(pair, whole=False)]
    )
    if watch.call.error or read.call.error:
        client.hang_up()
        return
    await asyncio.sleep(random.choice((0, 0, 0.1, 0.5)))
    amount = random.randint(1, 1000)
    await client.pipeline(
        plain_commands.transaction(
            _counter(),
            [
                ["SET", pair[0], read.amounts[0] - amount],
                ["SET", pair[1], read.amounts[1] + amount],
            ],
        )
    )


async def _read_plainly(client: Client) -> None:
    await client.pipeline(
        random.choice(
            (
                [plain_commands.balances(ACCOUNTS, whole=True)],
                plain_commands.balances_one_by_one(ACCOUNTS),
                [plain_commands.values([row_key() for _ in range(4)])],
            )
        )
    )


async def _list_keys(client: Client) -> None:
    """One SCAN iteration over the keys that come and go most, slow enough for some to do so."""
    prefix = ROWS + "00"
    first = page = await client.ask(plain_commands.scan(prefix, 0, None))
    while page.cursor:
        await asyncio.sleep(random.uniform(0, 0.1))
        page = await client.ask(plain_commands.scan(prefix, page.cursor, (first.call, page.keys)))


async def _read_history(client: Client) -> None:
    await client.ask(commands.versions(row_key(), random.choice((1, 3, 1000, 1000))))


async def _compare_digests(client: Client) -> None:
    digest = await client.ask(commands.digest("LATEST", ROWS))
    client.hang_up()
    if not digest.call.error:
        await asyncio.sleep(random.uniform(0, 1))
        await client.ask(commands.digest(digest.ts, ROWS))


async def _demand_checkpoint(client: Client) -> None:
    await client.ask(commands.checkpoint())


async def _renew_pin(client: Client) -> None:
    """Keeps a pin for longer than it was first given, and renews it again once it is gone."""
    pin = await client.ask(commands.pin("LATEST", 2))
    if pin.call.error:
        return
    for _ in range(3):
        await asyncio.sleep(1)
        if (await client.ask(commands.repin(pin.id, 2))).call.error:
            return
        client.hang_up()
        await client.ask(commands.get(pin.ts, [row_key()]))
    if random.random() < 0.5:
        await client.ask(commands.unpin(pin.id))
    else:
        await asyncio.sleep(4)
    await client.ask(commands.repin(pin.id, 2))


async def _write_cold_rows(client: Client) -> None:
    """The values are small enough to stay in tables, which compaction soon replaces."""
    keys = (f"{COLD}{number:03}" for number in random.sample(range(512), 32))
    puts: list[commands.Change] = [("PUT", key, random.randbytes(3000)) for key in keys]
    await client.ask(commands.commit(next(_tokens), puts))


async def _move_huge_value(client: Client) -> None:
    """Deletes it soon, since a store that is mostly live data is seldom compacted."""
    size = 64 * MIB if random.random() < 0.02 else int(MIB * 2 ** random.uniform(0.6, 4))
    await client.ask(commands.commit(next(_tokens), [("PUT", _HUGE, random.randbytes(size))]))
    for _ in range(2):
        client.hang_up()
        await client.ask(commands.get("LATEST", [_HUGE]))
        await asyncio.sleep(0.5)
    await client.ask(commands.commit(next(_tokens), [("DEL", _HUGE, None)]))
