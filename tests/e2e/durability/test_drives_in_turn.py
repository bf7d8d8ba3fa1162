"""MinIO's drives go away in turn, never more than its parity. It then says "not found" of objects
that it has kept."""

import contextlib
import itertools
import os
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import varve, wait_until
from minio_server import BUCKET, running_minio
from release_data import Release
from rig.processes import wait_for
from small_disk import mounted_tmpfs

STORE = f"s3://{BUCKET}/db"
# MinIO takes a second or so to notice that a drive has gone or come back.
NOTICE_SECONDS = 3
ROUNDS = 8


class Drives:
    """Each is a file system of its own, in the mount namespace that MinIO runs in."""

    def __init__(self, machine, home, count):
        self.enter = ["nsenter", f"--target={machine.parts[2]}", "--user", "--mount"]
        self.enter.append("--preserve-credentials")
        self.machine = machine
        self._home = home
        for i in range(count):
            self._run(f"mkdir disk{i} drive{i} && mount -t tmpfs tmpfs disk{i}")
            # MinIO would format a bare mount point that it can write to, as a replacement.
            self._run(f"mount -t tmpfs -o ro tmpfs drive{i}")
            self._run(f"mkdir disk{i}/{BUCKET} && mount --bind disk{i} drive{i}")

    def _run(self, script):
        subprocess.run([*self.enter, "sh", "-c", f'cd "$0" && {script}', self._home], check=True)

    def replace(self, drive):
        self._run(f"mount -t tmpfs tmpfs drive{drive}")

    def leave_room(self, disk, room):
        used = shutil.disk_usage(self.machine / f"disk{disk}").used
        self._run(f"mount --options-mode ignore -o remount,size={used + room} disk{disk}")

    def objects(self, disk, folder):
        top = self.machine / f"disk{disk}" / BUCKET / folder
        return {os.path.relpath(path, top) for path, _, files in os.walk(top) if "xl.meta" in files}

    @contextlib.contextmanager
    def read_only(self, drive):
        self._run(f"mount --bind -o ro disk{drive} drive{drive}")
        yield
        self._run(f"umount --lazy drive{drive}")

    @contextlib.contextmanager
    def away(self, *drives):
        for i in drives:
            self._run(f"umount --lazy drive{i}")
        time.sleep(NOTICE_SECONDS)
        yield
        for i in drives:
            self._run(f"mount --bind disk{i} drive{i}")
        time.sleep(NOTICE_SECONDS)


@pytest.fixture
def pool(tmp_path):
    """Call it for the Drives of a MinIO that holds a new cluster."""
    with contextlib.ExitStack() as stack:

        def start(count, parity):
            home = tmp_path / "machine"
            drives = Drives(stack.enter_context(mounted_tmpfs(home, "rw")), home, count)
            server = running_minio(
                tmp_path,
                *(f"machine/drive{i}" for i in range(count)),
                prefix=drives.enter,
                MINIO_STORAGE_CLASS_STANDARD=f"EC:{parity}",
                MINIO_STORAGE_CLASS_OPTIMIZE="capacity",
            )
            stack.enter_context(server)
            varve("init", "--store", STORE, "--deputies", 0)
            return drives

        yield start


def answer(node, *command):
    """The reply, or else the word of the error."""
    try:
        return node.call(*command)
    except redis.ResponseError as error:
        if str(error).startswith("CORRUPT"):
            raise
        return str(error).split()[0]
    except redis.ConnectionError:
        return "CLOSED"


def test_a_new_leader_waits_for_records_that_are_out_of_sight(pool, start_cluster):
    drives = pool(5, parity=2)
    cluster = start_cluster(1, store=STORE)
    cluster.checkpoint()
    keys = [f"key{i}" for i in range(50)]
    with drives.away(0, 1):
        for key in keys:
            wait_until(lambda key=key: cluster.nodes[0].call("PUT", key, "kept"))
        cluster.nodes[0].kill()
        time.sleep(NOTICE_SECONDS)  # Or MinIO would heal the last records.
    with drives.away(2, 3):
        newcomer = cluster.add_node(wait=False)
        wait_until(lambda: re.search("waiting for|cannot follow|leads epoch", newcomer.log()))
    assert wait_until(lambda: newcomer.call("MGET", *keys)) == [b"kept"] * len(keys)


