"""Drives that fail, under MinIO or under a node's cache."""

import contextlib
import itertools
import re
import shutil
import threading
import time

import pytest
from harness import wait_until
from rig.processes import wait_for
from s3_proxy import failure, running_proxy
from small_disk import mounted_tmpfs


def expect_to_lead(node):
    if not wait_for(lambda: node.info()["varve_role"] == "leader", seconds=8):
        raise TimeoutError(f"no node leads:\n{node.log()}")


def epoch_in(path):
    return int(re.search("/(?:log|epochs)/([0-9a-f]{16})", path)[1], 16)


class LastUpload:
    """Gives `fault` every request for the record that a leader dies uploading.

    No copy of that record has reached the store. The next PUT will not do: it may be a second copy
    of a slow one, and then the record is acknowledged and must be waited for.
    """

    def __init__(self, proxy, fault):
        self._fault = fault
        self._mutex = threading.Lock()
        self._sent = set()
        self._wanted = False
        self._path = None
        self._last_claim = 0
        proxy.intercept = self._intercept

    @property
    def is_contested(self):
        """Whether a candidate has claimed a later epoch."""
        return self._last_claim > epoch_in(self._path)

    def kill_its_leader(self, cluster):
        """Gives the other node."""
        self._wanted = True
        line = f"leads epoch {epoch_in(wait_until(lambda: self._path, 'a record'))}\n"
        [leader] = wait_until(lambda: [node for node in cluster.nodes if line in node.log()])
        leader.kill()
        return next(node for node in cluster.nodes if node.running)

    def _intercept(self, method, path):
        with self._mutex:
            if method == "PUT" and path.endswith(".claim"):
                self._last_claim = max(self._last_claim, epoch_in(path))
            if method == "PUT" and "/log/" in path and path not in self._sent:
                self._sent.add(path)
                if self._wanted and not self._path and epoch_in(path) == self._last_claim:
                    self._path = path
        return self._fault(method) if path == self._path else None


@pytest.fixture
def stuck_node(proxied_store, proxy, start_cluster):
    """A follower whose leader died with a record on too few drives.

    The proxy gives MinIO's answer, since whether a real one purges the record depends on timing.
    """
    upload = LastUpload(proxy, lambda _: failure(503, "SlowDownRead"))
    cluster = start_cluster(2, store=proxied_store)
    cluster.leader().call("PUT", "key", "value")
    return upload.kill_its_leader(cluster)


def test_an_acknowledged_record_on_too_few_drives_is_explained_and_awaited(
    proxied_store, proxy, start_cluster
):
    node = start_cluster(1, store=proxied_store).leader()
    records = []

    def note(method, path):
        if method == "PUT" and "/log/" in path:
            records.append(path)

    proxy.intercept = note
    wait_until(lambda: node.call("PUT", "key", "value"), "a write")
    node.kill()
    proxy.intercept = lambda _, path: failure(503, "SlowDownRead") if path in records else None
    node.start(wait=False)
    wait_until(lambda: "Bring that drive back, or replace it" in node.log(), "the advice")
    proxy.intercept = lambda *_: None
    assert wait_until(lambda: node.call("GET", "key")) == b"value"


def test_a_record_on_too_few_drives_does_not_hold_up_a_failover(stuck_node):
    expect_to_lead(stuck_node)
    assert wait_until(lambda: stuck_node.call("GET", "key")) == b"value"


def test_a_minio_that_takes_under_a_second_is_served(proxied_store, proxy, start_cluster):
    node = start_cluster(1, store=proxied_store).leader()
    wait_until(lambda: node.call("PUT", "key", "value"), "a write")
    records = set()

    def delay(method, path):
        if method == "PUT" and "/log/" in path:
            records.add(path)
        time.sleep(0.55)

    proxy.intercept = delay
    try:
        # By then, no lease is left from when the store was quick.
        wait_until(lambda: len(records) > 4, "some slow records")
        reads = wait_until(lambda: [node.call("GET", "key") for _ in range(3)], "reads in a row")
        assert reads == [b"value"] * 3
    finally:
        proxy.intercept = lambda *_: None


@pytest.fixture
def next_slot_locked(proxied_store, proxy, start_cluster):
    """Enter it for a follower whose leader died while MinIO held the lock on its record.

    With `late`, the upload takes the lock only after the follower has claimed the next epoch.
    """

    @contextlib.contextmanager
    def locked(late=False):
        unlocked = threading.Event()

        def lock(method):
            if method == "PUT" or not late or upload.is_contested:
                unlocked.wait()

        upload = LastUpload(proxy, lock)
        try:
            yield upload.kill_its_leader(start_cluster(2, store=proxied_store))
        finally:
            unlocked.set()

    return locked


def test_a_locked_slot_is_explained(next_slot_locked):
    with next_slot_locked() as follower:
        wait_until(lambda: "MINIO_IDLE_TIMEOUT" in follower.log(), "the advice")
    wait_until(lambda: follower.call("PUT", "key", "value"), "a write")


