"""A file system that a test can fill."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest


@contextlib.contextmanager
def mounted_tmpfs(disk, options):
    """A tmpfs in a mount namespace of its own, which goes with the process that holds it."""
    script = f'mount -t tmpfs -o {options} tmpfs "$0" && echo mounted && cat'
    disk.mkdir()
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, disk]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
            missing("this machine allows no mount namespace")
        yield Path(f"/proc/{holder.pid}/root{disk}")
