"""What `init`, `up`, `backup` and `restore` make of the stores and backups that they are given."""

import os
import shutil
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from backups import back_up, timestamps
from harness import PATIENCE, varve, wait_until
from images import on_image
from rig.nodes import BINARY


@pytest.fixture
def backups(shared_cluster, tmp_path):
    back_up(shared_cluster.nodes[0], tmp_path / "backups")
    return tmp_path / "backups"


def with_mounts(script, *command, **variables):
    """Runs a subcommand after a script, which has a mount namespace of its own."""
    wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    result = subprocess.run(
        [*wrapper, f'{script} && echo mounted && exec "$@"', "sh", BINARY, *command],
        capture_output=True,
        check=False,
        text=True,
        timeout=PATIENCE,
        env=os.environ | variables,
    )
    if not result.stdout.startswith("mounted"):
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing(f"cannot mount here: {result.stderr}")
    return result


@pytest.mark.parametrize("witness", ["an earlier run", "fstab"])
@pytest.mark.parametrize("name", ["init", "up", "backup", "restore"])
def test_no_store_is_made_where_a_volume_is_missing(
    shared_cluster, backups, tmp_path, witness, name
):
    point = tmp_path / "mount point"
    point.mkdir()
    store, state = point / "store", {"XDG_STATE_HOME": str(tmp_path / "state")}
    init = ("init", "--store", store)
    command = {
        "init": init,
        "up": ("up", "--dir", point, "--nodes=1", "--port=0"),
        "backup": ("backup", "--node", shared_cluster.nodes[0].address, "--to", store),
        "restore": ("restore", "--from", backups, "--store", store),
    }[name]
    if witness == "fstab":
        if not Path("/etc/fstab").exists():
            pytest.skip("there is no /etc/fstab to mount another over")
        escaped = str(point).replace(" ", r"\040")
        (tmp_path / "fstab").write_text(f"none {escaped} tmpfs defaults 0 0\n")
        unmounted = f"mount --bind {tmp_path}/fstab /etc/fstab"
    else:
        unmounted = "true"
    mounted = f"{unmounted} && mount -t tmpfs tmpfs '{point}'"
    # Each run has an empty volume, so this also shows that a store can be removed and made again.
    for _ in range(2):
        first = with_mounts(mounted, *(init if name == "up" else command), **state)
        assert first.returncode == 0, first.stderr
    if witness == "fstab":
        shutil.rmtree(tmp_path / "state", ignore_errors=True)

    result = with_mounts(unmounted, *command, **state)
    assert result.returncode != 0
    assert f"nothing is mounted on {point}" in result.stderr
    assert not store.exists()


UNIT = "[Mount]\nWhat=tmpfs\nWhere={}\nType=tmpfs\n"


@pytest.mark.parametrize("given", ["point", "link"])
@pytest.mark.parametrize(
    ("file", "text", "folder"),
    [
        ("fstab", "none {} tmpfs defaults 0 0\n", "link"),
        ("systemd/system/data.mount", UNIT, "point"),
        ("systemd/system/data.mount", "[Mount]\r\n  Where = {}/ \r\n", "point"),
        ("systemd/system/local-fs.target.wants/data.mount", UNIT, "point"),
        ("systemd/system/data.mount.d/place.conf", UNIT, "point"),
        ("auto.master", "# Volumes\n{}\t/etc/auto.data --timeout=60\n", "point"),
        ("auto.direct", "{} -fstype=nfs files:/data\n", "point"),
    ],
    ids=["link in fstab", "unit", "untidy unit", "enabled unit", "drop-in", "map", "direct map"],
)
def test_no_store_is_made_where_the_system_expects_a_volume(tmp_path, file, text, folder, given):
    point, etc = tmp_path / "point", tmp_path / "etc"
    point.mkdir()
    (tmp_path / "link").symlink_to(point)
    (etc / file).parent.mkdir(parents=True)
    (etc / file).write_text(text.format(tmp_path / folder))
    (etc / "auto.master.d").mkdir()
    (etc / "auto.master.d" / "direct.autofs").write_text("/- auto.direct\n")
    unmounted, state = f"mount --bind {etc} /etc", {"XDG_STATE_HOME": str(tmp_path / "state")}
    init = ("init", "--store", tmp_path / given / "store")

    refused = with_mounts(unmounted, *init, **state)
    assert not any(point.iterdir())
    assert (refused.returncode, f"/etc/{file}" in refused.stderr) == (1, True), refused.stderr
    assert with_mounts(unmounted, "init", "--store", f"{point}2", **state).returncode == 0
    mounted = f"{unmounted} && mount -t tmpfs tmpfs {point}"
    assert with_mounts(mounted, *init, **state).returncode == 0


def test_one_stores_note_guards_its_whole_volume(backups, tmp_path):
    point, state = tmp_path / "point", {"XDG_STATE_HOME": str(tmp_path / "state")}
    point.mkdir()
    first = with_mounts(f"mount -t tmpfs tmpfs '{point}'", "init", "--store", point / "a", **state)
    assert first.returncode == 0, first.stderr
    command = ("restore", "--from", backups, "--store", point / "b")
    assert "nothing is mounted" in varve(*command, check=False, env=os.environ | state).stderr
    assert not any(point.iterdir())


