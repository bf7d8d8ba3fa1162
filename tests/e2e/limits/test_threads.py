"""Which of a node's threads does what."""

import re
import time
from pathlib import Path

import pytest
from harness import STEADY_LEASE, wait_until

MIB = 1 << 20


def threads(node):
    """Each thread's folder under /proc, by its name."""
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    return {(task / "comm").read_text().strip(): task for task in tasks}


def page_faults(thread):
    return int((thread / "stat").read_text().rpartition(")")[2].split()[7])


def wakes_protocol_thread(node):
    """Whether writes through the node wake that thread, beyond its own looks every 50 ms."""
    status = threads(node)["protocol"] / "status"

    def wakes():
        return int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", status.read_text())[1])

    began, before = time.monotonic(), wakes()
    for number in range(100):
        node.call("SET", "key", number)
    return wakes() - before - (time.monotonic() - began) / 0.05 > 20


def test_ingest_grows_into_memory_that_another_thread_has_touched(start_cluster, monkeypatch):
    monkeypatch.setenv("MALLOC_CONF", "thp:never")  # Small pages make every 4 KiB count.
    node = start_cluster(nodes=1, threads=1, checkpoint_interval="1h").nodes[0]
    if "jemalloc" not in Path(f"/proc/{node.process.pid}/maps").read_text():
        pytest.skip("a sanitizer has its own allocator")
    waited_for = [threads(node)[name] for name in ("serving-0", "protocol")]
    before = sum(map(page_faults, waited_for))
    for batch in range(256):
        node.call("MSET", *(word for n in range(128) for word in (f"{batch}/{n}", bytes(1000))))
    assert sum(map(page_faults, waited_for)) - before < 32 * MIB // 4096 // 4


def test_a_followers_protocol_rides_on_its_serving_thread_until_it_leads(start_cluster):
    cluster = start_cluster(nodes=2, threads=1, lease=STEADY_LEASE)
    for _ in range(2):
        leader, follower = cluster.leader(), cluster.follower()
        wait_until(lambda node=follower: not wakes_protocol_thread(node), "the follower rides")
        assert wakes_protocol_thread(leader)
        leader.call("STEPDOWN")
        wait_until(lambda node=follower: cluster.leader() is node, "the follower leads")
