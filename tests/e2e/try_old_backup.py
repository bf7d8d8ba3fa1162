"""A backup by release 0.3.0 stops just after its root, which MinIO's drives then hide.

VARVE_RELEASED=/its/varve python3 -m pytest tests/e2e/try_old_backup.py
"""

import os
import threading
import time

from backup.test_absent_drives import NO_BUCKET, expect_unavailable, restore
from backup.test_backup_races import BACKUPS, serve  # noqa: F401
from backups import back_up
from durability.test_drives_in_turn import NOTICE_SECONDS, pool  # noqa: F401
from harness import varve, wait_until
from s3_proxy import running_proxy

# ruff: noqa: F811


def test_it_is_not_passed_over(pool, serve, tmp_path):
    drives, node, has_root = pool(5, parity=2), serve(), threading.Event()
    node.call("PUT", "key", "old")
    back_up(node, BACKUPS)
    node.call("PUT", "key", "new")

    def stop_before_the_sweep(method, path):
        if method == "PUT" and "/roots/" in path:
            has_root.set()
        return NO_BUCKET if has_root.is_set() and "manifests%2F" in path else None

    def gets_as_far_as_a_root():
        command = "backup", "--node", node.address, "--to", BACKUPS
        varve(*command, executable=os.environ["VARVE_RELEASED"], check=False)
        return has_root.is_set()

    with drives.away(0, 1), running_proxy() as front:
        front.intercept = stop_before_the_sweep
        wait_until(gets_as_far_as_a_root, "a root")
        time.sleep(NOTICE_SECONDS)  # Or MinIO would heal the root.
    latest = ("--store", tmp_path / "restored")
    with drives.away(2, 3):
        expect_unavailable(restore(*latest))
        node.call("PUT", "key", "newer")
        expect_unavailable(back_up(node, BACKUPS, check=False))
    wait_until(lambda: restore(*latest).returncode == 0, "a restore")
    assert serve(tmp_path / "restored").call("GET", "key") == b"new"
