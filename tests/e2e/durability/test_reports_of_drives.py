"""What nodes and backups do about MinIO's drives, with a proxy that gives the account of them."""

import json
import re
import uuid

from harness import varve, wait_until
from minio_server import BUCKET
from release_data import upload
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
