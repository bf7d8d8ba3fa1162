"""How much of the disk's write bandwidth reaches clients when every value is a document."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .cluster import new_cluster
from .figures import Figure, Figures
from .job import Report, start_job, wait_ms, wrong_answers
from .plan import MEAN_DOCUMENT_BYTES, MIB, Plan

# The loop is open, so a load above what the cluster can take says little. Less is then offered.
OFFERED_SHARES = (0.72, 0.6, 0.45, 0.3, 0.15)
# Deletes and conflicts commit no value.
BYTES_IN_A_WRITE = 0.8 * MEAN_DOCUMENT_BYTES
KEPT_UP_MS = 1000


@dataclass(frozen=True)
class Outcome:
    # Uploads include the values of writes that were then refused.
    uploaded_bytes_per_s: float
    rewritten_bytes_per_s: float
    through_leader: float
    report: Report


def _raw_bytes_per_s(plan: Plan) -> float:
    """Sixteen threads write and sync files of 32 MiB, in the store's file system."""
    directory = plan.directory / "raw"
    directory.mkdir()
    noise = os.urandom(32 * MIB)
    files = plan.keys(256)

    def write(number: int) -> None:
        with (directory / str(number)).open("wb", buffering=0) as file:
            file.write(noise)
            os.fsync(file.fileno())

    began = time.monotonic()
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(write, range(files)))
    took = time.monotonic() - began
    shutil.rmtree(directory)
    os.sync()
    return files * len(noise) / took


def _offer(plan: Plan, bytes_per_s: float) -> Outcome:
    seconds = plan.seconds(20)
    options = {
        "profile": "whole-records",
        "documents": plan.keys(100_000),
        "reads": plan.per_second(1000),
        "writes": plan.per_second(bytes_per_s / BYTES_IN_A_WRITE),
        "length": f"{seconds}s",
    }
    settings = {"retention": "10s", "checkpoint-interval": "5s"}
    with new_cluster(plan, 4, settings, {}) as cluster, start_job(cluster, options) as job:
        loaded = cluster.totals()["blob_written_bytes"]
        job.sleep_until(seconds)
        totals = cluster.totals()
        return Outcome(
            uploaded_bytes_per_s=(totals["blob_written_bytes"] - loaded) / seconds,
            rewritten_bytes_per_s=totals["blob_rewritten_bytes"] / seconds,
            through_leader=cluster.leader.info()["varve_link_received_bytes"]
            / totals["blob_written_bytes"],
            report=job.finish(),
        )


def bandwidth(plan: Plan) -> Figures:
    """The whole-records profile, against the store's raw write bandwidth"""
    raw = _raw_bytes_per_s(plan)
    yield Figure("raw", raw / MIB, "MiB/s")
    carried = 0.0
    for share in OFFERED_SHARES:
        outcome = _offer(plan, share * raw)
        report = outcome.report
        loaded = report["scenario"]["documents"] * MEAN_DOCUMENT_BYTES / report["load_s"]
        p99_ms = wait_ms(report, "document_writes", "p99")
        yield Figure("offered", 100 * share, "% of raw")
        yield wrong_answers(report)
        yield Figure("  the load before it", 100 * loaded / raw, "% of raw")
        yield Figure("  committed", 100 * report["document_bytes_written_per_s"] / raw, "% of raw")
        yield Figure("  uploaded", 100 * outcome.uploaded_bytes_per_s / raw, "% of raw")
        yield Figure("  rewritten", 100 * outcome.rewritten_bytes_per_s / raw, "% of raw")
        yield Figure("  writes' p99", p99_ms, "ms")
        yield Figure("  sent to the leader", 100 * outcome.through_leader, "% of bytes", at_most=1)
        if p99_ms <= KEPT_UP_MS:
            carried = report["document_bytes_written_per_s"]
            break
    name = f"kept up with {carried / MIB:,.0f} MiB/s"
    yield Figure(name, 100 * carried / raw, "% of raw", at_least=70)
