"""Many clients at once, each of which asks for little."""

import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig.resp import frame


def test_a_page_that_has_waited_long_for_memory_is_cut_short(start_cluster, connect):
    """One page has room at a time, and each holds it for a few requests to a distant store."""
    cluster = start_cluster(nodes=1, cache_disk=0)
    rows = {b"k%04d" % n: random.Random(n).randbytes(2000) for n in range(1000)}
    cluster.nodes[0].client().mset(rows)
    cluster.checkpoint()
    ts = cluster.nodes[0].call("NOW")
    node = cluster.add_node(client_buffers="16MiB", store_delay="100ms")
    wires = [connect(node) for _ in range(30)]
    for wire in wires:
        wire.send(frame("RANGE", ts, "PREFIX", "k"))
    with ThreadPoolExecutor(len(wires)) as pool:
        pages = [page for _, _, page in pool.map(lambda wire: wire.read(), wires)]
    for page in pages:
        assert [tuple(row[:2]) for row in page] == list(rows.items())[: len(page)]
    assert 0 < min(map(len, pages)) <= 256


def test_lists_of_clients_keep_within_the_buffers(start_cluster, connect):
    buffers_mib = 16
    [node] = start_cluster(nodes=1, cache_disk=0, client_buffers=f"{buffers_mib}MiB").nodes
    process = Path("/proc", str(node.process.pid))
    if "jemalloc" not in (process / "maps").read_text():
        pytest.skip("a sanitizer's allocator keeps what is freed")

    def peak_kib():
        return int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1])

    wires = [connect(node) for _ in range(900)]
    assert all(wire("PING") == "PONG" for wire in wires)
    before = peak_kib()
    node.pause()  # So that the requests arrive together.
    for wire in wires:
        wire.send(frame("CLIENT", "LIST"))
    node.resume()
    for wire in wires:
        wire.read()
    assert (peak_kib() - before) / 1024 < 2 * buffers_mib