def test_verify_reports_an_end_of_the_log_that_is_out_of_sight(pool, start_cluster):
    drives = pool(3, parity=1)
    node = start_cluster(1, store=STORE).leader()
    node.call("CHECKPOINT")
    for i in range(5):
        node.call("PUT", f"key{i}", "kept")
    node.kill()
    time.sleep(NOTICE_SECONDS)  # Its last request may still land.
    varve("verify", "--store", STORE)
    folders = [drives.machine / f"disk{i}" / BUCKET / "db" for i in range(3)]
    slots = sorted(path.name for path in folders[0].glob("log/*/*"))
    for folder, slot in itertools.product(folders, slots[-2:]):
        for path in folder.glob(f"log/*/{slot}"):
            shutil.rmtree(path)
    result = varve("verify", "--store", STORE, check=False)
    # A leader deletes a mark whose write it has sent twice.
    named = "as its mark shows" in result.stderr or "latches/" in result.stdout
    assert (result.returncode, named) == (1, True), result


def test_takeover_does_not_claim_to_end_a_log_that_is_not_upgraded(tmp_path):
    store = Release("0.2.0", tmp_path) / "store"
    result = varve("takeover", "--store", store, "--store-is-whole", check=False)
    assert (result.returncode, "nothing was taken over" in result.stderr) == (2, True)


@pytest.mark.parametrize("deputies", [0, 2])
def test_a_replaced_leader_does_not_lead_beside_its_successor(pool, start_cluster, deputies):
    drives = pool(3, parity=1)
    cluster = start_cluster(3, store=STORE)
    cluster.set_deputies(deputies)
    old = cluster.leader()
    old.pause()
    with drives.away(0):
        new = cluster.leader(among=[node for node in cluster.nodes if node is not old])
        wait_until(lambda: new.call("PUT", "lock", "new"))
        time.sleep(NOTICE_SECONDS)
    with drives.away(1):
        old.resume()
        for _ in range(3):
            assert answer(old, "GET", "lock") is not None
            assert not isinstance(answer(old, "INSERT", "lock", "old"), int)
            time.sleep(0.5)
    if deputies:
        cluster.set_deputies(0)
    for node in cluster.nodes:
        node.kill()
    newcomer = cluster.add_node()
    assert wait_until(lambda: newcomer.call("GET", "lock")) == b"new"


def test_what_a_successor_needs_is_healed_once_a_drive_is_back(pool, start_cluster):
    drives = pool(3, parity=1)
    with drives.away(0):
        start_cluster(1, store=STORE)
        time.sleep(NOTICE_SECONDS)

    def needed(disk):
        objects = drives.machine / f"disk{disk}" / BUCKET / "db"
        patterns = ("epochs/*.start/xl.meta", f"latches/{1:016x}-*/xl.meta")
        return {file.parent.name for pattern in patterns for file in objects.glob(pattern)}

    wait_until(lambda: len(needed(0)) >= 1 + 2 * ROUNDS + 1, "the start, the rounds and the gate")


@pytest.mark.parametrize("deputies", [0, 2])
def test_no_write_is_lost_under_load_and_failovers(pool, start_cluster, deputies):
    drives = pool(3, parity=1)
    cluster = start_cluster(3, store=STORE)
    cluster.set_deputies(deputies)
    wait_until(lambda: cluster.leader().call("CONFIG", "SET", "checkpoint-interval", "2s"))
    acknowledged, unseen, done = [], [], threading.Event()

    def work(node):
        for i in itertools.takewhile(lambda _: not done.wait(0.01), itertools.count()):
            if isinstance(answer(node, "PUT", f"{node.name}/{i}", "kept"), int):
                acknowledged.append(f"{node.name}/{i}")
            unseen.extend(key for key in acknowledged[-1:] if answer(node, "GET", key) is None)

    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as stack:
        stack.callback(done.set)
        workers = [threads.submit(work, node) for node in cluster.nodes]
        for turn in range(2):
            leader = cluster.leader()
            with drives.away(turn):
                leader.pause()
                time.sleep(2 * NOTICE_SECONDS)
            with drives.away(turn + 1):
                leader.resume()
                time.sleep(NOTICE_SECONDS)
            count = len(acknowledged)
            wait_until(lambda count=count: len(acknowledged) > count + 10, "writes to go on")
    for worker in workers:
        worker.result()
    assert not unseen
    if deputies:
        cluster.set_deputies(0)
    for node in cluster.nodes:
        node.kill()
    newcomer = cluster.add_node()
    for first in range(0, len(acknowledged), 1000):
        keys = acknowledged[first : first + 1000]
        assert wait_until(lambda keys=keys: newcomer.call("MGET", *keys)) == [b"kept"] * len(keys)
    newcomer.stop()
    varve("verify", "--store", STORE)


