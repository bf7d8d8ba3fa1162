"""Nodes on loopback over a directory store, which a benchmark may watch, kill and restart."""

import contextlib
import random
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import redis

from .plan import BINARY, Plan

Options = Mapping[str, object]

PATIENCE_S = 120
# A loopback address of this run's own, so that no other run takes a port that it found free.
HOST = "127.{}.{}.{}".format(*random.sample(range(1, 255), 3))


def flags(options: Options) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items()]


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.001)


def _free_port() -> int:
    """With its peer and HTTP ports, and below those that outgoing connections take."""
    while True:
        port = random.randrange(16_000, 17_000)
        with contextlib.suppress(OSError):
            for offset in (0, 1000, 2000):
                socket.create_server((HOST, port + offset)).close()
            return port


class Node:
    def __init__(self, directory: Path, name: str, options: Options) -> None:
        self._port = _free_port()
        self.address = f"{HOST}:{self._port}"
        self._log = directory / f"{name}.log"
        self._flags = flags(
            {"store": directory / "store", "name": name, "listen": self.address, **options}
        )
        self._client: Any = redis.Redis(HOST, self._port, socket_timeout=PATIENCE_S)
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> float:
        """Gives the seconds until the node answered a LATEST read."""
        began = time.monotonic()
        with self._log.open("wb") as log:
            self._process = subprocess.Popen([BINARY, "serve", *self._flags], stderr=log)
        wait_until(self._listens, f"{self.address} to listen")
        wait_until(self._answers, f"{self.address} to answer")
        return time.monotonic() - began

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
        self._client.connection_pool.disconnect()

    def call(self, *words: object) -> Any:
        return self._client.execute_command(*words)

    def info(self) -> dict[str, Any]:
        return dict(self._client.info())

    def has_adopted(self, checkpoint: int) -> bool:
        return bool(self.info()["varve_checkpoint_id"] >= checkpoint)

    def take_peak_memory(self) -> int:
        """The most bytes that were resident since the last call, by the kernel's count."""
        assert self._process
        process = Path("/proc") / str(self._process.pid)
        kibibytes = re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0]
        (process / "clear_refs").write_text("5")
        return int(kibibytes) * 1024

    def _listens(self) -> bool:
        assert self._process
        if self._process.poll() is not None:
            raise RuntimeError(f"a node exited:\n{self._log.read_text()}")
        return f"to clients at {self.address}" in self._log.read_text()

    def _answers(self) -> bool:
        with contextlib.suppress(redis.ResponseError):
            return bool(self.call("GETAT", "LATEST", "shipment/000000000"))
        return False


class Cluster:
    """The first node leads, unless there is an election."""

    def __init__(self, store: Path, nodes: list[Node]) -> None:
        self.store = store
        self.nodes = nodes
        self.leader = nodes[0]
        self.follower = nodes[-1]

    def totals(self) -> dict[str, float]:
        """Each number in INFO, less its prefix and summed over the nodes."""
        totals: dict[str, float] = {}
        for node in self.nodes:
            for field, value in node.info().items():
                if not isinstance(value, str):
                    name = field.removeprefix("varve_")
                    totals[name] = totals.get(name, 0) + value
        return totals

    def rises(self, since: Mapping[str, float]) -> dict[str, float]:
        return {name: total - since[name] for name, total in self.totals().items()}

    def stored_sizes(self, prefix: str = "") -> list[int]:
        sizes = []
        for path in (self.store / prefix).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    sizes.append(path.stat().st_size)
        return sizes


@contextlib.contextmanager
def new_cluster(plan: Plan, nodes: int, init: Options, serve: Options) -> Iterator[Cluster]:
    directory = plan.directory / "cluster"
    store = directory / "store"
    with contextlib.ExitStack() as cleanup:
        command = [str(BINARY), "init", *flags({"store": store, **init})]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        cleanup.callback(shutil.rmtree, directory)
        started = []
        for number in range(nodes):
            node = Node(directory, f"node{number}", {"cache-disk": 0, "threads": 4, **serve})
            cleanup.callback(node.kill)
            node.start()
            started.append(node)
        yield Cluster(store, started)
