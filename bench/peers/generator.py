"""Runs the load generator, whose source is in generator/."""

import json
import subprocess
from dataclasses import asdict, dataclass
from typing import Any

import psutil

from cluster import BUILD, NODES, Cluster, on_cores

Figures = dict[str, Any]


@dataclass(frozen=True)
class Crew:
    """Connections that all do one job. They take `keys` once each, or else draw skewed keys."""

    job: str
    ports: list[int]
    connections: int
    depth: int = 1
    when: str = "recent"
    value_bytes: int = 0
    keys: tuple[int, int] | None = None


class Generator:
    def __init__(self, cluster: Cluster, threads: int) -> None:
        self._setup = setup = cluster.setup
        self._strands_writes = cluster.strands_writes
        command = on_cores(
            setup.generator_cores(),
            BUILD / "bench/peers/peers_generator",
            f"--protocol={cluster.protocol}",
            f"--rows={setup.rows}",
            f"--seed={setup.seed}",
            f"--threads={threads}",
        )
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def step(
        self, *crews: Crew, seconds: float = 3600, warm_up: float = 0, write_share: float = 0
    ) -> Figures:
        step = {
            "crews": [asdict(crew) for crew in crews],
            "seconds": seconds,
            "warm_up": warm_up,
            "write_share": write_share,
            "may_strand": self._strands_writes and any(crew.job == "write" for crew in crews),
        }
        psutil.cpu_percent(percpu=True)
        print(json.dumps(step), file=self._process.stdin, flush=True)
        assert self._process.stdout
        if not (line := self._process.stdout.readline()):
            raise RuntimeError("the generator stopped")
        percents: Any = psutil.cpu_percent(percpu=True)
        nodes = [self._setup.node_cores(node) for node in NODES]
        busiest = max(sum(percents[core] for core in cores) / len(cores) for cores in nodes)
        return {**json.loads(line), "node_busy": busiest / 100}
