"""A store that takes the log, and refuses something else."""

import os

import pytest
import redis
from harness import varve, wait_until
from s3_proxy import failure
from small_disk import mounted_tmpfs

DENIED = failure(403, "AccessDenied")


def status(node):
    return varve("status", "--node", node.address, check=False)


def wait_for_blame(node, folder):
    wait_until(lambda: f"cannot write to {folder}" in status(node).stderr, "status to say so")


def test_status_fails_while_no_large_value_can_be_written(proxied_store, proxy, start_cluster):
    node = start_cluster(1, store=proxied_store).leader()
    proxy.answer("PUT", "/blobs/", *DENIED)
    for _ in range(5):  # A busy machine can fail one `status` by itself.
        with pytest.raises(redis.RedisError):
            node.call("PUT", "large", os.urandom(500_000))
        wait_until(lambda: node.call("PUT", "small", "value"), "a small write")
        wait_for_blame(node, "blobs/")
        assert status(node).returncode == 1
    proxy.intercept = lambda *_: None
    wait_until(lambda: status(node).returncode == 0, "health, with no further upload")


@pytest.mark.parametrize("folder", ["tables/", "manifests/", "roots/"])
def test_status_fails_while_no_checkpoint_can_be_saved(minio, proxy, start_cluster, folder):
    store = f"{minio}/{os.urandom(16).hex()}"
    varve("init", "--store", store, "--checkpoint-interval=1s")
    node = start_cluster(1, store=store, lease="30s").leader()
    proxy.answer("PUT", f"/{folder}", *DENIED)
    wait_until(lambda: node.call("PUT", "small", "value"), "a small write")
    wait_for_blame(node, folder)
    proxy.intercept = lambda *_: None
    wait_until(lambda: status(node).returncode == 0, "health")


def test_status_fails_while_the_leader_cannot_note_the_logs_length(tmp_path, start_cluster):
    store = tmp_path / "store"
    varve("init", "--store", store)
    with mounted_tmpfs(tmp_path / "disk", "ro") as disk:
        (store / "reached").symlink_to(disk)
        node = start_cluster(1, store=store).leader()
        wait_for_blame(node, "reached/")
        node.kill()
