"""`verify` and `restore` beside damage that has cost no row."""

import os
import stat
import subprocess

import pytest
from backup.test_backup_races import folder, proxy  # noqa: F401
from backups import back_up
from harness import varve, wait_until
from minio_server import BUCKET
from release_data import Release, upload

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


def test_backups_are_read_on_a_disk_that_an_error_has_made_read_only(backups, tmp_path):
    shim = tmp_path / "no_syncs.so"
    build = ["gcc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
    subprocess.run(build, input=NO_SYNCS, text=True, check=True)
    failed_disk = os.environ | {"LD_PRELOAD": str(shim)}
    varve("restore", "--list", "--from", backups, env=failed_disk)
    varve("verify", "--store", backups, env=failed_disk)
    assert not [path for path in backups.rglob("*") if path.stat().st_mode & stat.S_ISVTX]


def test_verify_reports_that_a_restored_store_has_lost_its_origin(backups, tmp_path):
    restored = tmp_path / "restored"
    varve("restore", "--from", backups, "--store", restored)
    varve("verify", "--store", restored)
    (restored / "origin").unlink()
    done = varve("verify", "--store", restored, check=False)
    assert (done.returncode, "origin is missing" in done.stdout + done.stderr) == (1, True), done


def test_verify_passes_an_upgrade_that_was_killed_after_an_anchor(
    proxy,  # noqa: F811
    folder,  # noqa: F811
    start_cluster,
    tmp_path,
):
    release = Release("0.2.0", tmp_path)
    old = release / "store"
    old_roots = len(list((old / "roots").iterdir()))
    upload(old, f"{BUCKET}/old", proxy.direct)
    store, roots = f"s3://{BUCKET}/old", folder.parent / "old" / "roots"
    varve("upgrade", "--store", store, "--through", release.expected["commits"][-1][0])
    node = start_cluster(nodes=1, store=store).leader()
    wait_until(lambda: len(list(roots.iterdir())) >= old_roots + 2, "a settled root")
    with proxy.holding("PUT", "/roots/") as wait_until_held:
        node.call("CHECKPOINT")
        wait_until_held()
        node.kill()
        varve("verify", "--store", store, env=proxy.direct)
