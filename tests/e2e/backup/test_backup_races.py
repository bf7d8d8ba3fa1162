"""Backups and restores that meet other commands, or a disk or a node that is short of room."""

import contextlib
import os
import re
import shutil
import subprocess
import uuid

import pytest
from backups import back_up, forget_history
from durability.test_lying_store import replaced  # noqa: F401
from harness import PATIENCE, varve
from minio_server import BUCKET, running_minio
from rig.nodes import BINARY
from s3_proxy import running_proxy
from space.test_full_store import small_disk  # noqa: F401

BACKUPS = f"s3://{BUCKET}/backups"


@pytest.fixture
def serve(start_cluster, tmp_path):
    """Call it for the one node of a new cluster, or of a directory's."""

    def start(store=None, **options):
        if store is None:
            store = tmp_path / uuid.uuid4().hex
            varve("init", "--store", store)
        return start_cluster(nodes=1, store=store, **options).nodes[0]

    return start


@pytest.fixture
def folder(tmp_path):
    """Where MinIO keeps BACKUPS."""
    (tmp_path / "drive" / BUCKET).mkdir(parents=True)
    return tmp_path / "drive" / BUCKET / "backups"


@pytest.fixture
def proxy(folder, tmp_path):
    with running_minio(tmp_path, "drive"), running_proxy() as server:
        yield server


