"""What a read from memory asks of the allocator, by jemalloc's own count."""

import json
import time

import pytest
from harness import STEADY_LEASE

# Enough that half of them outweigh the 10,000 by which two starts on S3 can differ.
READS = 50_000


def allocations(start_cluster, connect, monkeypatch, command, reads, seconds=0):
    """All that one node makes in its life, and how long it was read from: at least `seconds`."""
    monkeypatch.setenv("MALLOC_CONF", "stats_print:true,stats_print_opts:Jgablx")
    # A round trip does allocate, and a read makes one whenever the lease has lapsed.
    cluster = start_cluster(nodes=1, trust_clock=True, lease=STEADY_LEASE)
    monkeypatch.delenv("MALLOC_CONF")
    node = cluster.nodes[0]
    db = connect(node)
    db("SET", "in/table", bytes(600))
    cluster.checkpoint()
    db("SET", "in/ingest", bytes(600))
    began = time.monotonic()
    for _ in range(reads):
        db(*command)
    took = time.monotonic() - began
    time.sleep(max(0, seconds - took))
    node.stop()
    _, found, report = node.log().partition('{"jemalloc"')
    if not found:
        pytest.skip("builds with a sanitizer have no jemalloc")
    merged = json.JSONDecoder().raw_decode(found + report)[0]["jemalloc"]["stats.arenas"]["merged"]
    return merged["small"]["nrequests"] + merged["large"]["nrequests"], took


@pytest.mark.parametrize(
    "command", [["GET", "in/table"], ["GETAT", "RECENT", "in/ingest", "in/table", "absent"]]
)
def test_a_read_from_memory_allocates_nothing(start_cluster, connect, monkeypatch, command):
    many, took = allocations(start_cluster, connect, monkeypatch, command, READS)
    # It lives as long, since each heartbeat to S3 makes thousands.
    few, _ = allocations(start_cluster, connect, monkeypatch, command, 9, took)
    assert many - few < READS / 2
