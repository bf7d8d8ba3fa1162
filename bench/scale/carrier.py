"""A parcel carrier's load, on 16 nodes that each cache a tenth of the rows."""

from rig.blob_server import LIKE_S3
from time_spent.report import describe
from time_spent.sample import take_sample

from .cluster import Cluster, cluster_on_blob_server
from .figures import Figure, Figures
from .job import Report, start_job, wait_ms, wrong_answers
from .plan import GIB, MIB, Plan

ROWS = 100_000_000
NODES = 16
STORED_ROW_BYTES = 305
# Reads and writes a second. The last is the carrier's.
STEPS = ((250_000, 25_000), (500_000, 50_000), (100_000, 100_000), (1_000_000, 100_000))


def _describe(report: Report, cluster: Cluster) -> Figures:
    reads = report["waits"]["reads"]
    answered = reads["per_s"] - reads["failed"] / len(report["read_p99_ms_by_second"])
    served = answered + report["commits_per_s"]
    yield wrong_answers(report)
    yield Figure("  failed requests", report["failed"], at_most=0)
    for word, failures in report["failures"].items():
        yield Figure(f"    {word}, as in {failures['example']!r}", failures["count"])
    yield Figure("  reads answered", answered, "a second")
    yield Figure("  commits", report["commits_per_s"], "a second")
    yield Figure("  both, for each core that the nodes used", served / report["node_cores"])
    for kind in ("reads", "writes"):
        name = f"  {kind}, p50 {wait_ms(report, kind, 'p50'):.3g} ms, p99"
        yield Figure(name, wait_ms(report, kind, "p99"), "ms")
    sharing = report["sharing"]
    yield Figure("  peer fetches for a read", sharing["peer_fetches_per_read"], at_most=0.05)
    yield Figure("  table bytes copied for a write", sharing["table_bytes_per_write"], at_most=200)
    totals = cluster.totals()
    backlog = totals["merges_backlog_bytes"] + totals["purges_backlog_bytes"]
    yield Figure("  compaction's backlog after the final check", backlog / GIB, "GiB")
    memory = max(node.take_peak_memory() for node in cluster.nodes)
    yield Figure("  any node's peak", memory / MIB, "MiB")


def carrier(plan: Plan) -> Figures:
    """Loads 100 million rows, then rises to a million reads and 100,000 writes on a 30 ms store"""
    rows, warm_up, seconds = plan.keys(ROWS), plan.seconds(15), plan.seconds(45)
    serve = {"cache-disk": max(64 * MIB, rows * STORED_ROW_BYTES // 10), "threads": 1}
    with cluster_on_blob_server(plan, NODES, serve) as (server, cluster):
        for rerun, (reads, writes) in enumerate(STEPS):
            options = {
                "seed": 7,
                "rerun": rerun,
                "rows": rows,
                "documents": 0,
                "document-share": 0,
                "scans": 0,
                "reads": plan.per_second(reads),
                "writes": plan.per_second(writes),
                "threads": plan.per_second(12),
                "warm-up": f"{warm_up}s",
                "length": f"{seconds}s",
            }
            with start_job(cluster, options) as job:
                server.set(**LIKE_S3)
                job.sleep_until(warm_up + seconds * 0.1)
                samples = [take_sample()]
                job.sleep_until(warm_up + seconds * 0.9)
                samples.append(take_sample())
                job.sleep_until(warm_up + seconds)
                server.set(**dict.fromkeys(LIKE_S3, 0))  # For the checks between steps.
                report = job.finish()
            if rerun == 0:
                yield Figure("load", report["load_s"], "s")
            yield Figure(
                f"{options['reads']:,} reads offered, with writes", plan.per_second(writes)
            )
            yield from _describe(report, cluster)
            print(*describe(report, [samples]), sep="\n", flush=True)
