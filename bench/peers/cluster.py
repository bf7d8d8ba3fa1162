"""What the three nodes of any system have in common: cores, ports, files and processes."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
NODES = range(3)
CORES_PER_NODE = 4
HOST = "127.0.0.1"


@dataclass(frozen=True)
class Setup:
    """What every system in one comparison is given."""

    rows: int
    value_bytes: int
    seed: int
    cores: list[int]
    varve: Path
    programs: Path

    def node_cores(self, node: int) -> list[int]:
        return self.cores[node * CORES_PER_NODE : (node + 1) * CORES_PER_NODE]

    def generator_cores(self) -> list[int]:
        return self.cores[len(NODES) * CORES_PER_NODE :]


def on_cores(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


def free_port() -> int:
    """Below the range that outgoing connections draw from, so that none takes it meanwhile."""
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((HOST, port := random.randrange(10_000, 32_000)))
            return port


def wait_until(what: str, condition: Callable[[], object]) -> None:
    """An exception counts as false, since each client library has its own for "not up yet"."""
    deadline = time.monotonic() + 120
    cause = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except Exception as error:
            cause = error
        time.sleep(0.05)
    raise TimeoutError(f"gave up waiting for {what}") from cause


class Cluster:
    """A fresh cluster of one system. Once it has started, ports[0] is the leader's."""

    name: ClassVar[str]
    protocol: ClassVar[str]
    conda_package: ClassVar[str | None] = None
    reads_the_past: ClassVar[bool] = False
    writes_anywhere: ClassVar[bool] = False
    stores_rows: ClassVar[bool] = True
    strands_writes: ClassVar[bool] = False
    user: ClassVar[str | None] = None

    def __init__(self, setup: Setup, directory: Path) -> None:
        self.setup = setup
        self.directory = directory
        self.programs = setup.programs / self.name / "bin"
        self.ports = [free_port() for _ in NODES]
        self._processes: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        raise NotImplementedError

    def settle(self) -> None:
        """Does the upkeep that an operator would after a bulk load."""

    def stop(self) -> None:
        while self._processes:
            process = self._processes.pop()
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def home(self, node: int) -> Path:
        (home := self.directory / f"node{node}").mkdir(exist_ok=True)
        return home

    def spawn(self, node: int, *command: object) -> None:
        with (self.directory / f"node{node}.log").open("a") as log:
            self._processes.append(
                subprocess.Popen(
                    on_cores(self.setup.node_cores(node), *command),
                    cwd=self.directory,
                    stdout=log,
                    stderr=log,
                    user=self.user,
                    process_group=0,
                )
            )

    def run(self, *command: object) -> str:
        words = list(map(str, command))
        return subprocess.check_output(words, cwd=self.directory, user=self.user, text=True)

    def find_leader(self, leads: Callable[[int], Any]) -> None:
        wait_until("a leader", lambda: sum(map(leads, self.ports)) == 1)
        self.ports.sort(key=leads, reverse=True)
