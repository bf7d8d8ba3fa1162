"""What a value costs in its row and in a blob. A size of 4,096 is the first to go to a blob."""

import random
import statistics
import time
from collections.abc import Sequence

from .cluster import Cluster, new_cluster
from .figures import Figure, Figures
from .plan import MIB, Plan

SIZES = (1024, 4095, 4096, 16_384, 65_536)
BYTES_IN_A_COMMIT = MIB // 4
COMMITS_IN_A_CHECKPOINT = 32
OVERWRITES_OF_EACH_KEY = 3
READS = 500


def _write(cluster: Cluster, keys: Sequence[str], size: int) -> None:
    count = BYTES_IN_A_COMMIT // size
    for commit, first in enumerate(range(0, len(keys), count), 1):
        values = {key: random.randbytes(size) for key in keys[first : first + count]}
        cluster.follower.call("MSET", *(word for pair in values.items() for word in pair))
        if commit % COMMITS_IN_A_CHECKPOINT == 0:
            cluster.leader.call("CHECKPOINT")
    cluster.leader.call("CHECKPOINT")


def _cpu_ms(rises: dict[str, float]) -> float:
    return 1000 * (rises["used_cpu_user"] + rises["used_cpu_sys"])


def _overwrite(cluster: Cluster, keys: Sequence[str], size: int) -> Figures:
    before = cluster.totals()
    written = random.choices(keys, k=OVERWRITES_OF_EACH_KEY * len(keys))
    _write(cluster, written, size)
    rises, total = cluster.rises(before), len(written) * size
    yield Figure("  bytes to the store, for each byte", rises["store_written_bytes"] / total)
    yield Figure("  bytes between nodes, for each byte", rises["link_sent_bytes"] / total)
    yield Figure("  CPU to write a MiB", _cpu_ms(rises) / (total / MIB), "ms")


def _read(cluster: Cluster, keys: Sequence[str], size: int) -> Figures:
    cluster.follower.kill()
    cluster.follower.start()
    before = cluster.totals()
    for key in random.choices(keys, k=READS):
        cluster.follower.call("GET", key)
    yield Figure("  gets for a cold read", cluster.rises(before)["store_gets"] / READS)
    before = cluster.totals()
    cluster.follower.call("DIGEST", "LATEST")
    rises, mebibytes = cluster.rises(before), len(keys) * size / MIB
    yield Figure("  gets to scan a MiB", rises["store_gets"] / mebibytes)
    yield Figure("  CPU to scan a MiB", _cpu_ms(rises) / mebibytes, "ms")


def _lone_write_ms(plan: Plan, size: int) -> float:
    waits = []
    with new_cluster(plan, 2, {}, {"store-delay": "10ms"}) as cluster:
        for _ in range(51):
            began = time.monotonic()
            cluster.follower.call("PUT", "key", random.randbytes(size))
            waits.append(time.monotonic() - began)
    return 1000 * statistics.median(waits)


def separation(plan: Plan) -> Figures:
    """Values on both sides of the size above which they go to blobs"""
    for size in SIZES:
        keys = [f"value/{key:09}" for key in range(plan.keys(128 * MIB // size))]
        yield Figure("values of", size, "bytes")
        with new_cluster(plan, 3, {"retention": "1s"}, {}) as cluster:
            _write(cluster, keys, size)
            yield from _overwrite(cluster, keys, size)
            yield from _read(cluster, keys, size)
        yield Figure("  a lone write, with the store 10 ms away", _lone_write_ms(plan, size), "ms")
