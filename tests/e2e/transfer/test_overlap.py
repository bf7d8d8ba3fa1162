"""Tools and scans keep several requests under way, so that a long round trip costs little."""

import contextlib
import os
import random
import threading
import time
import uuid
from urllib.parse import urlsplit

import pytest
from harness import varve
from rig.delay import delayed
from rig.ports import LOOPBACK


class Holder:
    """Holds each request up on its way, and counts how they overlap."""

    def __init__(self, seconds):
        self._seconds = seconds
        self.most = 0
        self.rounds = 0  # Times that one came while no other was held.
        self._held = 0
        self._lock = threading.Lock()

    def __call__(self):
        with self._lock:
            self.rounds += self._held == 0
            self._held += 1
            self.most = max(self.most, self._held)
        time.sleep(self._seconds)
        with self._lock:
            self._held -= 1
        return 0


@contextlib.contextmanager
def distant_s3(seconds):
    real, holder = urlsplit(os.environ["AWS_ENDPOINT_URL"]), Holder(seconds)
    with (
        delayed((LOOPBACK, 0), (real.hostname, real.port), holder) as address,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        yield holder


def put_documents(node, count, seed, size=75_000):
    values = random.Random(seed)
    for first in range(0, count, 100):
        keys = range(first, min(first + 100, count))
        node.client().mset({f"document/{key:05}": values.randbytes(size) for key in keys})


def test_a_later_backup_fetches_its_values_side_by_side(start_cluster, tmp_path):
    node = start_cluster(nodes=1).nodes[0]
    backups, store = tmp_path / "backups", tmp_path / "restored"
    put_documents(node, 300, seed=1)
    varve("backup", "--node", node.address, "--to", backups)
    put_documents(node, 300, seed=2)
    holder = Holder(0.1)
    with delayed((LOOPBACK, 0), (LOOPBACK, node.port), holder) as address:
        varve("backup", "--node", address, "--to", backups)
    assert holder.most >= 4
    varve("restore", "--from", backups, "--store", store)
    assert start_cluster(nodes=1, store=store).nodes[0].digest() == node.digest()


def test_a_later_backup_takes_values_that_outgrow_one_reply(start_cluster, tmp_path):
    """Its requests are sized by the small values that come first."""
    node = start_cluster(nodes=1).nodes[0]
    backups = tmp_path / "backups"
    node.call("PUT", "first", "v")
    varve("backup", "--node", node.address, "--to", backups)
    put_documents(node, 100, seed=1, size=10)
    for key in range(9):
        node.call("PUT", f"film/{key}", bytes([key]) * (32 << 20))
    report = varve("backup", "--node", node.address, "--to", backups).stdout
    assert "109 copied (288" in report


def test_restore_reads_several_batches_at_once(start_cluster, minio, tmp_path):
    node = start_cluster(nodes=1).nodes[0]
    backups, store = f"{minio}/{uuid.uuid4().hex}", tmp_path / "restored"
    put_documents(node, 800, seed=1)
    varve("backup", "--node", node.address, "--to", backups)
    with distant_s3(0.5) as holder:
        varve("restore", "--from", backups, "--store", store)
    assert holder.most >= 10
    assert start_cluster(nodes=1, store=store).nodes[0].digest() == node.digest()


def test_verify_does_not_visit_blobs_one_by_one(start_cluster, minio):
    store = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", store)
    node = start_cluster(nodes=1, store=store).nodes[0]
    for key in range(150):
        node.call("PUT", key, os.urandom(5000))
    node.call("CHECKPOINT")
    node.kill()
    with distant_s3(0.1) as holder:
        assert "150 large values" in varve("verify", "--store", store).stdout
    assert holder.rounds < 100