def test_a_backup_is_restored_from_a_read_only_image(backups, tmp_path):
    if os.getuid() != 0:
        pytest.skip("mounting an image takes root")
    image, point, new = tmp_path / "image", tmp_path / "point", tmp_path / "new"
    subprocess.run(["mksquashfs", backups, image, "-quiet"], check=True)
    for command in (("verify", "--store", point), ("restore", "--from", point, "--store", new)):
        result = on_image(image, point, *command)
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("url", ["s3:/bucket/varve", "s3:bucket", "file:/store", "~/store"])
def test_a_mistyped_url_does_not_become_a_folder(tmp_path, url):
    result = varve("init", "--store", url, cwd=tmp_path, check=False)
    assert (result.returncode, "is not a store" in result.stderr) == (2, True), result
    assert not any(tmp_path.iterdir())
    varve("init", "--store", f"./{url}", cwd=tmp_path)


def test_init_if_needed_refuses_an_unfinished_restore(backups, tmp_path):
    varve("restore", "--from", backups, "--store", tmp_path / "store")
    shutil.rmtree(tmp_path / "store" / "roots")
    result = varve("init", "--if-needed", "--store", tmp_path / "store", check=False)
    assert (result.returncode, "did not finish" in result.stderr) == (1, True), result


@pytest.mark.parametrize(("gone", "cause"), [("roots", "did not finish"), ("cluster", "not empty")])
def test_a_service_tries_again_on_a_half_made_store(tmp_path, free_port, gone, cause):
    store = tmp_path / "store"
    varve("init", "--store", store)
    shutil.rmtree(store / "roots")
    if gone == "cluster":
        (store / "cluster").unlink()
    node = ("--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0")
    result = varve("serve", *node, "--store", store, check=False, timeout=PATIENCE)
    assert (result.returncode, cause in result.stderr) == (1, True), result


def test_several_may_init_one_store_if_needed(minio):
    command = ("init", "--if-needed", "--store", f"{minio}/{uuid.uuid4().hex}")
    with ThreadPoolExecutor(4) as pool:
        outputs = list(pool.map(lambda _: varve(*command).stdout, range(4)))
    assert sum("Made cluster" in output for output in outputs) == 1


def test_a_killed_trials_probes_leave_a_store_empty(backups, tmp_path):
    for name, *command in (["a", "init"], ["b", "restore", "--from", backups]):
        (tmp_path / name / "probes").mkdir(parents=True)
        (tmp_path / name / "probes" / f"{7:016x}").write_text("first")
        varve(*command, "--store", tmp_path / name)


def test_restore_takes_the_dates_that_it_lists(shared_cluster, backups, new_store):
    node, (first,) = shared_cluster.nodes[0], timestamps(backups)
    wait_until(lambda: node.call("NOW") > first + 1_000_000, "the next second")
    back_up(node, backups)
    for line in varve("restore", "--from", backups, "--list").stdout.splitlines():
        ts, date = line.split()
        assert (
            ts in varve("restore", "--from", backups, "--store", new_store(), "--at", date).stdout
        )


def test_restore_does_not_guess_which_backup_is_meant(shared_cluster, tmp_path, new_store):
    node, backups = shared_cluster.nodes[0], tmp_path / "backups"
    # The next second, since this one may have begun before the cluster did.
    second = (node.call("NOW") // 1_000_000 + 1) * 1_000_000
    wait_until(lambda: node.call("NOW") > second + 1)
    for ts in (second, second + 1):
        back_up(node, backups, "--at", ts)
    date = varve("restore", "--from", backups, "--list").stdout.split()[1]
    for when, complaint in (
        (date, "several backups"),
        ("", "--at"),
        ("2001-01-01T00:00:00Z", "no"),
    ):
        result = varve(
            "restore", "--from", backups, "--store", new_store(), "--at", when, check=False
        )
        assert (result.returncode, complaint in result.stderr) == (2, True), result


@pytest.mark.parametrize("name", ["init", "serve", "verify", "backup", "restore"])
@pytest.mark.parametrize("mistake", ["bucket", "key"])
def test_a_wrong_bucket_or_key_is_a_wrong_setting(minio, shared_cluster, free_port, name, mistake):
    url = f"{'s3://no-such-bucket' if mistake == 'bucket' else minio}/{uuid.uuid4().hex}"
    key = {"AWS_SECRET_ACCESS_KEY": "mistaken"} if mistake == "key" else {}
    options = {
        "serve": ("--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0", "--store"),
        "backup": ("--node", shared_cluster.nodes[0].address, "--to"),
        "restore": ("--list", "--from"),
    }.get(name, ("--store",))
    result = varve(name, *options, url, env=os.environ | key, check=False, timeout=PATIENCE)
    assert (result.returncode, mistake in result.stderr) == (2, True), result


@pytest.mark.parametrize("store", ["point", "point/store"])
def test_no_store_is_made_where_an_unknown_volume_is_missing(tmp_path, store):
    """Nothing on this machine tells the bare mount point from a place for a new store."""
    point = tmp_path / "point"
    point.mkdir()
    result = varve("init", "--if-needed", "--store", tmp_path / store, check=False)
    assert (result.returncode, "volume is mounted" in result.stderr) == (1, True), result
    assert not any(point.iterdir())

    varve("init", "--store", tmp_path / store)
    assert "keeps its settings" in varve("init", "--if-needed", "--store", tmp_path / store).stdout
