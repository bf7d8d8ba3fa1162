"""Known gaps in the guards around stores. Only `pytest.fail` counts as showing one."""

import os
import shutil

import pytest
from backups import back_up
from harness import varve, wait_until
from test_naming_stores import with_mounts


def open_gap(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@open_gap("nothing tells such a mount point from a new store")
def test_no_store_is_made_where_an_unknown_volume_is_missing(tmp_path):
    point = tmp_path / "point"
    point.mkdir()
    init = ("init", "--if-needed", "--store", point / "store")
    mount = f"mount -t tmpfs tmpfs '{point}'"
    try:
        first = with_mounts(mount, *init, XDG_STATE_HOME=str(tmp_path / "lost state"))
    except pytest.fail.Exception as error:
        raise RuntimeError("the harness is broken") from error
    assert first.returncode == 0, first.stderr

    varve(*init, check=False, env=os.environ | {"XDG_STATE_HOME": str(tmp_path / "state")})
    if (point / "store").exists():
        pytest.fail("a new cluster was made on the disk below")


@open_gap("a cluster remembers only its last 32 leaders")
def test_a_copy_of_the_store_is_refused_after_many_leaders(start_cluster, tmp_path):
    store, backups = tmp_path / "store", tmp_path / "backups"
    varve("init", "--store", store)
    original = start_cluster(1, store=store).leader()
    original.call("PUT", "key", "value")
    original.stop()
    shutil.copytree(store, tmp_path / "copy")
    original.start()
    back_up(original, backups)
    original.stop()

    copy = start_cluster(2, store=tmp_path / "copy")
    assert "a copy of" in back_up(copy.leader(), backups, check=False).stderr
    for _ in range(33):
        wait_until(lambda: copy.leader().call("STEPDOWN"), "a change of leader")
        wait_until(lambda: copy.leader().call("PUT", "other", "value"), "a write")
    result = back_up(copy.leader(), backups, check=False)
    if result.returncode == 0:
        pytest.fail("the copy was taken for the cluster")
    assert "a copy of" in result.stderr
