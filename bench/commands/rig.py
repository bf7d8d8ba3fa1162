"""Three nodes with a serving thread each, a Redis beside them, and ways to time and check both."""

import contextlib
import statistics
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from time import perf_counter
from typing import Any

from rig.ports import Ports
from rig.processes import flags
from scale.cluster import Cluster, new_cluster, wait_until
from scale.plan import Plan

from .data import Data, Rows, flat, pieces
from .timing import Case, Stopwatch, Timing
from .wire import Command, Wire, frames, parse

Pipelines = Sequence[Sequence[Command]]


@dataclass(frozen=True)
class Setup:
    plan: Plan
    seed: int
    redis: Path
    postgres: Path | None


def check(what: str, found: object, expected: object) -> None:
    if found != expected:
        raise AssertionError(f"{what}: got {found!r:.300}, and not {expected!r:.300}")


def each(commands: Iterable[Command]) -> Pipelines:
    return [[command] for command in commands]


def _start_redis(setup: Setup, directory: Path, port: int, cleanup: contextlib.ExitStack) -> Wire:
    log = directory / "redis.log"
    log.touch()
    options = f"--bind 127.0.0.1 --port {port} --appendonly yes --appendfsync always".split()
    options += ["--auto-aof-rewrite-percentage", "0", "--save", "", "--logfile", str(log)]
    process = subprocess.Popen([setup.redis, *options], cwd=directory)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    wait_until(lambda: "Ready to accept" in log.read_text(), "Redis")
    return Wire(f"127.0.0.1:{port}")


class Rig:
    """Requests go to a follower. Its plain reads are at RECENT, so they never ask the leader."""

    def __init__(self, setup: Setup, cluster: Cluster, cleanup: contextlib.ExitStack) -> None:
        self.setup = setup
        self.cluster = cluster
        self.cleanup = cleanup
        self.directory = cluster.store.parent
        self.data = Data(setup.seed)
        self.size = setup.plan.keys
        self.stopwatch = Stopwatch(cluster.follower.address, cleanup)
        self.ports = cleanup.enter_context(contextlib.closing(Ports()))
        self.redis = _start_redis(setup, self.directory, self.ports.take(), cleanup)
        self.varve = Wire(cluster.follower.address)
        self.varve("READONLY")
        self._started_ts = self.varve("NOW")

    def load(self, rows: Rows, per_commit: int = 1000) -> dict[bytes, int]:
        """Gives each key's version."""
        groups = list(pieces(list(rows), per_commit))
        commits = (["COMMIT", *flat((b"PUT", key, rows[key]) for key in keys)] for keys in groups)
        stamps = map(int, self.varve.pipeline(commits))
        return {key: ts for keys, ts in zip(groups, stamps, strict=True) for key in keys}

    def load_redis(self, rows: Rows) -> None:
        self.redis.pipeline(["MSET", *flat(part)] for part in pieces(list(rows.items()), 1000))

    def checkpoint(self) -> None:
        number = self.varve("CHECKPOINT")
        nodes = self.cluster.nodes
        wait_until(lambda: all(node.has_adopted(number) for node in nodes), "the pickups")

    def layers(self) -> Iterator[str]:
        """Yields while the loaded rows are in memory, and again once they are in a checkpoint."""
        cut = self.cluster.follower.info()["varve_checkpoint_ts"]
        check("whether the rows are all in ingest", cut <= self._started_ts, True)
        yield "ingest"
        self.checkpoint()
        yield "checkpoint"

    def time(self, name: str, pipelines: Pipelines, wire: Wire | None = None) -> tuple[Timing, Any]:
        """The median time of the pipelines, and the replies to each."""
        requests, times, received = [frames(commands) for commands in pipelines], [], []
        with self.stopwatch(name) as timing:
            for request in requests:
                began = perf_counter()
                received.append((wire or self.varve).exchange(request))
                times.append(perf_counter() - began)
        timing.seconds = statistics.median(times)
        return timing, [parse(reply) for reply in received]

    def expect(self, name: str, pipelines: Pipelines, replies: object) -> Timing:
        timing, found = self.time(name, pipelines)
        check(name, found, replies)
        return timing

    def beside_redis(self, name: str, pipelines: Pipelines) -> Case:
        """Redis is the yardstick, and its replies are the right ones."""
        yardstick, replies = self.time(self.setup.redis.name, pipelines, self.redis)
        return Case(self.expect(name, pipelines, replies), yardstick)

    def tool(self, *words: object, **options: object) -> list[str]:
        """The command line of a subcommand that talks to the cluster."""
        return [*map(str, words), *flags({"node": self.cluster.follower.address, **options})]


@contextlib.contextmanager
def new_rig(setup: Setup) -> Iterator[Rig]:
    init = {"checkpoint-interval": "24h", "retention": "24h"}
    with (
        new_cluster(setup.plan, 3, init, {"threads": 1}) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        yield Rig(setup, cluster, cleanup)
