"""Nodes on loopback over a directory store, which a benchmark may watch, kill and restart."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any
from unittest import mock

import redis
from rig.blob_server import STORE, BlobServer, blob_server
from rig.nodes import BINARY, LocalNode
from rig.ports import LOOPBACK, Ports
from rig.processes import flags, wait_for

from .plan import Plan

Options = Mapping[str, object]

PATIENCE_S = 120


def wait_until(condition: Callable[[], object], what: str) -> None:
    if not wait_for(condition, PATIENCE_S, every=0.001):
        raise TimeoutError(f"gave up waiting for {what}")


class Node(LocalNode):
    def __init__(self, directory: Path, name: str, options: Options) -> None:
        self._ports = Ports()
        port = self._ports.take()
        places = {"store": directory / "store", "cache-dir": directory / name}
        super().__init__(directory, name, port, {**places, **options})
        self._client: Any = redis.Redis(LOOPBACK, port, socket_timeout=PATIENCE_S)

    def start(self) -> float:
        """Gives the seconds until the node answered a LATEST read."""
        began = time.monotonic()
        self.log_file.unlink(missing_ok=True)
        self.launch()
        wait_until(self._listens, f"{self.address} to listen")
        wait_until(self._answers, f"{self.address} to answer")
        return time.monotonic() - began

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
        self._client.connection_pool.disconnect()

    def call(self, *words: object) -> Any:
        return self._client.execute_command(*words)

    def info(self) -> dict[str, Any]:
        return dict(self._client.info())

    def has_adopted(self, checkpoint: int) -> bool:
        return bool(self.info()["varve_checkpoint_id"] >= checkpoint)

    def take_peak_memory(self) -> int:
        """The most bytes that were resident since the last call, by the kernel's count."""
        assert self.process
        process = Path("/proc") / str(self.process.pid)
        kibibytes = re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0]
        (process / "clear_refs").write_text("5")
        return int(kibibytes) * 1024

    def _listens(self) -> bool:
        assert self.process
        if self.process.poll() is not None:
            raise RuntimeError(f"a node exited:\n{self.log()}")
        return f"to clients at {self.address}" in self.log()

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
                if isinstance(value, int | float):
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
        directory.mkdir()
        cleanup.callback(shutil.rmtree, directory)
        command = [str(BINARY), "init", *flags({"store": store, **init})]
        # Its warnings are about keeping data, and this store is thrown away.
        made = subprocess.run(command, check=False, capture_output=True, text=True)
        if made.returncode:
            raise RuntimeError(made.stderr)
        started = []
        for number in range(nodes):
            options: Options = {"cache-disk": 0, "threads": 4, "trust-clock": True, **serve}
            node = Node(directory, f"node{number}", options)
            cleanup.callback(node.kill)
            node.start()
            started.append(node)
        yield Cluster(store, started)


@contextlib.contextmanager
def cluster_on_blob_server(
    plan: Plan, nodes: int, serve: Options
) -> Iterator[tuple[BlobServer, Cluster]]:
    """With the main job's retention, and untrusted clocks. The store takes no time at first."""
    init = {"store": STORE, "retention": "60s"}
    serve = {"store": STORE, "trust-clock": False, **serve}
    with (
        blob_server() as server,
        mock.patch.dict(os.environ, server.client_environment()),
        new_cluster(plan, nodes, init, serve) as cluster,
    ):
        yield server, cluster
