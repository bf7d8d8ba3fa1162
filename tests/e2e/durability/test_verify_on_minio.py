"""`varve verify`, on the objects that only a store which can miss its own has."""

import shutil

import pytest
from harness import STEADY_LEASE, varve, wait_until
from minio_server import BUCKET, running_minio

STORE = f"s3://{BUCKET}/db"


@pytest.fixture
def folder(tmp_path):
    """Where MinIO keeps STORE. Each object is a folder."""
    (tmp_path / "drive" / BUCKET).mkdir(parents=True)
    with running_minio(tmp_path, "drive"):
        varve("init", "--store", STORE, "--checkpoint-interval", "1h", "--lease", STEADY_LEASE)
        yield tmp_path / "drive" / BUCKET / "db"


@pytest.fixture
def stopped(folder, start_cluster):
    """The same, once a leader has collected the first checkpoint and stopped."""
    (first,) = folder.glob("manifests/*")
    node = start_cluster(1, store=STORE).leader()
    wait_until(lambda: node.call("PUT", "key", "value"))
    wait_until(lambda: node.call("CHECKPOINT") and not first.exists(), "a collection")
    node.stop()
    varve("verify", "--store", STORE)
    return folder


def problems():
    result = varve("verify", "--store", STORE, check=False)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stdout.splitlines()[:-1]


def test_a_damaged_anchor_is_named(stopped):
    anchor = max(stopped.glob("anchors/*"))
    shutil.copy(stopped / "cluster" / "xl.meta", anchor)
    (problem,) = problems()
    assert f"anchors/{anchor.name}" in problem


def test_rows_that_only_an_anchor_leads_to_are_checked(stopped):
    for root in sorted(stopped.glob("roots/*"))[1:]:
        shutil.rmtree(root)
    assert "1 tables of 1 rows" in varve("verify", "--store", STORE).stdout
    shutil.rmtree(stopped / "tables")
    assert all("tables/" in problem for problem in problems())


def test_the_latches_that_a_successor_needs_are_missed(stopped):
    shutil.rmtree(stopped / "latches")
    assert sum("latches/" in problem for problem in problems()) == 18  # Gate, mark and rounds.


def test_the_latches_that_the_first_leader_needs_are_missed(folder, start_cluster):
    varve("verify", "--store", STORE)
    shutil.rmtree(folder / "latches")
    assert sum("latches/" in problem for problem in problems()) == 16
    node = start_cluster(0, store=STORE).add_node(wait=False)
    wait_until(lambda: "has claimed epoch" in node.log(), "a claim")
    node.kill()
    assert any("latches/" in problem for problem in problems())


def test_a_missing_record_hides_no_other_damage(folder, start_cluster):
    node = start_cluster(1, store=STORE).leader()
    wait_until(lambda: node.call("CHECKPOINT"))
    for value in (bytes(100_000), "precious", "next", "last"):
        node.call("PUT", "key", value)
    node.stop()
    shutil.rmtree(folder / "blobs")
    (record,) = (p for p in folder.glob("log/*/*/xl.meta") if b"precious" in p.read_bytes())
    shutil.rmtree(record.parent)
    assert [problem.split("/")[0] for problem in problems()] == ["blobs", "log"]
