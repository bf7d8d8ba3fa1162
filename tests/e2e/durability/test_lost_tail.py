"""A directory loses the log's last records, and no node has a note of them."""

import pytest
from harness import varve, wait_until


@pytest.mark.xfail(reason="journal/bugs/lost-tail-with-no-note.md")
def test_new_node_serves_no_old_value_from_a_shortened_log(start_cluster, tmp_path):
    store = tmp_path / "store"
    varve("init", "--store", store, "--checkpoint-interval=1h")
    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    writer.call("SET", "k", "old")
    cluster.checkpoint()
    early = set(store.glob("log/*/*"))
    writer.call("SET", "k", "new")
    writer.kill()
    for path in set(store.glob("log/*/*")) - early:
        path.unlink()

    newcomer = cluster.add_node(wait=False)

    def outcome():
        if newcomer.process.poll() is None:
            return newcomer.call("GET", "k")
        return f"exit code {newcomer.wait_for_exit()}"

    assert wait_until(outcome, "an answer or a refusal", timeout=20) != b"old"
