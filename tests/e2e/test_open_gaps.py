"""Known gaps in the guards around stores. Only `pytest.fail` counts as showing one."""

import os

import pytest
from harness import varve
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
