"""The faults. They are dealt from a shuffled deck, so a short run meets every kind."""

import asyncio
import contextlib
import random
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals
from typing import NamedTuple

from rig.ports import PORT

from . import commands, network
from .client import Client
from .cluster import Cluster
from .history import SECOND, Fault, bounds, now
from .load import COLD
from .stores import Disk, Minio

Effect = contextlib.AbstractAsyncContextManager[None]
BOTH_WAYS = ("input", "output")
# Past the 5 s after which a node must refuse to call itself fresh.
LONG = (6.5, 8.0)
# Past the 10 s for which collection waits for a node that holds an old checkpoint.
VERY_LONG = (11.0, 12.0)
# On both sides of the lease.
SHORT = (0.1, 1.5)


class Kind(NamedTuple):
    name: str
    victims: Callable[[], list[str]]
    effect: Callable[[list[str]], Effect]
    seconds: tuple[float, float]
    # Whether another node may be killed, paused or made leader meanwhile.
    overlaps: bool = True


def _to_store(effect: Callable[[], Effect], _nodes: list[str]) -> Effect:
    return effect()


class Nemesis:
    def __init__(self, cluster: Cluster, disk: Disk | None, minio: Minio | None, seed: int) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._started = now()
        self.count = 0
        leader, follower, anyone, everyone = self._leader, self._follower, self._anyone, self._all
        kill, terminate = partial(self._stop, SIGKILL), partial(self._stop, SIGTERM)
        self._quick = [
            Kind("kill", anyone, kill, SHORT),
            Kind("pause", anyone, self._pause, SHORT),
            Kind("stepdown", anyone, self._stepdown, (0, 0)),
        ]
        self.kinds = [
            *self._quick,
            Kind("kill-leader", leader, kill, SHORT),
            Kind("kill-all", everyone, kill, SHORT, overlaps=False),
            Kind("terminate-leader", leader, terminate, SHORT),
            Kind("pause-leader", leader, self._pause, SHORT),
            Kind("pause-leader-long", leader, self._pause, LONG),
            Kind("pause-follower-long", follower, self._pause, VERY_LONG),
            Kind("pause-and-wipe", follower, self._pause_and_wipe, VERY_LONG),
            Kind("wipe-cache", anyone, self._wipe_cache, (0, 0)),
            Kind("roll-back-cache", anyone, self._roll_back_cache, (0, 0)),
            Kind("split", self._minority, partial(self._cut, BOTH_WAYS), (1, 3)),
            Kind("one-way", anyone, self._cut_one_way, (1, 3)),
            Kind("cut-off-follower", follower, partial(self._cut, BOTH_WAYS), LONG, overlaps=False),
            Kind("cut-off-leader", leader, self._cut_off_leader, (0.5, 1), overlaps=False),
        ]
        if store := minio or disk:
            stall = partial(_to_store, store.frozen)
            self.kinds.append(Kind("stall-store", list, stall, (3, 7), overlaps=False))
        if disk:
            fill = partial(_to_store, partial(disk.full, greedy=True))
            self.kinds.append(Kind("fill-store", list, fill, (2, 5), overlaps=False))
        if minio:
            self.kinds.append(Kind("lose-store", anyone, self._lose_store, (1, 4)))
            self.kinds.append(Kind("strand-leader", leader, self._strand, LONG, overlaps=False))
        elif disk:
            # MinIO refuses writes before its disk is full, so the ballast overshoots the reserve.
            fill = partial(_to_store, partial(disk.full, greedy=False))
            self.kinds.append(Kind("fill-once", list, fill, LONG, overlaps=False))
            power_cut = partial(self._power_cut, disk)
            self.kinds.append(Kind("power-cut", everyone, power_cut, (0, 0), overlaps=False))

    def keep_only(self, names: list[str]) -> None:
        """`names` may include a fault that is in no deck, since only a planted bug ends it."""
        parking = Kind("park-and-wipe", self._follower, self._park_and_wipe, (0, 0), overlaps=False)
        self.kinds = [kind for kind in (*self.kinds, parking) if kind.name in names]

    def deal(self) -> Iterator[Kind]:
        while True:
            yield from self._random.sample(self.kinds, len(self.kinds))

    async def strike(self, kind: Kind) -> None:
        """Returns once the fault is over and the cluster serves again."""
        victims = kind.victims()
        faults: list[Awaitable[None]] = [self._inflict(kind, victims, 0)]
        if kind.overlaps and self._random.random() < 0.3:
            other = self._random.choice([n for n in self._cluster.nodes if n not in victims])
            delay = self._random.uniform(0, 1)
            faults.append(self._inflict(self._random.choice(self._quick), [other], delay))
        await asyncio.gather(*faults)
        await self._cluster.recover()
        await asyncio.sleep(self._random.uniform(0.3, 1.5))

    async def _inflict(self, kind: Kind, victims: list[str], delay_seconds: float) -> None:
        seconds = self._random.uniform(*kind.seconds)
        await asyncio.sleep(delay_seconds)
        self.count += 1
        start = now()
        print(f"{(start - self._started) / SECOND:7.1f} s  {kind.name}", *victims, flush=True)
        effective = end = start
        try:
            async with kind.effect(victims):
                effective = now()
                await asyncio.sleep(seconds)
                end = now()
        finally:
            self._cluster.recorder.add(Fault(kind.name, victims, start, effective, end, now()))

    def _all(self) -> list[str]:
        return self._cluster.nodes

    def _leader(self) -> list[str]:
        return [self._cluster.leader()]

    def _others(self, nodes: list[str]) -> list[str]:
        return [node for node in self._all() if node not in nodes]

    def _follower(self) -> list[str]:
        return [self._random.choice(self._others(self._leader()))]

    def _anyone(self) -> list[str]:
        return [self._random.choice(self._all())]

    def _minority(self) -> list[str]:
        return self._random.sample(self._all(), len(self._all()) // 2)

    def _stop(self, how: Signals, nodes: list[str]) -> Effect:
        return self._cluster.stopped(nodes, how)

    @contextlib.asynccontextmanager
    async def _pause(self, nodes: list[str]) -> AsyncIterator[None]:
        async with self._cluster.outage(nodes, restarted=False):
            await self._cluster.pause(nodes)
            yield
            self._cluster.send_signal(nodes, SIGCONT)

    @contextlib.asynccontextmanager
    async def _pause_and_wipe(self, nodes: list[str]) -> AsyncIterator[None]:
        """The node wakes to scans of a checkpoint whose tables are in no cache, nor the store."""
        clients = [Client(self._cluster.recorder, nodes) for _ in range(4)]
        for client in clients:
            seen = await client.ask(commands.get("RECENT", [COLD]))
        scan = commands.page(seen.ts or "RECENT", *bounds(COLD), False, False, 1000)
        async with self._pause(nodes):
            scans = asyncio.gather(*(client.ask(scan) for client in clients))
            yield
            await self._wipe_every_cache()
        await scans
        for client in clients:
            client.hang_up()

    @contextlib.asynccontextmanager
    async def _park_and_wipe(self, nodes: list[str]) -> AsyncIterator[None]:
        """The node keeps a checkpoint with cold rows, until a scan fails on a collected table."""
        ask = partial(self._cluster.insist, nodes[0])
        scan = commands.page("RECENT", *bounds(COLD), False, False, 1000)
        while not (seen := await ask(scan)).rows:
            await asyncio.sleep(0.1)
        while (await ask(commands.info())).checkpoint_ts < seen.ts:
            await asyncio.sleep(0.1)
        client = Client(self._cluster.recorder, nodes)
        with self._cluster.parked(nodes[0], "pickup.loaded"):
            while "is missing" not in (await client.ask(scan)).call.message:
                await asyncio.sleep(0.5)
                await self._wipe_every_cache()
            yield
        client.hang_up()

    async def _wipe_every_cache(self) -> None:
        for cache in map(self._cluster.cache, self._all()):
            await asyncio.to_thread(shutil.rmtree, cache, ignore_errors=True)

    @contextlib.asynccontextmanager
    async def _stepdown(self, nodes: list[str]) -> AsyncIterator[None]:
        client = Client(self._cluster.recorder, nodes)
        successor = self._follower() if self._random.random() < 0.5 else []
        await client.ask(commands.stepdown(successor))
        client.hang_up()
        yield

    @contextlib.asynccontextmanager
    async def _wipe_cache(self, nodes: list[str]) -> AsyncIterator[None]:
        """First under the running node, and then across a restart."""
        cache = self._cluster.cache(nodes[0])
        await asyncio.to_thread(shutil.rmtree, cache, ignore_errors=True)
        await asyncio.sleep(1)
        async with self._cluster.stopped(nodes, SIGKILL):
            await asyncio.to_thread(shutil.rmtree, cache, ignore_errors=True)
            yield

    @contextlib.asynccontextmanager
    async def _roll_back_cache(self, nodes: list[str]) -> AsyncIterator[None]:
        cache = self._cluster.cache(nodes[0])
        old = cache.with_name("old")
        old.mkdir()
        # The node goes on evicting while its files are copied.
        with contextlib.suppress(shutil.Error, FileNotFoundError):
            await asyncio.to_thread(shutil.copytree, cache, old, dirs_exist_ok=True)
        await asyncio.sleep(1.5)
        async with self._cluster.stopped(nodes, SIGKILL):
            await asyncio.to_thread(shutil.rmtree, cache, ignore_errors=True)
            old.rename(cache)
            yield

    @contextlib.asynccontextmanager
    async def _cut(self, hooks: tuple[str, ...], nodes: list[str]) -> AsyncIterator[None]:
        """Parts these nodes from the others. Clients and the store still reach them."""
        async with contextlib.AsyncExitStack() as rules:
            for node in nodes:
                for hook in hooks:
                    match = network.peers(self._others(nodes), hook)
                    await rules.enter_async_context(network.dropping(node, hook, match))
            yield

    def _cut_one_way(self, nodes: list[str]) -> Effect:
        return self._cut((self._random.choice(BOTH_WAYS),), nodes)

    @contextlib.asynccontextmanager
    async def _cut_off_leader(self, nodes: list[str]) -> AsyncIterator[None]:
        """Lasts until the leader is replaced, or until that is well overdue."""
        async with self._cut(self._random.choice((BOTH_WAYS, ("input",), ("output",))), nodes):
            overdue = now() + 12 * SECOND
            while self._leader() == nodes and now() < overdue:
                await asyncio.sleep(0.1)
            yield

    def _lose_store(self, nodes: list[str]) -> Effect:
        """Only the replies are lost, so the node's last requests still land."""
        return network.dropping(nodes[0], "input", f"tcp sport {network.STORE_PORT}")

    @contextlib.asynccontextmanager
    async def _strand(self, nodes: list[str]) -> AsyncIterator[None]:
        """Only clients reach it, so nothing but its own clock can tell it that it is stale."""
        async with (
            network.dropping(nodes[0], "output", f"tcp sport != {PORT}"),
            network.dropping(nodes[0], "input", f"tcp dport != {PORT}"),
        ):
            yield

    @contextlib.asynccontextmanager
    async def _power_cut(self, disk: Disk, nodes: list[str]) -> AsyncIterator[None]:
        """The nodes are frozen first, so that none sees the disk fail."""
        async with self._cluster.outage(nodes, restarted=True):
            self._cluster.send_signal(nodes, SIGSTOP)
            disk.cut_power()
            async with self._cluster.stopped(nodes, SIGKILL):
                await disk.restore_power()
                yield
