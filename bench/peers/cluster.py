"""What the three nodes of any system have in common: cores, ports, files and processes."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar

from rig.nodes import ROOT
from rig.ports import LOOPBACK, Ports
from rig.processes import Process, spawn

BUILD = ROOT / "build"
NODES = range(3)
CORES_PER_NODE = 4
HOST = LOOPBACK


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
        self._reserved = Ports()
        self.ports = [self._reserved.take() for _ in NODES]
        self._processes: list[Process] = []
        self.helpers = contextlib.ExitStack()  # What runs beside the nodes, and stops after them.

    def start(self) -> None:
        raise NotImplementedError

    def settle(self) -> None:
        """Does the upkeep that an operator would after a bulk load."""

    def stop(self) -> None:
        while self._processes:
            process = self._processes.pop()
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        self.helpers.close()

    def home(self, node: int) -> Path:
        (home := self.directory / f"node{node}").mkdir(exist_ok=True)
        return home

    def spawn(self, node: int, *command: object) -> None:
        pinned = on_cores(self.setup.node_cores(node), *command)
        log = self.directory / f"node{node}.log"
        self._processes.append(
            spawn(pinned, log, tied=False, cwd=self.directory, user=self.user, process_group=0)
        )

    def run(self, *command: object) -> str:
        words = list(map(str, command))
        return subprocess.check_output(words, cwd=self.directory, user=self.user, text=True)

    def find_leader(self, leads: Callable[[int], Any]) -> None:
        wait_until("a leader", lambda: sum(map(leads, self.ports)) == 1)
        self.ports.sort(key=leads, reverse=True)
