"""Stores that could lose acknowledged writes, and a node that could harm a safe one."""

import contextlib
import errno
import os
import re
import shutil
import struct
import subprocess
import time
import uuid
from pathlib import Path

import pytest
import redis
from harness import PATIENCE, varve, wait_until
from minio_server import BUCKET, running_minio
from rig.clocks import Clock
from rig.nodes import BINARY
from s3_proxy import failure

STORE = f"s3://{BUCKET}"
FUSE = Path("/dev/fuse")
POOLS = ["a{1...2}", "b{1...2}"]


@pytest.fixture
def grown_minio(tmp_path, start_cluster, monkeypatch):
    """A MinIO that got a second pool after a cluster and a backup were made in it.

    Gives a node of another cluster, which is the one that was backed up.
    """
    monkeypatch.setenv("MINIO_STORAGE_CLASS_STANDARD", "EC:0")
    for drive in ("a1", "a2"):
        (tmp_path / drive / BUCKET).mkdir(parents=True)
    varve("init", "--store", tmp_path / "source")
    node = start_cluster(1, store=tmp_path / "source").nodes[0]
    with running_minio(tmp_path, POOLS[0]):
        varve("init", "--store", f"{STORE}/cluster")
        varve("backup", "--node", node.address, "--to", f"{STORE}/backups")
    with running_minio(tmp_path, *POOLS):
        yield node


def test_minio_with_two_pools_is_refused(grown_minio, free_port, tmp_path):
    serve = ["serve", "--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0"]
    for command in (
        ["init", "--store", f"{STORE}/new"],
        [*serve, "--store", f"{STORE}/cluster"],
        ["backup", "--node", grown_minio.address, "--to", f"{STORE}/new"],
        ["backup", "--node", grown_minio.address, "--to", f"{STORE}/backups"],
        ["restore", "--from", f"{STORE}/backups", "--store", f"{STORE}/new"],
    ):
        result = varve(*command, check=False, timeout=PATIENCE)
        assert result.returncode != 0, command
        assert "racing creates" in result.stderr, command


def test_minio_is_refused_until_it_is_said_to_sync(minio, start_cluster, free_port, tmp_path):
    store, node = f"{minio}/{uuid.uuid4().hex}", start_cluster(1).nodes[0]
    varve("init", "--store", f"{store}/cluster")
    varve("backup", "--node", node.address, "--to", tmp_path / "backups")
    serve = ["serve", "--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0"]
    unsaid = {name: value for name, value in os.environ.items() if name != "VARVE_S3_SYNCS"}
    for command in (
        ["init", "--store", f"{store}/new"],
        [*serve, "--store", f"{store}/cluster"],
        ["backup", "--node", node.address, "--to", f"{store}/new"],
        ["restore", "--from", tmp_path / "backups", "--store", f"{store}/new"],
    ):
        result = varve(*command, check=False, timeout=PATIENCE, env=unsaid)
        assert result.returncode == 2, command
        assert "MINIO_FS_OSYNC=on, and then set VARVE_S3_SYNCS=yes" in result.stderr
    varve("verify", "--store", f"{store}/cluster", env=unsaid)


def test_minio_that_reads_from_fewer_drives_than_it_writes_is_refused(tmp_path, monkeypatch):
    for drive in range(1, 5):
        (tmp_path / f"d{drive}" / BUCKET).mkdir(parents=True)

    def complaint():
        return varve("init", "--store", f"{STORE}/{uuid.uuid4().hex}", check=False).stderr

    with running_minio(tmp_path, "d{1...4}"):
        # It gives its quorums only once it has read its settings.
        assert "STANDARD=EC:1" in wait_until(complaint, "a refusal", timeout=20)
    monkeypatch.setenv("MINIO_STORAGE_CLASS_STANDARD", "EC:1")
    with running_minio(tmp_path, "d{1...4}"):
        assert complaint() == ""


def test_a_prefix_that_minio_cannot_list_is_refused(minio):
    name = uuid.uuid4().hex
    result = varve("init", "--store", f"{minio}//{name}", check=False)
    assert (result.returncode, f"give {minio}/{name}" in result.stderr) == (2, True), result


