"""What a distant store costs, in waits and in requests."""

import itertools
import statistics
import time

from .cluster import Node, new_cluster
from .figures import Figure, Figures
from .job import Job, start_job, wait_ms, wrong_answers
from .plan import MEAN_DOCUMENT_BYTES, MEAN_ROW_BYTES, MIB, Plan

HOT_KEYS = 32


def _hot_read_p99_ms(node: Node, job: Job, rows: int, seconds: int) -> float:
    """Reads a few keys over and over, on a connection where no miss is ahead of them."""
    keys = [f"shipment/{rows * i // HOT_KEYS:09}" for i in range(HOT_KEYS)]
    node.call("GETAT", "LATEST", *keys)
    waits = []
    for key in itertools.cycle(keys):
        began = time.monotonic()
        node.call("GETAT", "LATEST", key)
        waits.append(time.monotonic() - began)
        if len(waits) > HOT_KEYS and job.elapsed() > seconds:
            break
        time.sleep(0.0005)
    return 1000 * statistics.quantiles(waits, n=100)[-1]


def delay(plan: Plan) -> Figures:
    """A cache a tenth of the data, and a store delayed by 0, 10 and 60 ms"""
    rows, documents, seconds = plan.keys(1_000_000), plan.keys(4000), plan.seconds(70)
    cache_bytes = max(MIB, (rows * MEAN_ROW_BYTES + documents * MEAN_DOCUMENT_BYTES) // 10)
    options = {
        "rows": rows,
        "documents": documents,
        "reads": plan.per_second(3500),
        "writes": plan.per_second(2500),
        "scans": 0,
        "length": f"{seconds}s",
    }
    for delay_ms in (0, 10, 60):
        serve = {"cache-memory": cache_bytes, "store-delay": f"{delay_ms}ms"}
        with (
            new_cluster(plan, 3, {"retention": "60s"}, serve) as cluster,
            start_job(cluster, options) as job,
        ):
            before = cluster.totals()
            hot_p99_ms = _hot_read_p99_ms(cluster.follower, job, rows, seconds)
            records = cluster.rises(before)["log_records"]
            report = job.finish()
            epoch = cluster.leader.info()["varve_epoch"]
        yield Figure("delay", delay_ms, "ms")
        yield wrong_answers(report)
        yield Figure("  false elections", epoch - 1, at_most=0)
        yield Figure("  failed requests", report["failed"], at_most=0)
        yield Figure("  cached reads' p99", hot_p99_ms, "ms", at_most=5)
        for kind in ("reads", "writes", "document_writes"):
            name = f"  {kind.replace('_', ' ')}, p50 {wait_ms(report, kind, 'p50'):.3g} ms, p99"
            yield Figure(name, wait_ms(report, kind, "p99"), "ms")
        yield Figure("  log records", records / seconds, "a second")


def idle(plan: Plan) -> Figures:
    """The store requests of 16 idle nodes"""
    seconds = plan.seconds(120)
    with new_cluster(plan, 16, {}, {"threads": 1}) as cluster:
        before = cluster.totals()
        time.sleep(seconds)
        rises = cluster.rises(before)
    for kind in ("creates", "gets", "lists", "deletes"):
        yield Figure(kind, rises[f"store_{kind}"] / seconds, "a second")
