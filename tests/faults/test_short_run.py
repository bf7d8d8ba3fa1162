"""A real cluster meets each kind of fault once. VARVE_TEST_STORE=s3 puts its store in MinIO."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest


def test_promises_hold_through_every_kind_of_fault(tmp_path):
    store = "minio" if os.environ.get("VARVE_TEST_STORE") == "s3" else "directory"
    if store == "minio" and shutil.which("minio") is None:
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing("the fault run needs minio on PATH, from conda-forge's minio-server")
    run = Path(__file__).with_name("run")
    result = subprocess.run([run, "--store", store, "--out", tmp_path / "run"], timeout=900)
    assert result.returncode == 0