@pytest.mark.parametrize(
    ("method", "part", "body", "complaint"),
    [
        ("GET", "list-type", b"<ListBucketResult/>", "lists only 0 of"),
        ("POST", "delete", b"<DeleteResult/>", "says it has deleted"),
    ],
)
def test_the_trial_checks_listings_and_deletes(minio, proxy, method, part, body, complaint):
    proxy.answer(method, part, 200, body)
    result = varve("init", "--store", f"{minio}/{uuid.uuid4().hex}", check=False)
    assert (result.returncode, complaint in result.stderr) == (2, True), result


@pytest.fixture
def node_on_full_store(proxied_store, proxy, start_cluster):
    proxy.answer("PUT", "/probes/", 507)
    return start_cluster(1, store=proxied_store).nodes[0]


def test_a_full_store_is_probed_once_it_has_room(proxy, node_on_full_store):
    wait_until(lambda: "the store is full" in node_on_full_store.log())
    proxy.intercept = lambda *_: None
    wait_until(lambda: "passed its trial" in node_on_full_store.log(), "the probe")


def test_a_node_ends_if_that_late_probe_fails(proxy, node_on_full_store):
    proxy.answer("PUT", "/probes/", 200)
    assert node_on_full_store.wait_for_exit() != 0
    assert "racing creates" in node_on_full_store.log()


@pytest.mark.parametrize("outage", [True, False])
def test_a_leader_ends_once_its_store_has_become_unsafe(
    proxied_store, proxy, start_cluster, outage
):
    node = start_cluster(1, store=proxied_store).leader()
    if outage:
        before = node.info()["varve_store_retries"]
        proxy.answer("PUT", "/log/", *failure(503, "SlowDown"))
        wait_until(lambda: node.info()["varve_store_retries"] > before + 8, "the outage")
    proxy.answer("PUT", "/probes/", 200)
    assert node.wait_for_exit() == 2
    # If the change comes in the middle of a trial, a lone create may show it before the races do.
    assert re.search("racing creates|ignores create-if-absent|missing after it", node.log())


@pytest.mark.parametrize(
    ("methods", "answer", "cause"),
    [
        (("GET", "PUT", "POST"), failure(400, "ExpiredToken"), "has expired (AWS_SESSION_TOKEN)"),
        (("POST",), failure(403, "AccessDenied"), "s3:DeleteObject"),
    ],
    ids=["expired", "may not delete"],
)
def test_a_node_whose_key_is_refused_serves_on_until_there_is_a_new_one(
    proxied_store, proxy, start_cluster, methods, answer, cause, tmp_path, monkeypatch
):
    monkeypatch.setenv("VARVE_ENVIRONMENT_FILE", str(tmp_path / "environment"))
    node = start_cluster(1, store=proxied_store).leader()
    node.call("PUT", "key", "value")
    _, ts = node.call("PIN", "LATEST", 600)
    node.call("CONFIG", "SET", "retention", "1s", "checkpoint-interval", "100ms")
    node.call("CHECKPOINT")
    node.call("GETAT", ts, "key")
    proxy.intercept = lambda method, _: answer if method in methods else None
    # They are 2 s apart.
    wait_until(lambda: node.info()["varve_store_key_refusals"] > 6, "refusals")
    assert node.call("GETAT", ts, "key")[1][0][0] == b"value"
    (tmp_path / "environment").write_text("AWS_SESSION_TOKEN=renewed")
    assert node.wait_for_exit() == 1
    assert cause in node.log().splitlines()[-1]


def test_a_node_outlasts_a_store_that_is_read_only(proxied_store, proxy, start_cluster):
    """MinIO says that access is denied if its drive is."""
    node = start_cluster(1, store=proxied_store).leader()
    ts = node.call("PUT", "key", "value")
    proxy.intercept = lambda method, _: None if method == "GET" else failure(403, "AccessDenied")
    warning = re.compile(r"warning.* the access key needs .*/probes/")
    wait_until(lambda: len(warning.findall(node.log())) > 7 or node.process.poll(), "warnings")
    assert node.call("GETAT", ts, "key")[1][0][0] == b"value"
    proxy.intercept = lambda *_: None
    wait_until(lambda: node.call("PUT", "key", "later"), "a write")


@pytest.mark.parametrize("methods", [("PUT", "POST"), ("GET", "PUT", "POST")], ids=len)
def test_a_service_tries_again_with_a_key_that_has_worked(
    proxied_store, proxy, start_cluster, methods
):
    node = start_cluster(1, store=proxied_store).leader()
    wait_until((node.cache_dir / "confirmed").exists, "the note")
    node.kill()
    proxy.intercept = lambda method, _: failure(403, "AccessDenied") if method in methods else None
    node.start(wait=False)
    assert node.wait_for_exit() == 1


