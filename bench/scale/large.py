"""Stores of 4 and 40 million shipments under the main job, and of ten times as many tiny rows."""

import functools
import math
import random
import statistics
import subprocess
import time
from dataclasses import dataclass

from rig.nodes import BINARY

from .cluster import Cluster, new_cluster, wait_until
from .figures import Figure, Figures
from .job import Job, Report, start_job, wrong_answers
from .plan import GIB, MIB, Plan

ROWS = 40_000_000
ROWS_FOR_EACH_DOCUMENT = 1000
# Each node gets the reads that it would as one of sixteen, and the cluster gets all the writes.
NODES = 3
READS_PER_S = 350_000 * NODES / 16
WRITES_PER_S = 25_000
CACHE_BYTES = GIB
READ_LIMIT_MS = 5

SECONDS_BEFORE_JOINS = 150
JOINS = 4
# Out of step with the checkpoints, so that the joins meet logs of different lengths.
SECONDS_BETWEEN_JOINS = 9
REPEATS = 9
CHECKPOINT_ROWS = 50_000

Costs = list[Figure]


@dataclass
class Join:
    at_s: float
    took_s: float
    ingest_bytes: int


@dataclass
class Trial:
    """What one store showed."""

    report: Report
    load_peaks: list[int]
    traffic_peaks: list[int]
    cached_bytes: float
    stored_bytes: int
    rises: dict[str, float]  # Under traffic, before the joins.
    joins: list[Join]
    costs: Costs


def _rejoin(cluster: Cluster, job: Job, at_s: float) -> Join:
    """A node has no disk cache here, so it comes back empty, and takes its share of the load."""
    job.sleep_until(at_s)
    cluster.follower.kill()
    began = job.elapsed()
    took = cluster.follower.start()
    return Join(began, took, cluster.follower.info()["varve_ingest_bytes"])


