"""A real cluster meets each kind of fault once, and keeps every promise."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("store", ["directory", "minio"])
def test_promises_hold_through_every_kind_of_fault(tmp_path, store):
    if store == "minio" and shutil.which("minio") is None:
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing("minio is not on PATH: install conda-forge's minio-server")
    run = Path(__file__).with_name("run")
    result = subprocess.run([run, "--store", store, "--out", tmp_path / "run"], timeout=900)
    assert result.returncode == 0
