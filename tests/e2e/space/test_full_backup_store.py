"""Backups in little room: the reserve, the steps of compaction, and a lower --keep."""

import os
import shutil
import subprocess
import threading

import pytest
from backup.test_backup_garbage import leave_free
from backup.test_backup_races import (  # noqa: F401
    BACKUPS,
    back_up_directly,
    expect_restores,
    folder,
    proxy,
    serve,
)
from backups import back_up, timestamps
from harness import PATIENCE, varve
from rig.nodes import BINARY
from s3_proxy import failure
from space.test_full_store import small_disk  # noqa: F401

FULL = failure(507, "XMinioStorageFull")


def write(node, keys, size=600):
    for first in range(0, len(keys), 200):
        node.client().mset({f"{key:05}": os.urandom(size) for key in keys[first : first + 200]})


@pytest.fixture
def changed(serve, proxy):  # noqa: F811
    """A node that has changed half of its rows since its backup."""
    node = serve()
    node.call("PUT", "large", os.urandom(100_000))
    write(node, range(400))
    back_up_directly(proxy, node)
    write(node, range(0, 400, 2))
    return node


def run_short(store, answer=lambda path: None):
    """The first table finds no room. `answer` is asked about every other PUT."""
    first = {}

    def intercept(method, path):
        if method != "PUT":
            return None
        return FULL if "/tables/" in path and first.setdefault(0, path) == path else answer(path)

    store.intercept = intercept


def test_no_table_may_take_the_room_of_the_reserve(changed, proxy, folder):  # noqa: F811
    pieces = {}

    def count(path):
        if "/tables/" in path:
            pieces.setdefault(path, len(list(folder.glob("reserve/*"))))

    run_short(proxy, count)
    back_up(changed, BACKUPS, "--keep=1")
    assert len(pieces) >= 2, "the changes and a step"
    assert all(pieces.values()), pieces


@pytest.mark.parametrize("reserve_helps", [True, False])
def test_a_step_whose_root_finds_no_room_fails_no_backup(
    changed, serve, proxy, folder, tmp_path, reserve_helps  # noqa: F811
):  # fmt: skip
    step_root, pieces = f"roots/{4:016x}", []

    def refuse(path):
        if step_root not in path:
            return None
        pieces.append(len(list(folder.glob("reserve/*"))))
        return None if reserve_helps and pieces[-1] < pieces[0] else FULL

    run_short(proxy, refuse)
    back_up(changed, BACKUPS, "--keep=1")
    assert pieces
    assert (folder / step_root).exists() == reserve_helps
    expect_restores(serve, changed, tmp_path / "restored")


def test_a_backup_in_little_room_finds_damage_before_it_drops_one(changed, proxy, folder):  # noqa: F811
    [blob] = folder.glob("blobs/*/xl.meta")
    damaged = bytearray(blob.read_bytes())
    damaged[50_000] ^= 1
    blob.write_bytes(damaged)
    kept = timestamps(BACKUPS)
    run_short(proxy)
    done = back_up(changed, BACKUPS, "--keep=1", check=False)
    assert (done.returncode, blob.parent.name in done.stderr) == (1, True), done
    assert timestamps(BACKUPS) == kept


def test_a_backup_succeeds_if_another_builds_on_it_at_once(changed, proxy, folder):  # noqa: F811
    turn, second = threading.Lock(), []

    def follow_its_root(method, path):
        with turn:
            if "manifests%2F" in path and (folder / f"roots/{3:016x}").exists() and not second:
                second.append(back_up_directly(proxy, changed, check=False))

    def write_behind_its_pin(method, path):
        if method == "PUT" and "/tables/" in path:
            changed.call("PUT", "later", "value")
            proxy.intercept = follow_its_root

    proxy.intercept = write_behind_its_pin
    back_up(changed, BACKUPS)
    assert second[0].returncode == 0, second
    assert len(timestamps(BACKUPS)) == 3


@pytest.mark.parametrize(("rows", "size"), [(10_000, 600), (600, 10_000)])
def test_a_lower_keep_makes_room(serve, small_disk, tmp_path, rows, size):  # noqa: F811
    node, backups, digests = serve(), small_disk / "backups", []
    for keys in [range(rows), *(range(turn, rows, 4) for turn in range(3))]:
        write(node, keys, size)
        back_up(node, backups)
    digests.append(node.digest())
    kept = timestamps(backups)
    leave_free(small_disk, 0)
    write(node, range(0, rows, 10), size)
    digests.append(node.digest())

    refused = back_up(node, backups, check=False)
    assert (refused.returncode, "--keep" in refused.stderr) == (1, True), refused
    assert timestamps(backups) == kept
    assert "have been dropped" in back_up(node, backups, "--keep=2").stderr
    varve("verify", "--store", backups)
    for ts, digest in zip(timestamps(backups), digests, strict=True):
        varve("restore", "--from", backups, "--at", ts, "--store", tmp_path / str(ts))
        assert serve(tmp_path / str(ts)).digest() == digest


@pytest.mark.parametrize("a_step_fits", [True, False])
def test_a_lower_keep_waits_for_minio_to_empty_its_trash(
    changed, serve, proxy, tmp_path, a_step_fits  # noqa: F811
):  # fmt: skip
    back_up_directly(proxy, changed)
    write(changed, range(0, 400, 4))
    tickets, emptied = {}, threading.Event()

    def intercept(method, path):
        if path.endswith("/storageinfo"):
            return 200, b'{"Disks": [{"state": "ok"}]}'
        if method != "PUT" or "/tables/" not in path or emptied.is_set():
            return None
        # The changes are tried twice, and then comes a step.
        is_first_step = tickets.setdefault(path.rpartition("-")[0], len(tickets)) == 2
        return None if a_step_fits and is_first_step else FULL

    proxy.intercept = intercept
    command = [BINARY, "backup", "--node", changed.address, "--to", BACKUPS, "--keep=1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        said = ""
        for line in backup.stderr:
            said += "" if emptied.is_set() else line
            if "waiting for room" in line:
                emptied.set()
        assert backup.wait(PATIENCE) == 0, said
    assert ("have been dropped" in said) == a_step_fits, said
    expect_restores(serve, changed, tmp_path / "restored")


def test_a_lower_keep_drops_nothing_if_no_step_fits(serve, small_disk):  # noqa: F811
    node, backups = serve(), small_disk / "backups"
    for _ in range(3):
        write(node, range(400))
        back_up(node, backups)
    kept = timestamps(backups)
    shutil.rmtree(backups / "reserve")
    leave_free(small_disk, 128 << 10)
    write(node, range(400))
    assert "FULL" in back_up(node, backups, "--keep=1", check=False).stderr
    assert timestamps(backups) == kept


def test_no_step_is_held_for_a_blob_that_is_most_of_the_store(serve, small_disk):  # noqa: F811
    node, backups = serve(), small_disk / "backups"
    node.call("PUT", "large", os.urandom(8 << 20))
    leave_free(small_disk, 9 << 20)
    for turn in range(4):
        node.call("PUT", turn, os.urandom(150_000))
        back_up(node, backups)
