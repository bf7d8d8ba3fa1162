"""A store that is put back to an earlier state, and so keeps its id."""

import shutil
import time

import pytest
from harness import varve, wait_until
from test_own_store import expect_exit, is_acknowledged, wait_until_noted


@pytest.fixture
def store(tmp_path):
    varve("init", "--store", tmp_path / "store", "--checkpoint-interval=1h")
    return tmp_path / "store"


def files(store):
    return {path for path in store.glob("[a-z]*/**/*") if path.is_file()}


def snapshot(nodes, store):
    """Gives a function that removes what has been added since. Nothing may have been collected."""
    for node in nodes:
        node.pause()
    kept = files(store)
    for node in nodes:
        node.resume()

    def roll_back():
        for path in files(store) - kept:
            path.unlink()

    return roll_back


def test_running_nodes_acknowledge_nothing_after_it(start_cluster, store):
    cluster = start_cluster(nodes=2, store=store)
    leader = cluster.leader()
    leader.call("SET", "k", "old")
    wait_until(lambda: len(list(store.glob("roots/*"))) > 1, "the new leader's checkpoint")
    roll_back = snapshot(cluster.nodes, store)
    for _ in range(20):
        leader.call("SET", "k", "new")
    for node in cluster.nodes:
        wait_until_noted(node, store)
    for node in cluster.nodes:
        node.pause()
    roll_back()
    time.sleep(0.5)  # The outage. One of under a quarter of a second may be noticed a moment late.
    for node in cluster.nodes:
        node.resume()

    assert not is_acknowledged(leader, "SET", "k", "after")
    for node in cluster.nodes:
        expect_exit(node, "was rolled back")


def test_a_note_shows_it_after_another_node_has_checkpointed(start_cluster, store, tmp_path):
    node = start_cluster(nodes=1, store=store).leader()
    node.stop()
    shutil.copytree(store, tmp_path / "snapshot")
    node.start()
    node.call("SET", "k", "lost")
    wait_until_noted(node, store)
    node.kill()
    noted = int((node.cache_dir / "confirmed").read_bytes()[-16:], 16)
    shutil.rmtree(store)
    (tmp_path / "snapshot").rename(store)
    varve("takeover", "--store", store, "--store-has-moved")

    cluster = start_cluster(nodes=1, store=store)
    for _ in range(noted):
        cluster.leader().call("INCR", "other")
    roots = len(list(store.glob("roots/*")))
    for _ in range(2):
        cluster.checkpoint()
    wait_until(lambda: len(list(store.glob("roots/*"))) > roots + 1, "the roots")
    node.start(wait=False)
    expect_exit(node, "CORRUPT this node saw log/")