def test_a_node_outlasts_a_passing_refusal_of_its_key(proxied_store, proxy, start_cluster):
    node = start_cluster(1, store=proxied_store).leader()
    proxy.intercept = lambda *_: failure(403, "AccessDenied")
    wait_until(lambda: "s3:GetObject" in node.log(), "the refusal")
    proxy.intercept = lambda *_: None
    wait_until(lambda: node.call("PUT", "key", "value"), "a write")


def test_collection_goes_on_if_the_whole_log_cannot_be_listed(proxied_store, proxy, start_cluster):
    """On a versioned bucket each deleted record leaves a marker, which that must step over."""
    starts = set()

    def refuse_whole_listings(_, path):
        if not path.split("&start-after")[0].endswith("log%2F"):
            return None
        if "start-after" not in path:
            return failure(400, "TooManyMarkers")
        starts.add(path)
        return None

    node = start_cluster(1, store=proxied_store).leader()
    proxy.intercept = refuse_whole_listings
    node.call("CONFIG", "SET", "retention", "1s", "checkpoint-interval", "100ms")
    # Each listing starts at the last record that was deleted.
    wait_until(lambda: node.call("PUT", "key", "value") and len(starts) > 10, "collections")


def serve_empty_fuse_directory(device):
    """Answers the kernel until the file system is unmounted."""
    getattr_opcode, statfs_opcode, init_opcode = 3, 17, 26
    answers = {
        init_opcode: struct.pack("II56x", 7, 31),
        statfs_opcode: bytes(80),
        getattr_opcode: struct.pack("16xQ52xII20x", 1, 0o40700, 2),
    }
    with contextlib.suppress(OSError):
        while True:
            _, opcode, unique = struct.unpack_from("IIQ", os.read(device, 1 << 20))
            body = answers.get(opcode, b"")
            error = 0 if body else -errno.ENOSYS
            os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


def test_a_fuse_mount_is_refused(tmp_path):
    if os.getuid() != 0 or not FUSE.exists():
        pytest.skip("mounting FUSE takes root and /dev/fuse")
    with FUSE.open("r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        script = f'mount -i -t fuse -o {options} empty "$1" && echo && exec "$0" init --store "$1"'
        # The mount ends with its namespace.
        with subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script, BINARY, tmp_path],
            pass_fds=[device.fileno()],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as init:
            if not init.stdout.readline():
                pytest.skip(f"cannot mount FUSE here: {init.stderr.read()}")
            serve_empty_fuse_directory(device.fileno())
            assert init.wait(PATIENCE) != 0
            assert "is on a FUSE mount" in init.stderr.read()


@pytest.mark.parametrize("successor", ["nothing", "a new cluster", "a copy"])
def test_a_node_acknowledges_nothing_in_a_directory_that_was_moved(
    start_cluster, tmp_path, successor
):
    store = tmp_path / "store"
    varve("init", "--store", store)
    node = start_cluster(1, store=store).leader()
    node.pause()
    store.rename(tmp_path / "aside")
    if successor == "a new cluster":
        varve("init", "--store", store)
    elif successor == "a copy":
        shutil.copytree(tmp_path / "aside", store)
    node.resume()
    with pytest.raises(redis.RedisError):
        node.call("PUT", "key", "value")
    assert node.wait_for_exit() == 1


def test_a_relative_store_outlives_the_folder_that_its_node_began_in(start_cluster, tmp_path):
    varve("init", "--store", tmp_path / "store")
    began_in = tmp_path / "release"
    began_in.mkdir()
    node = start_cluster(0, store="../store").add_node(prefix=["env", "-C", began_in])
    began_in.rmdir()
    assert node.call("PUT", "key", "value")


def test_a_node_with_a_fast_clock_spares_live_temporary_files(start_cluster, tmp_path):
    clock, store = Clock(tmp_path / "clock"), tmp_path / "store"
    clock.set_wall_error(90)
    varve("init", "--store", store)
    cluster = start_cluster(1, store=store)
    live = store / ".tmp" / "00000000000000aa" / "00000000000000bb"
    live.parent.mkdir()
    live.write_text("half of a table")

    cluster.add_node(prefix=clock.prefix)
    time.sleep(7)  # Two sweeps, which are 5 s apart.
    assert live.exists()
