"""How large the store grows under overwrites, and how often each byte is written."""

import statistics

from .cluster import Cluster, new_cluster
from .figures import Figure, Figures
from .job import start_job, wrong_answers
from .plan import GIB, MEAN_DOCUMENT_BYTES, MIB, Plan

SECONDS_BETWEEN_SAMPLES = 2


def _count(cluster: Cluster, prefix: str) -> int:
    return int(cluster.leader.call("DIGEST", "LATEST", "PREFIX", prefix)[1])


def _sample(cluster: Cluster) -> tuple[int, float]:
    """The store's bytes, and the seconds of history that it must hold."""
    info = cluster.leader.info()
    return sum(cluster.stored_sizes()), (info["varve_applied_ts"] - info["varve_horizon_ts"]) / 1e6


def steady(plan: Plan) -> Figures:
    """The store's size and the bytes written, over 20 minutes of overwrites"""
    seconds = plan.seconds(20 * 60)
    rows = plan.keys(1_000_000)
    options = {
        "rows": rows,
        # More than may stay in blobs of their own, so that repacking is part of the cost.
        "documents": plan.keys(100_000),
        "reads": plan.per_second(1000),
        "writes": plan.per_second(10_000),
        "document-share": 0.025,  # The peak's 250 documents a second.
        "scans": 0,
        "connections": 256,
        "length": f"{seconds}s",
    }
    settings = {"retention": "10s", "checkpoint-interval": "10s"}
    with new_cluster(plan, 2, settings, {}) as cluster, start_job(cluster, options) as job:
        cluster.leader.call("CHECKPOINT")
        loaded = cluster.totals()
        samples = []
        for second in range(seconds // 2, seconds + 1, SECONDS_BETWEEN_SAMPLES):
            job.sleep_until(second)
            samples.append(_sample(cluster))
        peak_memory = max(node.take_peak_memory() for node in cluster.nodes)
        cluster.leader.call("CHECKPOINT")
        rises = cluster.rises(loaded)
        yield wrong_answers(job.finish())
        live = _count(cluster, "document/") * MEAN_DOCUMENT_BYTES + (
            _count(cluster, "shipment/") * loaded["flush_written_bytes"] / rows
        )

    uploaded, flushed = rises["blob_written_bytes"], rises["flush_written_bytes"]
    written_per_s = (uploaded + flushed) / seconds
    ratios = [(stored - history_s * written_per_s) / live for stored, history_s in samples]
    middle = len(ratios) // 2
    yield Figure("live data", live / GIB, "GiB")
    yield Figure("overwrites", written_per_s * seconds / GIB, "GiB")
    name = "store less history, over live data"
    yield Figure(f"{name}, third quarter", statistics.mean(ratios[: middle + 1]))
    yield Figure(f"{name}, last quarter", statistics.mean(ratios[middle:]), at_most=1.5)
    yield Figure(f"{name}, peak", max(ratios), at_most=1.5)
    copies = rises["blob_rewritten_bytes"] / uploaded
    yield Figure("writes of each document byte", 1 + copies, at_most=2)
    yield Figure("writes of each table byte", 1 + rises["compaction_written_bytes"] / flushed)
    yield Figure("peak memory, with a cache of 1 GiB", peak_memory / MIB, "MiB", at_most=2048)
