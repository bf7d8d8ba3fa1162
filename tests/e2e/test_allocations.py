"""What a read from memory asks of the allocator, by jemalloc's own count."""

import json

import pytest

READS = 20_000


def allocations(start_cluster, connect, monkeypatch, command, reads):
    """All that one node makes from its start to its end."""
    monkeypatch.setenv("MALLOC_CONF", "stats_print:true,stats_print_opts:Jgablx")
    cluster = start_cluster(nodes=1, trust_clock=True)  # A round trip does allocate.
    monkeypatch.delenv("MALLOC_CONF")
    node = cluster.nodes[0]
    db = connect(node)
    db("SET", "in/table", bytes(600))
    cluster.checkpoint()
    db("SET", "in/ingest", bytes(600))
    for _ in range(reads):
        db(*command)
    node.stop()
    _, found, report = node.log().partition('{"jemalloc"')
    if not found:
        pytest.skip("builds with a sanitizer have no jemalloc")
    merged = json.JSONDecoder().raw_decode(found + report)[0]["jemalloc"]["stats.arenas"]["merged"]
    return merged["small"]["nrequests"] + merged["large"]["nrequests"]


@pytest.mark.parametrize(
    "command", [["GET", "in/table"], ["GETAT", "RECENT", "in/ingest", "in/table", "absent"]]
)
def test_a_read_from_memory_allocates_nothing(start_cluster, connect, monkeypatch, command):
    few, many = (allocations(start_cluster, connect, monkeypatch, command, n) for n in (9, READS))
    # The rest is the node's heartbeats and timers.
    assert many - few < READS / 2
