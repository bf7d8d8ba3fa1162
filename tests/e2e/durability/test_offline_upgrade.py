"""Releases before 0.4.0 left no marks. So on a store that can hide objects, only the operator's
timestamp shows whether the whole of their log is in sight."""

import json
import os
import shutil
import time
import uuid

import pytest
from durability.test_drives_in_turn import NOTICE_SECONDS, pool  # noqa: F401
from harness import varve, wait_until
from minio_server import BUCKET
from release_data import Release, rows_at, split_off_last_slots, upload

# ruff: noqa: F811

every_old_release = pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])


def last_write(release):
    return max(json.loads((release / "cut-short.json").read_text()).values())


def upgrade(store, through):
    return varve("upgrade", "--store", store, "--through", through, check=False)


def expect_refusal(start_cluster, store, through):
    """Neither a node nor the tool takes the part of the log that is in sight for all of it."""
    node = start_cluster(0, store=store).add_node(wait=False)
    assert node.wait_for_exit() == 2
    assert "varve upgrade --store URL --through TS" in node.log()
    refused = upgrade(store, through)
    assert (refused.returncode, f"before {through}" in refused.stderr) == (2, True), refused


def expect_upgrade(start_cluster, store, through, whole):
    upgraded = upgrade(store, through)
    assert upgraded.returncode == 0, upgraded
    node = start_cluster(1, store=store).leader()
    expected = rows_at(start_cluster(1, store=whole).leader(), "LATEST")
    assert wait_until(lambda: rows_at(node, "LATEST")) == expected
    wait_until(lambda: node.call("PUT", "key", "value"), "a write")
    node.kill()


@every_old_release
def test_no_record_is_lost_that_is_hidden_with_no_sign(minio, start_cluster, tmp_path, version):
    release, store = Release(version, tmp_path), f"{minio}/{uuid.uuid4().hex}"
    early, late = split_off_last_slots(release / "cut-short", tmp_path)
    upload(early, store.removeprefix("s3://"), os.environ)
    expect_refusal(start_cluster, store, last_write(release))
    upload(late, store.removeprefix("s3://"), os.environ)
    expect_upgrade(start_cluster, store, last_write(release), release / "cut-short")
    varve("verify", "--store", store)


@pytest.mark.parametrize("last_shown", [0, 2], ids=["an empty log", "a handover"])
def test_no_epoch_is_lost_that_is_hidden_with_no_sign(minio, start_cluster, tmp_path, last_shown):
    release, store = Release("0.3.0", tmp_path), f"{minio}/{uuid.uuid4().hex}"
    early, late = shutil.copytree(release / "store", tmp_path / "early"), tmp_path / "late"
    epochs = [*early.glob("log/*"), *early.glob("epochs/*")]
    hidden = [path for path in epochs if int(path.name[:16], 16) > last_shown]
    for path in [*hidden, *early.glob("roots/*-*"), *sorted(early.glob("manifests/*"))[1:]]:
        os.renames(path, late / path.relative_to(early))
    through = release.expected["commits"][-1][0]
    upload(early, store.removeprefix("s3://"), os.environ)
    node = start_cluster(0, store=store).add_node(wait=False)
    assert node.wait_for_exit() == 2
    assert upgrade(store, through).returncode == 2
    upload(late, store.removeprefix("s3://"), os.environ)
    expect_upgrade(start_cluster, store, through, release / "store")


@every_old_release
def test_no_record_is_lost_to_drives_that_are_away_in_turn(pool, start_cluster, tmp_path, version):
    drives = pool(5, parity=2)  # With three, a listing would show them.
    release, store = Release(version, tmp_path), f"s3://{BUCKET}/old"
    early, late = split_off_last_slots(release / "cut-short", tmp_path)
    upload(early, f"{BUCKET}/old", os.environ)
    with drives.away(0, 1):
        upload(late, f"{BUCKET}/old", os.environ)
        time.sleep(NOTICE_SECONDS)
    with drives.away(2, 3):
        expect_refusal(start_cluster, store, last_write(release))
    wait_until(lambda: upgrade(store, last_write(release)).returncode == 0, "the drives' return")
    expect_upgrade(start_cluster, store, last_write(release), release / "cut-short")


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_a_drive_that_hides_nothing_holds_up_no_upgrade(pool, start_cluster, tmp_path, version):
    drives, store = pool(5, parity=2), f"s3://{BUCKET}/old"
    release = Release(version, tmp_path)
    upload(release / "cut-short", f"{BUCKET}/old", os.environ)
    with drives.away(0):
        wait_until(lambda: "away" in varve("verify", "--store", store).stderr, "MinIO's report")
        expect_upgrade(start_cluster, store, last_write(release), release / "cut-short")


@every_old_release
def test_a_restored_store_that_never_served_is_upgraded(minio, start_cluster, tmp_path, version):
    release, store = Release(version, tmp_path), f"{minio}/{uuid.uuid4().hex}"
    upload(release / "restored", store.removeprefix("s3://"), os.environ)
    expect_upgrade(start_cluster, store, release.expected["backups"][-1], release / "restored")


def test_a_time_in_seconds_is_no_proof(tmp_path):
    release = Release("0.3.0", tmp_path)
    refused = upgrade(release / "cut-short", last_write(release) // 1_000_000)
    assert (refused.returncode, "microseconds" in refused.stderr) == (2, True), refused


def test_a_store_from_a_directory_needs_only_word_of_its_move(minio, start_cluster, tmp_path):
    release, store = Release("0.4.0", tmp_path), f"{minio}/{uuid.uuid4().hex}"
    upload(release / "store", store.removeprefix("s3://"), os.environ)
    node = start_cluster(0, store=store).add_node(wait=False)
    assert (node.wait_for_exit(), "--store-has-moved" in node.log()) == (2, True)
    varve("takeover", "--store", store, "--store-has-moved")
    node.start()
    assert rows_at(node, "LATEST") == release.rows_at(release.expected["commits"][-1][0])
