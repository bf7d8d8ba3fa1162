"""Which of a node's threads does what."""

from pathlib import Path

import pytest

MIB = 1 << 20


def threads(node):
    """Each thread's folder under /proc, by its name."""
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    return {(task / "comm").read_text().strip(): task for task in tasks}


def page_faults(thread):
    return int((thread / "stat").read_text().rpartition(")")[2].split()[7])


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
