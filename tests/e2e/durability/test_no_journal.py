"""Stores on ext4 with no journal or no barriers, where a power cut can destroy synced files."""

import os
import subprocess

import pytest
from harness import varve
from images import on_image
from rig.nodes import BINARY

ACCEPT = "VARVE_ACCEPT_NO_JOURNAL"


@pytest.fixture
def disk(tmp_path):
    return tmp_path / "disk"


@pytest.fixture
def run(tmp_path, disk):
    """Call it to run a subcommand with such a file system mounted on `disk`."""
    if os.getuid() != 0:
        pytest.skip("mounting an image takes root")
    image = tmp_path / "image"
    subprocess.run(["mkfs.ext4", "-q", "-O", "^has_journal", image, "2G"], check=True)
    yield lambda *command, **how: on_image(image, disk, *command, **how)
    image.unlink()


def test_ext4_with_no_journal_is_refused(
    run, disk, start_cluster, free_port, tmp_path, monkeypatch
):
    node = start_cluster(1).leader()
    for command in (
        ["init", "--store", disk / "old"],
        ["backup", "--node", node.address, "--to", disk / "backups"],
    ):
        assert run(*command).returncode == 0

    monkeypatch.delenv(ACCEPT)
    serve = ["serve", "--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0"]
    for command in (
        ["init", "--store", disk / "new"],
        [*serve, "--store", disk / "old"],
        ["up", "--dir", disk / "up", "--port=0"],
        ["backup", "--node", node.address, "--to", disk / "backups"],
        ["restore", "--from", disk / "backups", "--store", disk / "new"],
    ):
        result = run(*command)
        assert (result.returncode, f"{ACCEPT}=yes" in result.stderr) == (2, True), result

    for name in ("old", "backups"):
        assert run("verify", "--store", disk / name).returncode == 0
    subprocess.run(["tune2fs", "-j", tmp_path / "image"], check=True)
    assert run("init", "--store", disk / "new").returncode == 0


@pytest.mark.parametrize("options", ["nobarrier", "barrier=0", "defaults"])
def test_ext4_with_no_barriers_is_refused(run, disk, tmp_path, monkeypatch, options):
    default = "nobarrier" if options == "defaults" else "^nobarrier"
    subprocess.run(["tune2fs", "-j", "-o", default, tmp_path / "image"], check=True)
    assert run("init", "--store", disk / "accepted", options=options).returncode == 0
    monkeypatch.delenv(ACCEPT)
    result = run("init", "--store", disk / "new", options=options)
    assert (result.returncode, "with nobarrier" in result.stderr) == (2, True), result
    assert run("init", "--store", disk / "new", options="barrier").returncode == 0


def test_a_trial_in_tmp_is_not_refused(run, disk, tmp_path, monkeypatch):
    monkeypatch.delenv(ACCEPT)
    assert run("init", "--store", disk / "store").returncode == 2
    with BINARY.open("rb") as program:  # The mount may hide its path.
        script = f"mount {tmp_path}/image /tmp && /dev/stdin init --store /tmp/store"
        subprocess.run(["unshare", "--mount", "sh", "-c", script], stdin=program, check=True)


def test_a_benchmark_runs_there_unasked(run, disk, monkeypatch):
    monkeypatch.setenv(ACCEPT, "no")
    load = ["--rows=100", "--rate=0.001", "--scans=0", "--warm-up=0s", "--length=1s"]
    result = run("bench", "harrowgate", "--nodes=1", "--connections=8", f"--dir={disk}", *load)
    assert result.returncode == 0, result


def test_a_word_that_is_neither_yes_nor_no_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv(ACCEPT, "maybe")
    result = varve("init", "--store", tmp_path / "store", check=False)
    assert (result.returncode, "not yes or no" in result.stderr) == (2, True), result


UNJOURNALLED = "mkfs.ext4 -q -O ^has_journal image && mount image disk"
LAYERS = "lowerdir=disk/a,upperdir=disk/b,workdir=disk/c"
OVERLAY = f"mkdir disk/a disk/b disk/c && mount -t overlay -o {LAYERS} overlay /mnt"
# As in a container, which sees only one file of the disk.
CONTAINED = "touch hosts disk/hosts && mount --bind disk/hosts hosts && umount -l disk"


@pytest.mark.parametrize(
    ("mounts", "complaint"),
    [
        pytest.param("mount -t tmpfs tmpfs /mnt", "only in memory", id="memory"),
        pytest.param(f"{UNJOURNALLED} && {OVERLAY}", "no journal", id="overlay"),
        pytest.param(f"{UNJOURNALLED} && {OVERLAY} && {CONTAINED}", "no journal", id="container"),
        pytest.param(f"mkfs.ext4 -q image && mount image disk && {OVERLAY}", "", id="safe overlay"),
        pytest.param(
            "mkfs.btrfs -q image && mount -o nobarrier image /mnt", "nobarrier", id="btrfs"
        ),
        pytest.param(
            f"{UNJOURNALLED} && {OVERLAY} && umount -l disk", "cannot find", id="hidden layer"
        ),
    ],
)
def test_other_mounts_that_a_power_cut_harms_are_refused(tmp_path, monkeypatch, mounts, complaint):
    monkeypatch.delenv(ACCEPT)
    (tmp_path / "disk").mkdir()
    script = f"truncate -s 200M image && {mounts} && echo mounted && /dev/stdin init --store /mnt/a"
    with BINARY.open("rb") as program:  # The mount may hide its path.
        result = subprocess.run(
            ["unshare", "--mount", "sh", "-c", script],
            stdin=program,
            cwd=tmp_path,
            capture_output=True,
            check=False,
            text=True,
        )
    if "mounted" not in result.stdout:
        pytest.skip(f"cannot mount that here: {result.stderr}")
    assert (result.returncode, complaint in result.stderr) == (2 if complaint else 0, True), result


def test_a_folder_that_a_tool_synchronises_is_only_read(tmp_path):
    store = tmp_path / "shared" / "store"
    varve("init", "--store", store)
    (tmp_path / ".stfolder").mkdir()
    result = varve("init", "--store", tmp_path / "shared" / "new", check=False)
    assert (result.returncode, "synchronises" in result.stderr) == (2, True), result
    varve("verify", "--store", store)
