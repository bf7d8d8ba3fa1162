"""The nodes' processes, and what the harness knows of their roles."""

import asyncio
import contextlib
import itertools
import os
import signal
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

from rig.namespaces import inside
from rig.nodes import serve_command
from rig.ports import PORT

from . import commands
from .client import PASSWORD, Client, Request
from .clocks import WallClocks
from .history import Info, Mishap, Outage, Recorder, Recovered, now
from .system import spawn

RECOVERY_SECONDS = 30


class StuckError(Exception):
    """The cluster does not serve, so the run cannot go on."""


class Cluster:
    def __init__(
        self, recorder: Recorder, varve: Path, store: str, directory: Path, nodes: list[str]
    ) -> None:
        self.nodes = nodes
        self.recorder = recorder
        self.durable = False  # Whether nodes get a --log-dir.
        self.clocks = WallClocks(directory / "clocks", nodes)
        self._varve = varve
        self._store = store
        self._directory = directory
        self._password_file = directory / "password"
        self._password_file.write_text(PASSWORD)
        self._running: dict[str, Process] = {}
        self._infos: dict[str, Info] = {}
        self._tokens = (f"probe-{number:06}" for number in itertools.count())

    def cache(self, node: str) -> Path:
        return self._directory / "caches" / node

    def leader(self) -> str:
        """The node that last said that it leads the newest epoch."""
        return max(self._infos.values(), key=lambda info: (info.leads, info.epoch)).call.node

    def newest_ts(self) -> int:
        return max(info.applied_ts for info in self._infos.values())

    def horizon(self) -> int:
        return max(info.horizon_ts for info in self._infos.values())

    async def watch(self, node: str) -> None:
        """Records the node's INFO for ever."""
        client = Client(self.recorder, [node])
        while True:
            self._infos[node] = await client.ask(commands.info())
            await asyncio.sleep(0.1)

    async def start(self, node: str) -> None:
        command = serve_command(
            self._varve,
            store=self._store,
            name=node,
            listen=f"{node}:{PORT}",
            password_file=self._password_file,
            cache_dir=self.cache(node),
            cache_memory="16MiB",
            cache_disk="64MiB",
            threads=2,
            **({"log_dir": self._directory / "caches" / f"{node}-log"} if self.durable else {}),
        )
        log = self._directory / f"{node}.log"
        steered = (*self.clocks.of(node), "env", f"VARVE_PAUSE_POINTS={self._pause_points(node)}")
        self._running[node] = await spawn(log, *inside(node), *steered, *command)
        await self.insist(node, commands.info())

    async def stop(self, nodes: list[str], how: signal.Signals) -> None:
        self._note_deaths()
        processes = {node: self._running.pop(node) for node in nodes if node in self._running}
        for process in processes.values():
            process.send_signal(how)
        for node, process in processes.items():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), RECOVERY_SECONDS)
            if process.returncode != (0 if how == signal.SIGTERM else -how):
                what = f"{node} got {how.name}, and its exit code is {process.returncode}"
                self.recorder.add(Mishap("alive", now(), what))
                raise StuckError

    @contextlib.asynccontextmanager
    async def outage(self, nodes: list[str], *, restarted: bool) -> AsyncIterator[None]:
        start = now()
        try:
            yield
        finally:
            for node in nodes:
                self.recorder.add(Outage(node, start, now(), restarted))

    @contextlib.asynccontextmanager
    async def stopped(self, nodes: list[str], how: signal.Signals) -> AsyncIterator[None]:
        async with self.outage(nodes, restarted=True):
            await self.stop(nodes, how)
            yield
            await asyncio.gather(*map(self.start, nodes))

    def send_signal(self, nodes: list[str], how: signal.Signals) -> None:
        self._note_deaths()
        if any(node not in self._running for node in nodes):
            raise StuckError
        for node in nodes:
            self._running[node].send_signal(how)

    async def pause(self, nodes: list[str]) -> None:
        """Returns once every thread has stopped. On a busy machine they run on for a while."""
        self.send_signal(nodes, signal.SIGSTOP)
        for node in nodes:
            while not os.waitid(os.P_PID, self._running[node].pid, os.WSTOPPED | os.WNOHANG):
                await asyncio.sleep(0.001)

    @contextlib.contextmanager
    def parked(self, node: str, point: str) -> Iterator[None]:
        """Holds the node's tasks at that pause point. Only the builds for tests have any."""
        flag = self._pause_points(node) / point
        flag.mkdir(parents=True)
        yield
        flag.rmdir()

    async def recover(self) -> None:
        """Waits until every node has committed a write and served a LATEST read."""

        async def serves(node: str) -> None:
            await self.insist(node, commands.commit(next(self._tokens), []))
            await self.insist(node, commands.get("LATEST", ["row/0000"]))
            self._infos[node] = await self.insist(node, commands.info())

        await asyncio.gather(*map(serves, self.nodes))
        self.recorder.add(Recovered(now()))

    async def insist(self, node: str, request: Request) -> Any:
        """Repeats a request until it succeeds."""
        client = Client(self.recorder, [node])
        last = "no connection"
        try:
            async with asyncio.timeout(RECOVERY_SECONDS):
                while (reply := await client.ask(request)).call.error:
                    last = f"{reply.call.error} {reply.call.message}"
                    await asyncio.sleep(0.1)
        except TimeoutError:
            self._note_deaths()
            what = f"{node} failed {request.words[0]!r} for {RECOVERY_SECONDS} s: {last}"
            self.recorder.add(Mishap("recovery", now(), what))
            raise StuckError from None
        finally:
            client.hang_up()
        return reply

    def _pause_points(self, node: str) -> Path:
        return self._directory / "pause-points" / node

    def _note_deaths(self) -> None:
        for node, process in list(self._running.items()):
            if process.returncode is not None:
                del self._running[node]
                self.recorder.add(Mishap("alive", now(), f"{node} exited: {process.returncode}"))
