"""Short runs of a real cluster.

VARVE_TEST_STORE=s3 puts its store in MinIO, and VARVE_TEST_SEED gives another seed than 1.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

RUN = Path(__file__).with_name("run")
# Only this build has the planted bugs.
CHECK_BUILD = Path(__file__).resolve().parents[2] / "build/check/varve"
ON_S3 = os.environ.get("VARVE_TEST_STORE") == "s3"


def lacks(what):
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"this run needs {what}")


@pytest.fixture
def command(tmp_path):
    store = "minio" if ON_S3 else "directory"
    if store == "minio" and shutil.which("minio") is None:
        lacks("minio on PATH, from conda-forge's minio-server")
    seed = os.environ.get("VARVE_TEST_SEED", "1")
    return [RUN, "--store", store, "--seed", seed, "--out", tmp_path / "run"]


# A new cluster on S3 has two deputies, and an older one may have none.
@pytest.mark.parametrize("deputies", ["0", "2"] if ON_S3 else ["0"])
def test_promises_hold_through_every_kind_of_fault(command, deputies):
    assert subprocess.run([*command, "--deputies", deputies], timeout=900).returncode == 0


# Only a directory's power can be cut.
@pytest.mark.skipif(ON_S3, reason="it runs on a directory")
def test_promises_hold_with_a_durable_panel(command):
    durable = ["--deputies", "2", "--durability", "deputies"]
    assert subprocess.run([*command, *durable], timeout=900).returncode == 0


def test_a_read_that_trips_over_collection_is_caught(command):
    if not CHECK_BUILD.exists():
        lacks("`make build-check`")
    result = subprocess.run(
        [*command, "--varve", CHECK_BUILD, "--only", "park-and-wipe"],
        env=os.environ | {"VARVE_PLANTED_BUG": "read_trips_over_collection"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=900,
    )
    assert "FAILED: errors" in result.stdout, result.stdout
    assert "is missing" in result.stdout
