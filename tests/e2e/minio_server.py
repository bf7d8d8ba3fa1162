"""A real MinIO on loopback."""

import contextlib
import os
import shutil
import uuid

import pytest
from harness import Ports, fetch, spawn, wait_until

BUCKET = "varve-test"
# The same for every server, since MinIO's data is tied to its key.
USER, PASSWORD = "varve-test", uuid.uuid4().hex


@contextlib.contextmanager
def running_minio(directory, *pools):
    """Serves `pools`, which are MinIO's arguments for drives. The AWS_ variables point at it."""
    if shutil.which("minio") is None:
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing("minio is not on PATH: install conda-forge's minio-server")
    with contextlib.closing(Ports()) as ports, pytest.MonkeyPatch.context() as patch:
        address = f"127.0.0.1:{ports.take()}"
        patch.delenv("AWS_SESSION_TOKEN", raising=False)
        patch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        patch.setenv("AWS_REGION", "us-east-1")
        patch.setenv("AWS_ACCESS_KEY_ID", USER)
        patch.setenv("AWS_SECRET_ACCESS_KEY", PASSWORD)
        environment = {
            **os.environ,
            "MINIO_ROOT_USER": USER,
            "MINIO_ROOT_PASSWORD": PASSWORD,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_CI_CD": "1",  # Lets several drives share the root's file system.
        }
        command = ["minio", "server", "--address", address, *(directory / pool for pool in pools)]
        with spawn(command, directory / "minio.log", env=environment) as server:
            try:
                health = f"http://{address}/minio/health/cluster"
                wait_until(lambda: fetch(health)[0] == 200, "MinIO")
                yield
            finally:
                server.kill()
