"""The two kinds of store, and the ways in which each can fail."""

import random
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from rig.minio import MinioServer
from rig.processes import wait_for

from audit.recorder.network import STORE, Network
from audit.recorder.processes import launch, paused

_NUMBER = "[0-9a-f]" * 16

# Backups go to a directory with either store.
ON_ANY_DISK = {"VARVE_ACCEPT_NO_JOURNAL": "yes"}


def _numbers(paths: Iterable[Path]) -> list[int]:
    return sorted(int(path.name[:16], 16) for path in paths)


def damage_file(path: Path, rng: random.Random) -> None:
    """Changes a few bytes, in place."""
    with path.open("r+b") as file:
        size = file.seek(0, 2)
        for offset in rng.sample(range(size), min(size, 1 + size // 30_000)):
            file.seek(offset)
            byte = file.read(1) or b"\0"
            file.seek(offset)
            file.write(bytes([byte[0] ^ 0x55]))


class Directory:
    """Each node sees the directory through its own mount, which can be made read-only."""

    outages = ("refusing",)
    losses = ("read-only",)

    def __init__(self, data: Path, in_memory: bool) -> None:
        self.environment = ON_ANY_DISK
        self._root = data / "store"
        self._root.mkdir()
        self.url = str(self._root)
        if in_memory:
            subprocess.run(["mount", "-t", "tmpfs", "store", self._root], check=True)

    def url_for(self, node: str) -> str:
        view = self._view(node)
        Path(view).mkdir()
        subprocess.run(["mount", "--bind", self._root, view], check=True)
        return view

    @contextmanager
    def outage(self, _: str) -> Iterator[None]:
        self._root.chmod(0)
        try:
            yield
        finally:
            self._root.chmod(0o700)

    @contextmanager
    def lost_by(self, node: str, _: str) -> Iterator[None]:
        # The kernel refuses while a file is open for writing.
        if not wait_for(lambda: self._remount(node, "ro")):
            raise TimeoutError(f"{node}'s view of the store stayed busy")
        yield
        self._remount(node, "rw")

    @contextmanager
    def limited(self, room: int) -> Iterator[None]:
        """Leaves a store that is in memory only that many bytes more."""
        usage = shutil.disk_usage(self._root)
        self._resize(usage.used + room)
        yield
        self._resize(usage.total)

    def damage(self, rng: random.Random) -> None:
        for path in [*self._root.glob("tables/*"), *self._root.glob("blobs/*")]:
            if path.parent.name == "blobs" and rng.random() < 0.3:
                path.unlink()
            else:
                damage_file(path, rng)

    def roots(self) -> list[int]:
        return _numbers(self._root.glob(f"roots/{_NUMBER}*"))

    def _resize(self, size: int) -> None:
        options = ["--options-mode", "ignore", "-o", f"remount,size={size}"]
        subprocess.run(["mount", *options, self._root], check=True)

    def _view(self, node: str) -> str:
        return str(self._root.with_name(f"{node}-store"))

    def _remount(self, node: str, mode: str) -> bool:
        command = ["mount", "-o", f"remount,bind,{mode}", self._view(node)]
        return subprocess.run(command, capture_output=True).returncode == 0


class Minio:
    outages = ("killed", "paused")
    losses = ("both", "in", "out", "reset")
    url = "s3://audit/cluster"

    def __init__(self, data: Path, binary: str, network: Network) -> None:
        self._data = data
        self._network = network
        self._server = MinioServer(network.addresses[STORE], program=binary)
        self.environment = self._server.client_environment() | ON_ANY_DISK
        (data / "minio/audit").mkdir(parents=True)
        self._start()

    def url_for(self, _: str) -> str:
        return self.url

    def outage(self, how: str) -> AbstractContextManager[None]:
        return paused(self._process) if how == "paused" else self._killed()

    def lost_by(self, node: str, way: str) -> AbstractContextManager[None]:
        return self._network.cut(node, [STORE], way)

    def damage(self, rng: random.Random) -> None:
        with self._killed():
            blobs = sorted(self._data.glob("minio/audit/cluster/blobs/*"))
            for blob in rng.sample(blobs, len(blobs) * 3 // 4):
                shutil.rmtree(blob)

    def roots(self) -> list[int]:
        objects = self._data.glob(f"minio/audit/cluster/roots/{_NUMBER}*")
        return _numbers(path for path in objects if (path / "xl.meta").exists())

    @contextmanager
    def _killed(self) -> Iterator[None]:
        self._process.kill()
        self._process.wait()
        yield
        self._start()

    def _start(self) -> None:
        # The settings that docs/stores.md asks for, and that the guarantees assume.
        settings = {"MINIO_FS_OSYNC": "on"}
        command = self._server.command(self._data, "minio", **settings)
        log = self._data.parent / "minio.log"
        self._process = launch(STORE, command, {"HOME": str(self._data)}, log)
        self._server.wait_until_ready()
