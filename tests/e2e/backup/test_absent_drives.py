"""Backups and restores while MinIO's drives come and go."""

import shutil
import threading
import time

import pytest
from backup.test_backup_races import BACKUPS, back_up_directly, folder, proxy, serve  # noqa: F401
from backups import back_up, timestamps
from durability.test_drives_in_turn import NOTICE_SECONDS, pool  # noqa: F401
from durability.test_reports_of_drives import failing_reads_of
from harness import varve, wait_until
from release_data import upload
from s3_proxy import failure, running_proxy

# ruff: noqa: F811

ONE_AWAY = 200, b'{"Disks": [{"state": "ok"}, {"state": "ok"}, {"state": "offline"}]}'
NO_BUCKET = failure(404, "NoSuchBucket")


def restore(*options):
    return varve("restore", "--from", BACKUPS, *options, check=False)


def expect_unavailable(done):
    assert (done.returncode, "UNAVAILABLE" in done.stderr) == (1, True), done


def report_a_drive_away(proxy, answer=lambda *_: None):
    proxy.intercept = lambda method, path: (
        ONE_AWAY if path.endswith("/storageinfo") else answer(method, path)
    )


def test_a_backup_that_stopped_after_its_root_is_not_passed_over(pool, serve, tmp_path):
    drives, node, has_root = pool(5, parity=2), serve(), threading.Event()
    node.call("PUT", "key", "old")
    back_up(node, BACKUPS)
    node.call("PUT", "key", "new")

    def stop_before_the_sweep(method, path):
        if method == "PUT" and "/roots/" in path:
            has_root.set()
        return NO_BUCKET if has_root.is_set() and "manifests%2F" in path else None

    with drives.away(0, 1), running_proxy() as front:
        front.intercept = stop_before_the_sweep
        wait_until(lambda: back_up(node, BACKUPS, check=False) and has_root.is_set(), "a root")
        time.sleep(NOTICE_SECONDS)  # Or MinIO would heal the root.
    latest = ("--store", tmp_path / "restored")
    with drives.away(2, 3):
        expect_unavailable(restore(*latest))
        expect_unavailable(restore("--list"))
        node.call("PUT", "key", "newer")
        expect_unavailable(back_up(node, BACKUPS, check=False))
    wait_until(lambda: restore(*latest).returncode == 0, "a restore")
    assert serve(tmp_path / "restored").call("GET", "key") == b"new"


def test_the_latest_backup_is_restored_while_a_drive_is_away(serve, proxy, tmp_path):
    node = serve()
    back_up(node, BACKUPS)
    report_a_drive_away(proxy)
    for key in range(2):
        node.call("PUT", key, "value")
        assert "is saved" in back_up(node, BACKUPS, check=False).stderr
    assert restore("--store", tmp_path / "restored").returncode == 0
    assert serve(tmp_path / "restored").digest() == node.digest()


def test_a_backup_sweeps_nothing_on_a_doubtful_listing(serve, proxy, folder, tmp_path):
    node, garbage = serve(), f"blobs/{1:016x}-{7:016x}"
    proxy.intercept = failing_reads_of("manifests")
    first = back_up(node, BACKUPS, check=False)
    assert (first.returncode, "no backup was made" in first.stderr) == (1, True), first
    back_up_directly(proxy, node)
    (tmp_path / "extra" / "blobs").mkdir(parents=True)
    (tmp_path / "extra" / garbage).write_text("no manifest names this")
    upload(tmp_path / "extra", BACKUPS.removeprefix("s3://"), proxy.direct)

    node.call("PUT", "key", "value")
    result = back_up(node, BACKUPS, check=False)
    assert (result.returncode, "is saved, but" in result.stderr) == (1, True), result
    assert "garbage stays for now: a drive of MinIO's is failing" in result.stderr
    assert (folder / garbage / "xl.meta").exists()
    assert restore("--store", tmp_path / "restored").returncode == 0
    assert serve(tmp_path / "restored").digest() == node.digest()
    back_up_directly(proxy, node)
    assert not (folder / garbage / "xl.meta").exists()


def test_a_backup_with_no_voucher_must_be_named_while_a_drive_is_away(
    serve, proxy, folder, tmp_path
):
    node, store = serve(), tmp_path / "restored"
    node.call("PUT", "key", "value")
    back_up(node, BACKUPS)
    [ts] = timestamps(BACKUPS)
    shutil.rmtree(max(folder.glob("deltas/*")))
    report_a_drive_away(proxy)
    listed = restore("--list")
    expect_unavailable(listed)
    assert listed.stdout.startswith(f"{ts} ")
    assert f"--at {ts}" in restore("--store", store).stderr
    expect_unavailable(restore("--store", store, "--at", ts + 1))
    assert restore("--store", store, "--at", ts).returncode == 0
    assert serve(store).digest() == node.digest()


def test_a_backup_store_that_may_be_hidden_is_not_called_empty(proxy):
    assert restore("--list").returncode == 2
    report_a_drive_away(proxy)
    expect_unavailable(restore("--list"))


def test_a_bucket_that_goes_for_a_moment_is_not_blamed(serve, proxy):
    proxy.answer("PUT", "/roots/", *NO_BUCKET)
    expect_unavailable(back_up(serve(), BACKUPS, check=False))


def test_a_bucket_that_stays_missing_is_blamed_only_if_no_drive_is_away(proxy):
    proxy.intercept = lambda _, path: None if path.startswith("/minio/") else NO_BUCKET
    assert restore("--list").returncode == 2
    report_a_drive_away(proxy, proxy.intercept)
    expect_unavailable(restore("--list"))


@pytest.mark.parametrize("is_first", [True, False])
def test_a_failed_trial_condemns_the_store_only_if_no_drive_is_away(serve, proxy, is_first):
    node = serve()
    if not is_first:
        back_up(node, BACKUPS)
    proxy.answer("PUT", "/probes/", 200)
    assert back_up(node, BACKUPS, check=False).returncode == 2
    report_a_drive_away(proxy, proxy.intercept)
    expect_unavailable(back_up(node, BACKUPS, check=False))
