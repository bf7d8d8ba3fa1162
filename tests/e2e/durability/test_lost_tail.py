"""A directory loses records, and no node has a note of them."""

import shutil

import pytest
from harness import varve, wait_until
from test_own_store import expect_exit, wait_until_noted


@pytest.fixture
def store(tmp_path):
    varve("init", "--store", tmp_path / "store", "--checkpoint-interval=1h")
    return tmp_path / "store"


def await_first_checkpoint(store):
    """A leader's first two roots name the checkpoint that it inherited (L10)."""
    wait_until(lambda: len(list(store.glob("roots/*"))) > 3, "the new leader's checkpoint")


def record_with(store, value):
    (record,) = (path for path in store.glob("log/*/*") if holds(path, value))
    return record


def holds(path, value):
    try:
        return value in path.read_bytes()
    except FileNotFoundError:
        return False


def await_reached(store, record):
    def slots():
        return [int(path.name.split("-")[2], 16) for path in store.glob("reached/*")]

    wait_until(lambda: max(slots(), default=0) >= int(record.name, 16), "a later slot")


def test_new_node_refuses_a_shortened_log_until_the_loss_is_accepted(start_cluster, store):
    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    writer.call("SET", "k", "old")
    await_first_checkpoint(store)
    writer.call("SET", "k", "precious")
    record = record_with(store, b"precious")
    await_reached(store, record)
    writer.kill()
    for path in list(record.parent.iterdir()):
        if path >= record:
            path.unlink()

    newcomer = cluster.add_node(wait=False)
    expect_exit(newcomer, "delete reached/")
    shutil.rmtree(store / "reached")
    newcomer.start()
    assert newcomer.call("GET", "k") == b"old"


def test_leader_covers_a_gap_in_its_log_with_a_checkpoint(start_cluster, store):
    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    await_first_checkpoint(store)
    writer.call("SET", "k", "precious")
    record = record_with(store, b"precious")
    # Until the leader's looks for its newest records have long passed this one.
    for _ in range(10):
        wait_until_noted(writer, store)
        writer.call("SET", "behind", "the gap")
    roots = set(store.glob("roots/*"))
    record.unlink()
    wait_until(lambda: set(store.glob("roots/*")) - roots, "a checkpoint")
    writer.kill()
    assert cluster.add_node().call("MGET", "k", "behind") == [b"precious", b"the gap"]


@pytest.mark.xfail(reason="journal/bugs/lost-tail-with-no-note.md")
def test_new_node_serves_no_old_value_if_the_last_moment_is_lost(start_cluster, store):
    def progress():
        return {*store.glob("log/*/*"), *store.glob("reached/*")}

    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    writer.call("SET", "k", "old")
    cluster.checkpoint()
    early = progress()
    writer.call("SET", "k", "new")
    writer.kill()
    for path in progress() - early:
        path.unlink()

    newcomer = cluster.add_node(wait=False)

    def outcome():
        if newcomer.process.poll() is None:
            return newcomer.call("GET", "k")
        return f"exit code {newcomer.wait_for_exit()}"

    assert wait_until(outcome, "an answer or a refusal", timeout=20) != b"old"