def test_a_locked_slot_does_not_hold_up_a_failover(next_slot_locked):
    with next_slot_locked() as follower:
        expect_to_lead(follower)


def test_a_slot_that_is_locked_during_a_campaign_does_not_hold_it_up(next_slot_locked):
    with next_slot_locked(late=True) as follower:
        expect_to_lead(follower)


@pytest.fixture
def stopped_node(proxied_store, start_cluster):
    node = start_cluster(1, store=proxied_store).leader()
    wait_until(lambda: node.call("PUT", "key", "value"), "a write")
    wait_until((node.cache_dir / "confirmed").exists, "the note")
    node.stop()
    return node


@contextlib.contextmanager
def started_behind(node, intercept):
    # A proxy of its own, which no late request of the killed process can reach.
    with running_proxy() as proxy:
        proxy.intercept = intercept
        node.start(wait=False)
        yield proxy


def expect_to_serve(node):
    node.wait_until_ready()
    assert wait_until(lambda: node.call("GET", "key")) == b"value"
    node.kill()


def expect_to_outwait(node, intercept, cause):
    def waits():
        assert node.process.poll() is None, node.log()
        return any("waiting for" in line and cause in line for line in node.log().splitlines())

    with started_behind(node, intercept) as proxy:
        wait_until(waits, "the warning")
        proxy.intercept = lambda *_: None
        expect_to_serve(node)


@pytest.mark.parametrize("step", ["/cluster", "list-type", "/origin", "/manifests/"])
def test_a_bucket_that_goes_during_a_start_is_waited_for(stopped_node, step):
    def intercept(_, path):
        return failure(404, "NoSuchBucket") if step in path else None

    expect_to_outwait(stopped_node, intercept, "there is no bucket")


def test_a_new_node_asks_again_before_it_blames_its_bucket(stopped_node):
    def intercept(*_):
        return None if "there is no bucket" in stopped_node.log() else failure(404, "NoSuchBucket")

    shutil.rmtree(stopped_node.cache_dir)
    with started_behind(stopped_node, intercept):
        expect_to_serve(stopped_node)


@pytest.mark.parametrize("sign", ["NoSuchKey", "NoSuchBucket"])
def test_a_new_node_waits_for_a_store_that_absent_drives_may_hide(stopped_node, sign):
    def intercept(_, path):
        if path.endswith("/storageinfo"):
            return 200, b'{"Disks": [{"state": "ok"}, {"state": "ok"}, {"state": "offline"}]}'
        lists = sign == "NoSuchKey" and "list-type" in path
        return (200, b"<ListBucketResult/>") if lists else failure(404, sign)

    def has_warned_twice():  # That takes 10 s.
        assert stopped_node.process.poll() is None, stopped_node.log()
        return stopped_node.log().count("drives are away") > 1

    shutil.rmtree(stopped_node.cache_dir)
    with started_behind(stopped_node, intercept) as proxy:
        wait_until(has_warned_twice, "two warnings")
        proxy.intercept = lambda *_: None
        expect_to_serve(stopped_node)


@pytest.mark.parametrize("sign", ["NoSuchKey", "NoSuchBucket"])
def test_a_drive_that_goes_during_the_trial_does_not_condemn_the_store(stopped_node, sign):
    """Creates that land in the bare mount point all succeed."""
    away = threading.Event()

    def intercept(method, path):
        if method == "PUT":
            away.set()
            return 200, b""
        return failure(404, sign) if away.is_set() and path.endswith("/cluster") else None

    expect_to_outwait(stopped_node, intercept, "went missing during its trial")


def test_a_trial_that_fails_with_no_sign_of_an_absent_drive_condemns_the_store(stopped_node):
    with started_behind(stopped_node, lambda method, _: (200, b"") if method == "PUT" else None):
        assert stopped_node.wait_for_exit() == 2


def test_a_node_starts_on_a_full_cache_disk_and_uses_it_later(tmp_path, start_cluster):
    with mounted_tmpfs(tmp_path / "disk", "size=64m,nr_inodes=16") as disk:
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (disk / f"other{number}").touch()
        cluster = start_cluster(nodes=0)
        node = cluster.add_node(cache_dir=disk / "cache")
        wait_until(lambda: "without its disk cache, until there is room" in node.log())
        for other in disk.glob("other*"):
            other.unlink()

        def cached():
            node.call("PUT", "key", "value")
            node.call("CHECKPOINT")
            return any(disk.glob("cache/units/*"))

        wait_until(cached, "a cached table")
        node.stop()


def test_a_read_only_cache_disk_is_no_wrong_setting(tmp_path, start_cluster):
    with mounted_tmpfs(tmp_path / "disk", "ro") as disk:
        node = start_cluster(nodes=0).add_node(cache_dir=disk / "cache", wait=False)
        assert node.wait_for_exit() == 1
        assert "Read-only file system" in node.log()
