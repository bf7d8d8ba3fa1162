"""What nodes and backups do about MinIO's drives, with a proxy that gives the account of them."""

import json
import os
import re
import shutil
import time
import uuid

import pytest
from harness import varve, wait_until
from minio_server import BUCKET
from release_data import Release, rows_at, upload
from s3_proxy import failure


def three_drives(first="ok"):
    return 200, json.dumps({"Disks": [{"state": state} for state in (first, "ok", "ok")]}).encode()


def test_a_pass_whose_looks_fail_is_not_called_done(proxy, start_cluster):
    def intercept(method, path):
        if method == "HEAD" and "/manifests/" in path:
            return failure(500, "InternalError")
        return three_drives() if path.endswith("/storageinfo") else None

    store = f"s3://{BUCKET}/{uuid.uuid4().hex}"
    varve("init", "--store", store, "--checkpoint-interval", "1h")
    proxy.intercept = intercept
    node = start_cluster(1, store=store).leader()
    told = wait_until(lambda: re.search("MinIO.* heal .*", node.log()), "a pass", timeout=180)
    assert "looks failed" in told[0]


def test_a_backup_heals_only_once_it_is_saved(proxy, start_cluster, tmp_path):
    varve("init", "--store", tmp_path / "store")
    node = start_cluster(1, store=tmp_path / "store").leader()
    prefix, paths = f"{BUCKET}/{uuid.uuid4().hex}", []
    command = ("backup", "--node", node.address, "--to", f"s3://{prefix}")
    varve(*command)
    (tmp_path / "extra").mkdir()
    (tmp_path / "extra" / "bystander").write_text("only healing asks for this")
    upload(tmp_path / "extra", prefix, proxy.direct)

    def intercept(method, path):
        if (method == "PUT" and "/roots/" in path) or path.endswith("/bystander"):
            paths.append(path)
        return three_drives() if path.endswith("/storageinfo") else None

    proxy.intercept = intercept
    varve(*command)
    assert "/roots/" in paths[0]
    assert f"/{prefix}/bystander" in paths


@pytest.mark.parametrize("last_shown", [0, 2], ids=["an empty log", "a handover"])
def test_an_upgrade_loses_no_hidden_epoch(proxy, start_cluster, tmp_path, last_shown):
    whole = Release("0.3.0", tmp_path) / "store"
    early, late = shutil.copytree(whole, tmp_path / "early"), tmp_path / "late"
    epochs = [*early.glob("log/*"), *early.glob("epochs/*")]
    hidden = [path for path in epochs if int(path.name[:16], 16) > last_shown]
    for path in [*hidden, *early.glob("roots/*-*"), *sorted(early.glob("manifests/*"))[1:]]:
        os.renames(path, late / path.relative_to(early))
    prefix, missed, asked_at = f"{BUCKET}/{uuid.uuid4().hex}", [], []

    def report_late(_, path):
        if f"/epochs/{last_shown + 1:016x}" in path:
            missed.append(path)
        if not path.endswith("/storageinfo"):
            return None
        if missed:
            asked_at.append(time.monotonic())
        return three_drives("offline" if asked_at and asked_at[-1] > asked_at[0] + 2 else "ok")

    upload(early, prefix, proxy.direct)
    proxy.intercept = report_late
    node = start_cluster(0, store=f"s3://{prefix}").add_node(wait=False)
    assert wait_until(lambda: re.search("can hide|leads epoch", node.log()))[0] == "can hide"
    node.kill()  # An upload does not bring all back at once, as a drive does.
    upload(late, prefix, proxy.direct)
    proxy.intercept = lambda *_: None
    node.start()
    expected = rows_at(start_cluster(1, store=whole).leader(), "LATEST")
    assert wait_until(lambda: rows_at(node, "LATEST")) == expected


def failing_reads_of(folder):
    """An intercept. A drive's count of errors rises with each listing, but it is called sound."""
    listings = []

    def intercept(_, path):
        if f"{folder}%2F" in path:
            listings.append(path)
        drive = {"state": "ok", "metrics": {"totalErrorsAvailability": len(listings)}}
        report = json.dumps({"Disks": [drive] * 3}).encode()
        return (200, report) if path.endswith("/storageinfo") else None

    return intercept


def test_no_store_is_made_on_a_doubtful_listing(proxy):
    command = ("init", "--store", f"s3://{BUCKET}/{uuid.uuid4().hex}")
    proxy.intercept = failing_reads_of("probes")
    result = varve(*command, check=False)
    assert (result.returncode, "is failing" in result.stderr) == (1, True), result
    varve(*command, env=proxy.direct)
