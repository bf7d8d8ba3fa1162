"""A backup by release 0.3.0 stops just after its root, which absent drives then hide.

This release stands in for that one. tests/e2e/try_old_backup.py runs the real 0.3.0.
"""

import shutil

import pytest
from backup.test_absent_drives import expect_unavailable, report_a_drive_away, restore
from backup.test_backup_races import BACKUPS, folder, proxy, serve  # noqa: F401
from backups import back_up

# ruff: noqa: F811


def sweep_deltas(folder):
    """As 0.3.0 does before it writes anything."""
    newest = max(folder.glob("manifests/*")).name.split("-")[0]
    for delta in list(folder.glob("deltas/*")):
        if delta.name < newest:
            shutil.rmtree(delta)


def sweep_nothing(_):
    """As 0.3.0 does if drives hide the voucher from it, though not the root beside that."""


OPEN = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bugs/hidden-root-restores-an-older-backup.md"
)


@pytest.mark.parametrize("sweep", [sweep_deltas, pytest.param(sweep_nothing, marks=OPEN)])
def test_its_backup_is_not_passed_over(serve, proxy, folder, tmp_path, sweep):
    node, visible = serve(), tmp_path / "visible"
    node.call("PUT", "key", "old")
    back_up(node, BACKUPS)
    sweep(folder)
    shutil.copytree(folder, visible)
    node.call("PUT", "key", "new")
    back_up(node, BACKUPS)

    folder.rename(tmp_path / "hidden")
    visible.rename(folder)
    report_a_drive_away(proxy)
    expect_unavailable(restore("--store", tmp_path / "restored"))
    expect_unavailable(back_up(node, BACKUPS, check=False))