def _checkpoint(cluster: Cluster, prefix: str, rows: int) -> tuple[float, float, float]:
    """Overwrites random keys. Gives their checkpoint's seconds and bytes, and a pickup's time."""
    cluster.leader.call("CHECKPOINT")
    before = cluster.totals()
    for _ in range(CHECKPOINT_ROWS // 1000):
        keys = [f"{prefix}{key:09}" for key in random.sample(range(rows), min(rows, 1000))]
        cluster.leader.call("MSET", *(word for key in keys for word in (key, key * 8)))
    began = time.monotonic()
    published = cluster.leader.call("CHECKPOINT")
    took = time.monotonic() - began
    for node in cluster.nodes:
        wait_until(functools.partial(node.has_adopted, published), "a pickup")
    rises = cluster.rises(before)
    written = rises["flush_written_bytes"] + max(cluster.stored_sizes("manifests"))
    return took, written, _mean_pickup_ms(rises)


def _mean_pickup_ms(rises: dict[str, float]) -> float:
    return rises["pickup_microseconds"] / 1000 / max(1, rises["checkpoints_adopted"])


def _costs_at_rest(cluster: Cluster, prefix: str, rows: int) -> Costs:
    checkpoints = [_checkpoint(cluster, prefix, rows) for _ in range(REPEATS)]
    took, written, pickup_ms = (statistics.median(of) for of in zip(*checkpoints, strict=True))
    starts = []
    for _ in range(REPEATS):
        cluster.follower.kill()
        starts.append(cluster.follower.start())
    return [
        Figure("start-up", statistics.median(starts) * 1000, "ms"),
        Figure("pickup", pickup_ms, "ms"),
        Figure("checkpoint time", took * 1000, "ms"),
        Figure("checkpoint size", written / MIB, "MiB"),
    ]


@functools.cache
def _trial(plan: Plan, rows: int) -> Trial:
    calm_s = plan.seconds(SECONDS_BEFORE_JOINS)
    options = {
        "rows": rows,
        "documents": max(1, rows // ROWS_FOR_EACH_DOCUMENT),
        "reads": plan.per_second(READS_PER_S),
        "writes": plan.per_second(WRITES_PER_S),
        "connections": 2000 * NODES // 16,
        "length": f"{calm_s + JOINS * SECONDS_BETWEEN_JOINS}s",
    }
    with (
        new_cluster(plan, NODES, {"retention": "60s"}, {"cache-memory": CACHE_BYTES}) as cluster,
        start_job(cluster, options) as job,
    ):
        load_peaks = [node.take_peak_memory() for node in cluster.nodes]
        stored_bytes = sum(cluster.stored_sizes())
        before = cluster.totals()
        cluster.leader.call("CHECKPOINT")  # So that even a short run has a pickup.
        job.sleep_until(calm_s)
        return Trial(
            load_peaks=load_peaks,
            stored_bytes=stored_bytes,
            traffic_peaks=[node.take_peak_memory() for node in cluster.nodes],
            cached_bytes=cluster.totals()["cache_memory_bytes"] / NODES,
            rises=cluster.rises(before),
            joins=[_rejoin(cluster, job, calm_s + i * SECONDS_BETWEEN_JOINS) for i in range(JOINS)],
            report=job.finish(),
            costs=_costs_at_rest(cluster, "shipment/", rows),
        )


def memory(plan: Plan) -> Figures:
    """Resident memory with 40 million rows, at 25,000 writes a second"""
    trial = _trial(plan, plan.keys(ROWS))
    bound = (CACHE_BYTES + GIB) / MIB
    yield Figure("load", trial.report["load_s"], "s")
    yield Figure("store after the load", trial.stored_bytes / GIB, "GiB")
    yield wrong_answers(trial.report)
    yield Figure("commits", trial.rises["commits"] / plan.seconds(SECONDS_BEFORE_JOINS), "a second")
    yield Figure("memory cache in use", trial.cached_bytes / MIB, "MiB")
    yield Figure("any node's peak while loading", max(trial.load_peaks) / MIB, "MiB")
    yield Figure("leader's peak", trial.traffic_peaks[0] / MIB, "MiB", at_most=bound)
    yield Figure("followers' peak", max(trial.traffic_peaks[1:]) / MIB, "MiB", at_most=bound)


def _compare(small: Costs, large: Costs) -> Figures:
    for less, more in zip(small, large, strict=True):
        name = f"{less.name}, {less.value:.3g} to {more.value:.3g} {less.unit}"
        yield Figure(name, more.value / less.value, "times", at_most=2)


def growth(plan: Plan) -> Figures:
    """Start-up, pickup and a checkpoint, at 4 and at 40 million rows"""
    small, large = (
        [*trial.costs, Figure("pickup under traffic", _mean_pickup_ms(trial.rises), "ms")]
        for trial in (_trial(plan, plan.keys(rows)) for rows in (ROWS // 10, ROWS))
    )
    yield from _compare(small, large)


def _import_tiny_rows(cluster: Cluster, rows: int) -> None:
    script = '(echo id; seq -f %09.0f 0 "$1") | "$0" import -q --key=id --prefix=tiny/ --node="$2"'
    command = ["bash", "-c", script, str(BINARY), str(rows - 1), cluster.leader.address]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def tiny(plan: Plan) -> Figures:
    """The same, at 40 and at 400 million tiny rows"""
    costs = []
    for rows in (plan.keys(ROWS), plan.keys(10 * ROWS)):
        with new_cluster(plan, 2, {}, {}) as cluster:
            _import_tiny_rows(cluster, rows)
            costs.append(_costs_at_rest(cluster, "tiny/", rows))
            yield Figure(f"store of {rows:,} rows", sum(cluster.stored_sizes()) / GIB, "GiB")
    yield from _compare(*costs)


def _seconds_to_read_limit(report: Report, joined: Join) -> float:
    """Until the start of the first whole second that is within the limit, on all nodes together."""
    p99s = report["read_p99_ms_by_second"]
    first = math.ceil(joined.at_s + joined.took_s)
    for second in range(first, min(len(p99s), int(joined.at_s) + SECONDS_BETWEEN_JOINS)):
        if p99s[second] is not None and p99s[second] <= READ_LIMIT_MS:
            return second - joined.at_s
    return math.inf


def join(plan: Plan) -> Figures:
    """An empty node joins at 40 million rows, under traffic"""
    trial = _trial(plan, plan.keys(ROWS))
    for joined in trial.joins:
        name = f"LATEST, with {joined.ingest_bytes / MIB:.0f} MiB of ingest to rebuild"
        yield Figure(name, joined.took_s, "s", at_most=2)
        yield Figure("  within the read limit", _seconds_to_read_limit(trial.report, joined), "s")
