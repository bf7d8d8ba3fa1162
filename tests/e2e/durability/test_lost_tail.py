"""A store or its copy lacks records, and no node has a note of them."""

import contextlib
import os
import shutil
import subprocess

import pytest
from harness import varve, wait_until
from make_release_data import download
from minio_server import BUCKET, running_minio
from release_data import upload
from s3_proxy import running_proxy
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


def lose_the_tail(writer, store):
    """Kills the leader and takes away its last write, of `k`. Gives the files that went."""
    writer.call("SET", "k", "precious")
    record = record_with(store, b"precious")
    await_reached(store, record)
    writer.kill()
    return take_away_from(record)


def take_away_from(record):
    lost = {path: path.read_bytes() for path in record.parent.iterdir() if path >= record}
    for path in lost:
        path.unlink()
    return lost


def put_back(lost):
    for path, content in sorted(lost.items()):
        path.with_suffix(".part").write_bytes(content)
        path.with_suffix(".part").rename(path)


def expect_tools_to_miss(record, store):
    for tool in ["verify"], ["takeover", "--store-has-moved"]:
        refused = varve(*tool, "--store", store, check=False)
        assert refused.returncode != 0
        assert f"{record.name} was confirmed, but is missing" in refused.stdout + refused.stderr


@pytest.fixture
def own_minio(tmp_path):
    (tmp_path / "minio" / "data" / BUCKET).mkdir(parents=True)
    with running_minio(tmp_path / "minio", "data"):
        yield f"s3://{BUCKET}/db"


def test_tools_neither_pass_nor_seal_a_shortened_log(start_cluster, store):
    cluster = start_cluster(1, store=store)
    await_first_checkpoint(store)
    lost = lose_the_tail(cluster.leader(), store)
    expect_tools_to_miss(min(lost), store)
    put_back(lost)
    assert cluster.add_node().call("GET", "k") == b"precious"


def test_a_short_copy_in_minio_is_told_by_the_leaders_note(own_minio, start_cluster, store):
    writer = start_cluster(1, store=store).leader()
    await_first_checkpoint(store)
    lost = lose_the_tail(writer, store)
    shutil.rmtree(store / ".tmp", ignore_errors=True)
    upload(store, f"{BUCKET}/db", os.environ)
    expect_tools_to_miss(min(lost), own_minio)


def test_a_short_copy_from_minio_is_told_by_its_mark(own_minio, start_cluster, tmp_path):
    varve("init", "--store", own_minio, "--checkpoint-interval=1h")
    with running_proxy() as proxy:
        writer = start_cluster(1, store=own_minio).leader()
        wait_until(lambda: writer.call("CHECKPOINT"), "the first checkpoint")
        roots = tmp_path / "minio" / "data" / BUCKET / "db" / "roots"
        wait_until(lambda: len(list(roots.iterdir())) > 3, "its root")
        # A leader deletes a mark whose write it has sent twice, and the copy is to have this one.
        proxy.answer("POST", "delete", 200, b"<DeleteResult/>")
        writer.call("SET", "k", "precious")
        writer.kill()
    copy = tmp_path / "copy"

    def is_copied():
        shutil.rmtree(copy, ignore_errors=True)
        with contextlib.suppress(subprocess.CalledProcessError):  # The leader's last delete landed.
            download("db", copy)
            return True
        return False

    wait_until(is_copied, "a copy")
    record = record_with(copy, b"precious")
    take_away_from(record)
    expect_tools_to_miss(record, copy)


def test_running_follower_does_not_lead_on_a_shortened_log(start_cluster, store):
    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    await_first_checkpoint(store)
    follower = cluster.add_node()
    # It must get none of the lost records by push, so it sleeps through their whole epoch.
    follower.pause()
    writer.kill()
    writer.start()
    wait_until(lambda: writer.call("CHECKPOINT"), "the next leader's checkpoint")
    lost = lose_the_tail(writer, store)

    follower.resume()
    wait_until(lambda: "is missing" in follower.log() or follower.info()["varve_role"] == "leader")
    assert follower.info()["varve_role"] != "leader"
    put_back(lost)
    wait_until(lambda: follower.info()["varve_role"] == "leader", "the lead")
    assert wait_until(lambda: follower.call("GET", "k")) == b"precious"


def test_new_node_refuses_a_shortened_log_until_the_loss_is_accepted(start_cluster, store):
    cluster = start_cluster(1, store=store)
    writer = cluster.leader()
    writer.call("SET", "k", "old")
    await_first_checkpoint(store)
    lose_the_tail(writer, store)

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
