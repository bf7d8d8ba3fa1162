"""A store that has lost an object is never taken for an empty one, or for an older one."""

import shutil

import pytest
from backups import back_up, contents, expect_refused, timestamps
from harness import varve, wait_until
from release_data import Release, rows_at


@pytest.fixture
def release(tmp_path):
    return Release("0.1.0", tmp_path)


@pytest.fixture
def source(release, start_cluster):
    return start_cluster(nodes=1, store=release / "store").nodes[0]


def lose(store, folder, index):
    """Removes one object, and gives its name."""
    path = sorted((store / folder).iterdir())[index]
    path.unlink()
    return f"{folder}/{path.name}"


@pytest.mark.parametrize(
    ("folder", "index"),
    [("roots", 0), ("roots", 1), ("roots", 2), ("manifests", 0), ("tables", 1), ("blobs", 1)],
)
def test_backup_names_what_its_store_has_lost(release, source, folder, index):
    backups = release / "backups"
    expect_refused(source, backups, lose(backups, folder, index), code=1)


@pytest.mark.parametrize("folder", ["tables", "blobs"])
def test_backup_names_an_object_that_was_cut_short(release, source, folder):
    path = min((release / "backups" / folder).iterdir())
    path.write_bytes(path.read_bytes()[:-1])
    expect_refused(source, release / "backups", f"{folder}/{path.name}", "bytes in place", code=1)


@pytest.mark.parametrize("folders", [["roots"], ["roots", "manifests"]])
def test_backup_store_with_no_root_left_is_not_empty(release, source, folders):
    for folder in folders:
        shutil.rmtree(release / "backups" / folder)
    expect_refused(source, release / "backups", "roots/0000000000000001", code=1)


def test_only_backup_is_not_taken_for_an_attempt_that_failed(source, tmp_path):
    backups = tmp_path / "new"
    back_up(source, backups)
    expect_refused(source, backups, lose(backups, "roots", -1), code=1)


def test_first_backup_that_failed_is_not_taken_for_a_loss(source, tmp_path):
    backups = tmp_path / "new"
    assert "TOOOLD" in back_up(source, backups, "--at", 1, check=False).stderr
    assert varve("verify", "--store", backups, check=False).returncode != 0
    back_up(source, backups)
    varve("verify", "--store", backups)


@pytest.mark.parametrize("index", [0, 1])
def test_restore_needs_no_old_root(release, start_cluster, new_store, index):
    backups, store = release / "backups", new_store()
    lose(backups, "roots", index)
    assert timestamps(backups) == release.expected["backups"]
    varve("restore", "--from", backups, "--store", store)
    node = start_cluster(nodes=1, store=store).nodes[0]
    assert rows_at(node, "LATEST") == release.rows_at(release.expected["backups"][-1])


def test_restore_names_a_lost_newest_root(release, new_store):
    name = lose(release / "backups", "roots", -1)
    result = varve("restore", "--from", release / "backups", "--store", new_store(), check=False)
    assert (result.returncode, name in result.stderr) == (1, True), result.stderr


def test_node_names_a_lost_root_and_starts_from_the_newest(release, start_cluster):
    name = lose(release / "store", "roots", 0)
    node = start_cluster(nodes=1, store=release / "store").nodes[0]
    assert rows_at(node, "LATEST") == release.rows_at(release.expected["commits"][-1][0])
    wait_until(lambda: name in node.log())


@pytest.mark.parametrize(("folder", "name"), [("restored", "cluster"), ("backups", "backup")])
def test_every_command_names_a_lost_identity(release, source, free_port, folder, name):
    store = release / folder
    (store / name).unlink()
    before = contents(store)
    node = ("--name=a", "--cache-disk=0", f"--listen=127.0.0.1:{free_port}")
    for command in [
        ("init", "--if-needed", "--store", store),
        ("serve", *node, "--store", store),
        ("verify", "--store", store),
        ("backup", "--node", source.address, "--to", store),
        ("restore", "--from", store, "--store", release / "new"),
        ("restore", "--from", release / "mixed-backups", "--store", store),
    ]:
        result = varve(*command, check=False)
        assert (result.returncode, f"`{name}`" in result.stdout + result.stderr) == (1, True), (
            result
        )
    assert contents(store) == before
