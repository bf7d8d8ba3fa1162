"""What is timed, and one system's turn at it."""

import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from generator import Crew, Figures, Generator

from cluster import Cluster, Setup, wait_until

PIPELINE = 16
BULK = 200
WRITE_SHARE = 0.07
CONNECTION_COUNTS = (16, 32, 64, 128, 256, 512, 1024)


@dataclass(frozen=True)
class Workload:
    name: str
    title: str
    job: str
    when: str = "recent"
    depth: int = 1
    write_share: float = 0
    value_bytes: int | None = None
    fixed_connections: int | None = None

    def suits(self, system: type[Cluster]) -> bool:
        if not system.stores_rows:
            return (self.job, self.when, self.write_share) == ("read", "recent", 0)
        if self.when == "latest":
            return system.protocol == "varve"
        return self.job != "read" or self.when != "past" or system.reads_the_past

    def crews(self, cluster: Cluster, connections: int) -> list[Crew]:
        takers = cluster.ports if cluster.writes_anywhere else cluster.ports[:1]
        value_bytes = self.value_bytes or cluster.setup.value_bytes
        if self.job == "write":
            return [Crew("write", takers, connections, self.depth, value_bytes=value_bytes)]
        when = "recent" if self.when == "past" and not cluster.reads_the_past else self.when
        readers = Crew(self.job, cluster.ports[1:], connections, self.depth, when)
        writers = Crew("write", takers, connections, value_bytes=value_bytes)
        return [readers, writers] if self.write_share else [readers]


# In the order run. Reads of the past have newer versions to skip, and the shorter values come last.
WORKLOADS = {
    workload.name: workload
    for workload in (
        Workload("mixed", "Reads with 7% writes", "read", write_share=WRITE_SHARE),
        Workload("mixed-latest", "The same, LATEST", "read", "latest", write_share=WRITE_SHARE),
        Workload("recent", "Point reads, RECENT", "read"),
        Workload("past", "Point reads at a timestamp", "read", "past"),
        Workload("latest", "Point reads, LATEST", "read", "latest"),
        Workload("pipelined", "Pipelined reads", "read", depth=PIPELINE),
        Workload("scan", "One scan", "scan", "past", fixed_connections=1),
        Workload("scan-keys", "One scan, keys only", "scan-keys", "past", fixed_connections=1),
        Workload("writes", "Durable writes", "write", fixed_connections=256),
        Workload("writes-pipelined", "Pipelined writes", "write", depth=PIPELINE, value_bytes=200),
    )
}


def checked(what: str, figures: Figures) -> Figures:
    if figures["faults"]:
        raise RuntimeError(f"{what}: {figures['faults']} faults, first {figures['first_fault']!r}")
    return figures


class Turn:
    """A loaded cluster and its generator."""

    def __init__(self, cluster: Cluster, generator: Generator) -> None:
        self.cluster = cluster
        self.generator = generator

    def load(self) -> None:
        """Leaves every row on every node, and in the followers' caches."""
        setup, ports = self.cluster.setup, self.cluster.ports
        last = setup.rows - 1
        for keys in ((0, last), (last, setup.rows)):
            crew = Crew("load", ports[:1], 16, BULK, value_bytes=setup.value_bytes, keys=keys)
            checked("loading", self.generator.step(crew))
        probes = [Crew("read", [port], 1, keys=(last, setup.rows)) for port in ports]

        def caught_up() -> bool:
            return not self.generator.step(*probes)["faults"]

        wait_until("the followers", caught_up)
        self.cluster.settle()
        wait_until("the followers", caught_up)
        self.read_all(ports[1:], "recent")
        os.sync()

    def read_all(self, ports: list[int], when: str) -> None:
        keys = (0, self.cluster.setup.rows)
        crews = [Crew("read", [port], 8, BULK, when, keys=keys) for port in ports]
        checked("reading every row", self.generator.step(*crews))

    def find_best_connections(self, workload: Workload, seconds: float) -> int:
        """Doubles the count until the rate has clearly passed its peak."""
        rates: dict[int, int] = {}
        for count in CONNECTION_COUNTS:
            rates[count] = self.time(workload, count, seconds)["rate"]
            if count >= 256 and rates[count] < 0.9 * max(rates.values()):
                break
        print(f"{workload.name} by connections: {rates}", file=sys.stderr)
        return max(rates, key=rates.__getitem__)

    def time(self, workload: Workload, connections: int, seconds: float) -> Figures:
        # A scan always runs to its end, which is long enough for the slow ones.
        scans = workload.job.startswith("scan")
        figures = self.generator.step(
            *workload.crews(self.cluster, connections),
            seconds=seconds / 3 if scans else seconds,
            warm_up=0 if scans else seconds / 6,
            write_share=workload.write_share,
        )
        checked(workload.name, figures)
        return {
            "system": self.cluster.name,
            "workload": workload.name,
            "connections": connections,
            "rate": round(figures["reads"] + figures["writes"]),
            "stranded": figures["stranded"],
            **{key: round(figures[key], 2) for key in ("p99_ms", "generator_busy", "node_busy")},
            "load_average": round(os.getloadavg()[0], 1),
        }


@contextlib.contextmanager
def take_turn(system: type[Cluster], setup: Setup, data: Path, threads: int) -> Iterator[Turn]:
    """Afterwards checks that the leader has every write. A failure leaves the nodes' files."""
    directory = Path(tempfile.mkdtemp(prefix=f"{system.name}-", dir=data))
    cluster = system(setup, directory)
    started = time.monotonic()
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start()
        turn = Turn(cluster, stack.enter_context(contextlib.closing(Generator(cluster, threads))))
        if system.stores_rows:
            turn.load()
        print(f"{system.name} is ready after {time.monotonic() - started:.0f} s", file=sys.stderr)
        yield turn
        if system.stores_rows:
            turn.read_all(cluster.ports[:1], "latest")
    shutil.rmtree(directory)
