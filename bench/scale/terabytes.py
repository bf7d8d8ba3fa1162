"""The whole 3 TB, loaded into bench/blob_server, and then the peak's writes on it."""

import contextlib
import statistics
from collections.abc import Iterator
from dataclasses import dataclass

from rig.blob_server import LIKE_S3, BlobServer

from .cluster import Cluster, cluster_on_blob_server
from .figures import Figure, Figures
from .job import Job, start_job, wait_ms, wrong_answers
from .plan import GIB, MIB, Plan

SHIPMENTS = 40_000_000
NODES = 6
# Together they hold the tables, as docs/sizing.md asks.
DISK_CACHE_BYTES = 3600 * MIB
SECONDS_BETWEEN_SAMPLES = 10
# A thing is level if the last third of the run has no more than this times the middle third's.
LEVEL = 1.05


@dataclass
class Sample:
    folders: dict[str, dict[str, int]]
    counters: dict[str, float]
    memory: int  # The most of any node.

    def stored(self, field: str, *folders: str) -> int:
        return sum(self.folders.get(name, {}).get(field, 0) for name in folders or self.folders)


def take_sample(server: BlobServer, cluster: Cluster) -> Sample:
    memory = max(node.take_peak_memory() for node in cluster.nodes)
    return Sample(server.counts(), cluster.totals(), memory)


@contextlib.contextmanager
def loaded(plan: Plan, seconds: int) -> Iterator[tuple[BlobServer, Cluster, Job]]:
    """The store takes no time for the load, and is like S3 once the traffic begins."""
    options = {
        "rows": plan.keys(SHIPMENTS),
        "documents": plan.keys(SHIPMENTS),
        "sparse-documents": True,
        "audit-share": 0.01,
        "reads": plan.per_second(35_000),
        "writes": plan.per_second(25_000),
        "scans": 0,
        "threads": plan.per_second(12),  # For the load.
        "length": f"{seconds}s",
    }
    with (
        cluster_on_blob_server(plan, NODES, {"cache-disk": DISK_CACHE_BYTES}) as (server, cluster),
        start_job(cluster, options) as job,
    ):
        server.set(**LIKE_S3)
        yield server, cluster, job


def _level(name: str, values: list[float], unit: str) -> Figure:
    third = max(1, len(values) // 3)
    middle, last = statistics.mean(values[third : 2 * third]), statistics.mean(values[-third:])
    name += f", {values[0]:,.0f} then {middle:,.0f} then {last:,.0f} {unit}".rstrip()
    return Figure(name, last / max(middle, 1), "times", at_most=LEVEL)


def describe(samples: list[Sample]) -> Figures:
    first, last = samples[0], samples[-1]

    def rise(field: str, *folders: str) -> int:
        return last.stored(field, *folders) - first.stored(field, *folders)

    def counted(name: str) -> float:
        return last.counters[name] - first.counters[name]

    yield _level("tables", [each.stored("bytes", "tables") / MIB for each in samples], "MiB")
    yield _level("objects", [each.stored("objects") for each in samples], "")
    small = [float(each.stored("small_objects", "blobs")) for each in samples]
    yield _level("blobs under 1 MiB", small, "")
    yield _level("a node's memory", [each.memory / MIB for each in samples], "MiB")
    checkpoints = max(1, rise("puts", "manifests"))
    yield Figure("checkpoints", checkpoints)
    listed = rise("put_bytes", "manifests", "deltas") / checkpoints / 1000
    yield Figure("  manifest and delta written, for each", listed, "KB", at_most=100)
    pages = rise("pages", "tables", "blobs", "manifests", "deltas")
    yield Figure("  pages that sweeps listed, for each", pages / checkpoints)
    yield Figure("tables flushed", counted("flush_written_bytes") / GIB, "GiB")
    yield Figure("tables rewritten", counted("compaction_written_bytes") / GIB, "GiB")
    yield Figure("documents written", counted("blob_written_bytes") / GIB, "GiB")
    yield Figure("documents repacked", counted("blob_rewritten_bytes") / GIB, "GiB")


def terabytes(plan: Plan) -> Figures:
    """Loads 3 TB of sparse documents, then 30 minutes of the peak's writes on a 30 ms store"""
    seconds = plan.seconds(30 * 60)
    with loaded(plan, seconds) as (server, cluster, job):
        samples = [take_sample(server, cluster)]
        yield Figure("stored", samples[0].stored("bytes") / 1e12, "TB, its documents mostly zeros")
        yield Figure("  held in the server's memory", samples[0].stored("held_bytes") / GIB, "GiB")
        yield Figure("  objects", samples[0].stored("objects"))
        yield Figure("  any node's peak while loading", samples[0].memory / MIB, "MiB")
        samples[0] = take_sample(server, cluster)
        for second in [*range(SECONDS_BETWEEN_SAMPLES, seconds, SECONDS_BETWEEN_SAMPLES), seconds]:
            job.sleep_until(second)
            samples.append(take_sample(server, cluster))
        server.set(**dict.fromkeys(LIKE_S3, 0))  # For the final check.
        report = job.finish()
    yield Figure("load", report["load_s"], "s")
    yield wrong_answers(report)
    yield Figure("failed requests", report["failed"], at_most=0)
    yield Figure("commits", report["commits_per_s"], "a second")
    yield Figure("writes' p99", wait_ms(report, "writes", "p99"), "ms")
    yield from describe(samples)
