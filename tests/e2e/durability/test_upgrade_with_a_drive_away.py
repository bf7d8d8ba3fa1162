"""An earlier release's store, on a MinIO that lacks a drive but hides nothing."""

import os
import re

import pytest
from durability.test_drives_in_turn import pool  # noqa: F401
from harness import varve, wait_until
from minio_server import BUCKET
from release_data import Release, upload


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no mark shows the log's end")
@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_an_upgraded_store_gets_a_leader(pool, start_cluster, tmp_path, version):  # noqa: F811
    drives, store = pool(5, parity=2), f"s3://{BUCKET}/old"
    upload(Release(version, tmp_path) / "cut-short", f"{BUCKET}/old", os.environ)
    with drives.away(0):
        wait_until(lambda: "away" in varve("verify", "--store", store).stderr, "MinIO's report")
        node = start_cluster(0, store=store).add_node(wait=False)
        wait_until(lambda: re.search("drives are away|leads epoch", node.log()))
        waited = "leads epoch" not in node.log()
    wait_until(lambda: node.call("PUT", "key", "value"), "a write with every drive there")
    if waited:
        pytest.fail("it waited for the drive")