def wait_for_healing(drives, folder, **options):
    """Until the first drive has each object that the last has now, and keeps."""
    written = drives.objects(2, folder)
    wait_until(
        lambda: written & drives.objects(2, folder) <= drives.objects(0, folder),
        "healing",
        **options,
    )


def unhealed_once_filled(log):
    """Waits until MinIO has filled a new drive, and gives the objects that it had to give up.
    It makes up to five passes, 10 s apart, and has other words for the end if the first fails."""
    ended = r"Healing of drive .* is (finished|(in)?complete, retried)"
    wait_until(lambda: re.search(ended, log.read_text()), "the new drive", timeout=180)
    failures = re.findall(rf"unable to heal object {BUCKET}/db/(\S+):", log.read_text())
    return {name for name in failures if failures.count(name) >= 5}


@pytest.mark.parametrize("leader", ["stays", "is new"])
def test_a_leader_heals_what_a_drive_missed_so_that_another_can_go(
    pool, start_cluster, tmp_path, leader
):
    drives = pool(3, parity=1)
    cluster = start_cluster(1, store=STORE, cache_disk=0)
    node = cluster.nodes[0]
    rows = {f"key{i}": os.urandom(300_000) for i in range(5)}
    with drives.away(0):
        for key, value in rows.items():
            wait_until(lambda key=key, value=value: node.call("PUT", key, value))
        cluster.checkpoint()
        if leader == "is new":
            node.kill()
        time.sleep(NOTICE_SECONDS)
    if leader == "is new":
        node.start()
    wait_for_healing(drives, "db")
    drives.replace(1)
    # Nothing heals a mark that was overwritten during the outage and then went out of use.
    assert all(name.startswith("latches/") for name in unhealed_once_filled(tmp_path / "minio.log"))
    newcomer = cluster.add_node()
    node.kill()
    assert wait_until(lambda: newcomer.call("MGET", *rows)) == list(rows.values())


def test_a_leader_heals_a_drive_that_was_never_reported_away(pool, start_cluster):
    drives = pool(3, parity=1)
    node = start_cluster(1, store=STORE).leader()
    wait_until(lambda: "asked to heal" in node.log(), "the new leader's passes", timeout=180)
    with drives.read_only(0):
        for key in range(10):
            wait_until(lambda key=key: node.call("PUT", key, os.urandom(300_000)))
        time.sleep(NOTICE_SECONDS)  # MinIO tries once more by itself.
        assert drives.objects(2, "db/blobs") - drives.objects(0, "db/blobs")
    wait_for_healing(drives, "db/blobs", timeout=400)


def test_a_backup_heals_what_a_drive_missed_of_the_last(pool, start_cluster, tmp_path):
    drives = pool(3, parity=1)
    varve("init", "--store", tmp_path / "store")
    node = start_cluster(1, store=tmp_path / "store").leader()
    command = ("backup", "--node", node.address, "--to", f"s3://{BUCKET}/backups")
    varve(*command)
    with drives.away(0):
        for _ in range(3):
            result = varve(*command, check=False)
            assert (result.returncode, "is saved, but" in result.stderr) == (1, True), result
        time.sleep(NOTICE_SECONDS)
    written = drives.objects(2, "backups/roots")

    def is_healed_by_a_backup():
        result = varve(*command, check=False)
        assert result.returncode == 0 or "is saved, but" in result.stderr, result
        return wait_for(lambda: written <= drives.objects(0, "backups/roots"), seconds=10)

    wait_until(is_healed_by_a_backup, "healing")
    wait_until(lambda: varve(*command, check=False).returncode == 0, "a backup that counts")


@pytest.mark.xfail(raises=TimeoutError, reason="MinIO deletes the last copy as dangling")
def test_writes_outlive_the_replacement_of_another_drive(pool, start_cluster, tmp_path):
    drives = pool(3, parity=1)
    cluster = start_cluster(1, store=STORE)
    cluster.checkpoint()
    with drives.away(0):
        wait_until(lambda: cluster.nodes[0].call("PUT", "key", "kept"))
        cluster.nodes[0].kill()
        time.sleep(NOTICE_SECONDS)
    drives.replace(1)
    wait_for(lambda: "is finished" in (tmp_path / "minio.log").read_text(), seconds=40)
    newcomer = cluster.add_node(wait=False)
    if not wait_for(lambda: "leads epoch" in newcomer.log(), seconds=10):
        raise TimeoutError("no node leads")
    assert wait_until(lambda: newcomer.call("MGET", "key")) == [b"kept"]
