"""Short runs of a real cluster. VARVE_TEST_STORE=s3 puts its store in MinIO."""

import gzip
import os
import shutil
import subprocess
from pathlib import Path

import pytest

RUN = Path(__file__).with_name("run")
# Only this build has the planted bugs.
CHECK_BUILD = Path(__file__).resolve().parents[2] / "build/check/varve"


def lacks(what):
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"this run needs {what}")


@pytest.fixture
def command(tmp_path):
    store = "minio" if os.environ.get("VARVE_TEST_STORE") == "s3" else "directory"
    if store == "minio" and shutil.which("minio") is None:
        lacks("minio on PATH, from conda-forge's minio-server")
    return [RUN, "--store", store, "--out", tmp_path / "run"]


def test_promises_hold_through_every_kind_of_fault(command):
    assert subprocess.run(command, timeout=900).returncode == 0


def test_a_read_that_trips_over_collection_is_caught(command):
    if not CHECK_BUILD.exists():
        lacks("`make build-check`")
    out = command[-1]
    # Whether a read meets a deleted table is up to compaction: on a busy machine, in one run of
    # five. The first run with one is judged.
    for _ in range(40):
        shutil.rmtree(out, ignore_errors=True)
        result = subprocess.run(
            [*command, "--varve", CHECK_BUILD, "--only", "pause-and-wipe"],
            env=os.environ | {"VARVE_PLANTED_BUG": "read_trips_over_collection"},
            stdout=subprocess.PIPE,
            text=True,
            timeout=900,
        )
        histories = (gzip.decompress(file.read_bytes()) for file in out.glob("*.jsonl.gz"))
        # So short a run may be void, which says as little as one in which every promise held.
        has_verdict = result.returncode != 0 and "\nVOID: " not in result.stdout
        if has_verdict or any(b"is missing" in history for history in histories):
            break
    assert "FAILED: errors" in result.stdout, result.stdout
    assert "is missing" in result.stdout
