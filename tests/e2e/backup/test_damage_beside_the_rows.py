"""`verify` and `restore` beside damage that has cost no row."""

import os
import subprocess

import pytest
from backups import back_up
from harness import varve

# What ext4 answers once an error has made it read-only.
NO_SYNCS = """
#include <errno.h>
int fsync(int fd) { errno = EROFS; return -1; }
"""


@pytest.fixture
def backups(start_cluster, tmp_path):
    [node] = start_cluster(nodes=1).nodes
    back_up(node, tmp_path / "backups")
    return tmp_path / "backups"


@pytest.mark.xfail(reason="a reader syncs the folder too")
def test_backups_are_read_on_a_disk_that_an_error_has_made_read_only(backups, tmp_path):
    shim = tmp_path / "no_syncs.so"
    build = ["gcc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
    subprocess.run(build, input=NO_SYNCS, text=True, check=True)
    failed_disk = os.environ | {"LD_PRELOAD": str(shim)}
    varve("restore", "--list", "--from", backups, env=failed_disk)
    varve("verify", "--store", backups, env=failed_disk)


@pytest.mark.xfail(reason="it looks like a cluster that was never restored")
def test_verify_reports_that_a_restored_store_has_lost_its_origin(backups, tmp_path):
    restored = tmp_path / "restored"
    varve("restore", "--from", backups, "--store", restored)
    varve("verify", "--store", restored)
    (restored / "origin").unlink()
    assert varve("verify", "--store", restored, check=False).returncode != 0
