"""What a backup deletes, and what becomes of it if it cannot."""

import os
import shutil

from backup.test_backup_races import (  # noqa: F401
    BACKUPS,
    back_up_directly,
    folder,
    held,
    proxy,
    serve,
)
from backup.test_naming_stores import with_mounts
from backups import back_up
from harness import varve
from space.test_full_store import small_disk  # noqa: F401


def test_an_overtaken_backup_deletes_what_it_wrote(serve, proxy, folder):  # noqa: F811
    node = serve()
    back_up_directly(proxy, node)
    node.call("PUT", "key", os.urandom(100_000))
    with held(proxy, "PUT", "/blobs/", "backup", "--node", node.address, "--to", BACKUPS) as slow:
        back_up_directly(proxy, node)
        blobs = list((folder / "blobs").rglob("xl.meta"))
    assert "finished first" in slow.output
    assert list((folder / "blobs").rglob("xl.meta")) == blobs
    varve("verify", "--store", BACKUPS)


def test_garbage_that_cannot_be_deleted_fails_no_backup(serve, tmp_path):  # noqa: F811
    node, backups = serve(), tmp_path / "backups"
    back_up(node, backups)
    stuck = backups / "blobs" / f"{1:016x}-{7:016x}"
    stuck.parent.mkdir(exist_ok=True)
    stuck.write_bytes(b"garbage")
    command = ("backup", "--node", node.address, "--to", backups, "--keep=1")
    for value in range(2):
        node.call("PUT", "key", value)
        done = with_mounts(f"mount --bind {stuck} {stuck}", *command)
        assert (done.returncode, "garbage stays" in done.stderr) == (0, True), done.stderr
    varve("restore", "--from", backups, "--store", tmp_path / "restored")
    assert serve(tmp_path / "restored").digest() == node.digest()


def test_no_backup_succeeds_while_an_older_manifest_stays(serve, tmp_path):  # noqa: F811
    node, backups = serve(), tmp_path / "backups"
    back_up(node, backups)
    [stuck] = (backups / "manifests").iterdir()
    command = ("backup", "--node", node.address, "--to", backups)
    for value in range(2):
        node.call("PUT", "key", value)
        done = with_mounts(f"mount --bind {stuck} {stuck}", *command)
        assert (done.returncode, stuck.name in done.stderr) == (1, True), done.stderr
    back_up(node, backups)


def leave_free(disk, size):
    (disk / "another program's").write_bytes(bytes(shutil.disk_usage(disk).free - size))


def test_a_killed_backups_leftovers_make_way_with_no_block_free(serve, small_disk):  # noqa: F811
    node, backups = serve(), small_disk / "backups"
    node.call("PUT", "key", os.urandom(100_000))
    back_up(node, backups)
    (backups / "blobs" / f"{(1 << 32) + 1:016x}-{7:016x}").write_bytes(bytes(20 << 20))
    leave_free(small_disk, 0)
    back_up(node, backups)
    assert shutil.disk_usage(small_disk).free > 19 << 20


def test_twice_the_room_is_enough_however_much_has_changed(serve, small_disk):  # noqa: F811
    node, backups = serve(), small_disk / "backups"

    def write_all_rows():
        for first in range(0, 10_000, 1000):
            node.client().mset({key: os.urandom(600) for key in range(first, first + 1000)})

    write_all_rows()
    back_up(node, backups, "--keep", 1)
    leave_free(small_disk, shutil.disk_usage(small_disk).used * 5 // 4)
    write_all_rows()
    back_up(node, backups, "--keep", 1)
    varve("restore", "--from", backups, "--store", small_disk.parent / "restored")
    assert serve(small_disk.parent / "restored").digest() == node.digest()
