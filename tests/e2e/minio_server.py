"""A real MinIO on loopback."""

import contextlib
import os
import shutil
import uuid

import pytest
from rig.minio import MinioServer
from rig.ports import LOOPBACK, Ports
from rig.processes import SERVER, spawn

BUCKET = "varve-test"
# The same for every server, since MinIO's data is tied to its key.
SECRET = uuid.uuid4().hex


@contextlib.contextmanager
def running_minio(directory, *pools, prefix=(), **variables):
    """Serves `pools` of drives in `directory`. The AWS_ variables point at it meanwhile."""
    if shutil.which("minio") is None:
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing("minio is not on PATH: install conda-forge's minio-server")
    with contextlib.closing(Ports()) as ports, pytest.MonkeyPatch.context() as patch:
        server = MinioServer(LOOPBACK, ports.take(), SECRET)
        patch.delenv("AWS_SESSION_TOKEN", raising=False)
        patch.setenv("AWS_REGION", "us-east-1")
        for name, value in server.client_environment().items():
            patch.setenv(name, value)
        # MINIO_CI_CD lets several drives share the root's file system.
        command = [*prefix, *server.command(directory, *pools, MINIO_CI_CD="1", **variables)]
        with spawn(command, directory / "minio.log", **SERVER) as process:
            try:
                server.wait_until_ready()
                yield
            finally:
                process.kill()
