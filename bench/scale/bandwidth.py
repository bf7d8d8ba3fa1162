"""How much of the disk's write bandwidth reaches clients when every value is a document."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import new_cluster
from .figures import Figure, Figures
from .job import start_job, wait_ms, wrong_answers
from .plan import MEAN_DOCUMENT_BYTES, MIB, Plan

OFFERED_SHARE = 0.8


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


def bandwidth(plan: Plan) -> Figures:
    """The whole-records profile, against the store's raw write bandwidth"""
    raw = _raw_bytes_per_s(plan)
    documents = plan.keys(100_000)
    options = {
        "profile": "whole-records",
        "documents": documents,
        "reads": plan.per_second(1000),
        "writes": plan.per_second(OFFERED_SHARE * raw / MEAN_DOCUMENT_BYTES),
        "length": f"{plan.seconds(20)}s",
    }
    settings = {"retention": "10s", "checkpoint-interval": "5s"}
    with new_cluster(plan, 4, settings, {}) as cluster, start_job(cluster, options) as job:
        report = job.finish()
        through_leader = cluster.leader.info()["varve_link_received_bytes"]
        uploaded = cluster.totals()["blob_written_bytes"]

    yield Figure("raw", raw / MIB, "MiB/s")
    yield wrong_answers(report)
    for name, bytes_per_s in (
        ("loading", documents * MEAN_DOCUMENT_BYTES / report["load_s"]),
        ("overwriting", report["document_bytes_written_per_s"]),
    ):
        name += f" at {bytes_per_s / MIB:,.0f} MiB/s"
        yield Figure(name, 100 * bytes_per_s / raw, "% of raw", at_least=70)
    # A write counts in the second when it was due, so the rate is true only if these are small.
    yield Figure("writes' p50", wait_ms(report, "document_writes", "p50"), "ms")
    yield Figure("writes' p99", wait_ms(report, "document_writes", "p99"), "ms", at_most=1000)
    yield Figure("sent to the leader", 100 * through_leader / uploaded, "% of bytes", at_most=1)