@contextlib.contextmanager
def held(proxy, method, part, *command):
    """Runs a command up to such a request. Its `returncode` and `output` are set afterwards."""
    with contextlib.ExitStack() as steps:
        with proxy.holding(method, part) as wait_until_held:
            process = steps.enter_context(
                subprocess.Popen(
                    [BINARY, *command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
                )
            )
            steps.callback(process.kill)
            wait_until_held()
            yield process
        process.output = process.communicate(timeout=PATIENCE)[0]


def back_up_directly(proxy, node, *options, check=True):
    command = ("backup", "--node", node.address, "--to", BACKUPS, *options)
    return varve(*command, env=proxy.direct, check=check)


@pytest.mark.parametrize("part", ["/tables/", "/roots/"])
def test_a_backup_that_outlives_its_store_spares_the_next(serve, proxy, folder, tmp_path, part):
    node = serve()
    for key in range(3):
        node.call("PUT", key, "value")
        back_up_directly(proxy, node)
    node.call("PUT", "last", "value")
    with held(proxy, "PUT", part, "backup", "--node", node.address, "--to", BACKUPS) as old:
        shutil.rmtree(folder)
        back_up_directly(proxy, node)
    assert (old.returncode, "replaced" in old.output) == (1, True), old.output
    varve("restore", "--from", BACKUPS, "--store", tmp_path / "restored")
    assert serve(tmp_path / "restored").digest() == node.digest()


@pytest.mark.parametrize("taken_back", [False, True])
@pytest.mark.parametrize("number", [3, 5])
def test_a_root_that_lands_in_the_next_store_is_passed_over(serve, tmp_path, number, taken_back):
    node, earlier, backups = serve(), tmp_path / "earlier", tmp_path / "backups"
    for key in range(4):
        node.call("PUT", key, "value")
        back_up(node, earlier)
    back_up(node, backups)
    stray = f"roots/{number:016x}"
    shutil.copy(earlier / stray, backups / stray)

    for key in range(5):
        varve("verify", "--store", backups)
        report = varve("restore", "--from", backups, "--store", tmp_path / f"restored{key}").stdout
        assert f"Restored {4 + key} rows" in report
        node.call("PUT", f"later/{key}", "value")
        back_up(node, backups)
        if taken_back and key == 2:
            (backups / stray).unlink()

    (backups / f"roots/{number + 2:016x}").unlink()
    assert f"has lost roots/{number + 2:016x}" in back_up(node, backups, check=False).stderr


def test_a_damaged_root_is_not_taken_for_another_stores(serve, tmp_path):
    node, backups = serve(), tmp_path / "backups"
    for key in range(2):
        node.call("PUT", key, "value")
        back_up(node, backups)
    root = max(backups.glob("roots/*"))
    sound = root.read_bytes()
    for offset, byte in enumerate(sound):
        root.unlink()
        root.write_bytes(sound[:offset] + bytes([byte ^ 1]) + sound[offset + 1 :])
        done = varve("restore", "--from", backups, "--store", tmp_path / "restored", check=False)
        assert f"CORRUPT roots/{root.name}" in done.stderr


@pytest.mark.usefixtures("replaced")
@pytest.mark.parametrize("part", ["/manifests/", "/roots/"])
def test_two_backups_at_once_spare_a_store_whose_creates_replace(serve, proxy, tmp_path, part):
    node = serve()
    node.call("PUT", "first", "value")
    back_up_directly(proxy, node)
    node.call("PUT", "second", "value")
    with held(proxy, "PUT", part, "backup", "--node", node.address, "--to", BACKUPS) as slow:
        node.call("PUT", "third", "value")
        back_up_directly(proxy, node)
    expect_restores(serve, node, tmp_path / "restored")
    assert (slow.returncode, "finished first" in slow.output) == (1, True), slow.output


def test_a_hidden_root_does_not_bring_back_the_backup_before(serve, proxy, folder, tmp_path):
    node = serve()
    node.call("PUT", "key", "old")
    back_up_directly(proxy, node)
    node.call("PUT", "key", "new")
    nothing = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
    proxy.answer("GET", "manifests%2F", 200, nothing)
    back_up(node, BACKUPS)

    max(folder.glob("roots/*")).rename(tmp_path / "hidden")
    done = varve("restore", "--from", BACKUPS, "--store", tmp_path / "restored", check=False)
    assert (done.returncode, "UNAVAILABLE" in done.stderr) == (1, True), done.stderr


def test_a_backup_is_not_reported_while_the_one_before_could_come_back(serve, proxy):
    node = serve()
    back_up_directly(proxy, node)
    node.call("PUT", "key", "new")
    with held(proxy, "PUT", "/roots/", "backup", "--node", node.address, "--to", BACKUPS) as done:
        proxy.answer("POST", "delete", 200, b"<DeleteResult/>")
    assert (done.returncode, "may not count" in done.output) == (1, True), done.output


@pytest.mark.parametrize("part", ["/manifests/", "prefix=backups%2F$", "/tables/"])
def test_an_overtaken_backup_does_not_blame_the_store(serve, proxy, part):
    node = serve()

    def back_up_a_change():
        node.call("PUT", "key", uuid.uuid4().hex)
        back_up_directly(proxy, node, "--keep", 1)

    back_up_a_change()
    if part == "/tables/":
        forget_history(node)
    with held(proxy, "GET", part, "backup", "--node", node.address, "--to", BACKUPS) as slow:
        for _ in range(4):
            back_up_a_change()
    assert slow.returncode == 0 or "finished first" in slow.output, slow.output
    varve("verify", "--store", BACKUPS)


def kill_part_way(proxy, node):
    """Leaves BACKUPS with two pages of the node's rows, each saved by itself."""
    for first in range(0, 6000, 1000):
        node.call("MSET", *(word for n in range(first, first + 1000) for word in (f"{n:04}", n)))
    node.call("PUT", "0000-large", os.urandom(100_000))
    command = ("backup", "--node", node.address, "--to", BACKUPS, "--save-every", "0s")
    with held(proxy, "PUT", "/manifests/0000000000000003", *command) as killed:
        killed.kill()
    assert "no finished backup" in varve("verify", "--store", BACKUPS, check=False).stderr


def expect_restores(serve, node, store):
    varve("verify", "--store", BACKUPS)
    varve("restore", "--from", BACKUPS, "--store", store)
    assert serve(store).digest() == node.digest()


def test_a_killed_first_backup_goes_on_with_what_has_changed_since(serve, proxy, tmp_path):
    node = serve()
    kill_part_way(proxy, node)
    node.call("MSET", "0001", "changed", "0001-new", "new", "5998", "changed")
    node.call("DEL", "0002", "1998", "1999", "5999")
    report = back_up_directly(proxy, node).stdout
    copied = int(re.search(r"Backed up 5,998 rows .*: ([\d,]+) copied", report)[1].replace(",", ""))
    assert copied < 4010
    expect_restores(serve, node, tmp_path / "restored")


def test_another_cluster_takes_nothing_from_a_killed_first_backup(serve, proxy, folder, tmp_path):
    other = serve()
    other.call("PUT", "0001", "older")
    kill_part_way(proxy, serve())
    assert "is deleted" in back_up_directly(proxy, other).stderr
    assert not any((folder / "blobs").rglob("xl.meta"))
    expect_restores(serve, other, tmp_path / "restored")


def test_first_backups_share_the_store_that_one_of_them_makes(serve, proxy):
    node = serve()
    command = ("backup", "--node", node.address, "--to", BACKUPS)
    with held(proxy, "PUT", "/probes/claim", *command) as slow:
        back_up_directly(proxy, node)
    assert slow.returncode == 0, slow.output


@pytest.mark.parametrize("rival", ["init", "restore"])
@pytest.mark.parametrize("first", ["cluster", "backup"])
def test_only_one_command_gets_an_empty_store(serve, proxy, folder, tmp_path, rival, first):
    node = serve()
    back_up(node, tmp_path / "others")
    source = ("--from", tmp_path / "others") if rival == "restore" else ()
    commands = {
        "cluster": (rival, *source, "--store", BACKUPS),
        "backup": ("backup", "--node", node.address, "--to", BACKUPS),
    }
    with held(proxy, "PUT", f"/backups/{first}", *commands.pop(first)) as winner:
        ((second, command),) = commands.items()
        loser = varve(*command, env=proxy.direct, check=False)
    assert (winner.returncode, loser.returncode) == (0, 2), (winner.output, loser.stderr)
    assert not (folder / second).exists()
    varve("verify", "--store", BACKUPS)


@pytest.mark.parametrize("keep", [2, 1])
def test_a_restore_outlasts_a_backup_that_moves_its_rows(serve, proxy, folder, tmp_path, keep):
    node, restored = serve(), tmp_path / "restored"
    node.client().mset({f"old/{key}": os.urandom(1 << 16) for key in range(224)})
    back_up_directly(proxy, node)
    kept = node.call("GET", "old/0")[:100]
    (blob,) = (
        part.parents[1] for part in folder.glob("blobs/*/*/part.1") if kept in part.read_bytes()
    )
    node.call("DEL", *(f"old/{key}" for key in range(1, 224)))
    for key in range(3):  # These come first, so the restore must go on from the middle.
        node.call("PUT", f"new/{key}", os.urandom(3 << 20))
    back_up_directly(proxy, node)
    expected = node.digest()

    with held(
        proxy, "GET", blob.name, "restore", "--from", BACKUPS, "--store", restored
    ) as restore:
        node.call("PUT", "newer", "value")
        back_up_directly(proxy, node, "--keep", keep)
        assert not blob.exists()
    if keep == 1:
        assert (restore.returncode, "pushed out" in restore.output) == (1, True), restore.output
    else:
        assert "Restored 4 rows" in restore.output
        assert serve(restored).digest() == expected


def test_an_interrupted_restore_is_named_by_the_next(serve, tmp_path):
    back_up(serve(), tmp_path / "backups")
    command = ("restore", "--from", tmp_path / "backups", "--store", tmp_path / "restored")
    varve(*command)
    shutil.rmtree(tmp_path / "restored" / "roots")  # A restore writes its root last.
    assert "interrupted here, empty the store" in varve(*command, check=False).stderr


def test_a_killed_backups_leftovers_make_way(serve, small_disk):  # noqa: F811
    node, backups = serve(), small_disk / "backups"
    node.call("PUT", "first", os.urandom(100_000))
    assert "TOOOLD" in back_up(node, backups, "--at", 1, check=False).stderr
    leftover = backups / "blobs" / f"{1:016x}-{7:016x}"
    leftover.parent.mkdir()
    leftover.write_bytes(bytes(40 << 20))
    for key in range(32):
        node.call("PUT", key, os.urandom(1 << 20))

    back_up(node, backups)
    assert not leftover.exists()
    varve("verify", "--store", backups)


@pytest.mark.parametrize("by", ["feed", "scan"])
def test_changes_are_fetched_in_pieces_that_fit_the_node(serve, tmp_path, by):
    node, backups = serve(client_buffers="128MiB"), tmp_path / "backups"
    node.call("PUT", "first", "value")
    back_up(node, backups)
    node.client().mset({f"a/{key}": "small" for key in range(3000)})
    for key in range(400):
        node.call("PUT", f"b/{key}", bytes(900_000))
    if by == "scan":
        forget_history(node)
    assert "3,400 copied" in back_up(node, backups).stdout
