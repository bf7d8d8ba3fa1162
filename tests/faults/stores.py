"""The shared store: a directory or a MinIO, on a filesystem that the run can freeze and fill."""

import asyncio
import contextlib
import errno
import fcntl
import os
import signal
import struct
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator
from pathlib import Path

from rig.minio import MinioServer

from .history import SECOND, Recorder, SlowDisk, now
from .network import HUB, STORE_PORT
from .system import call, spawn

_DISK_BYTES = 3 << 30
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def size_of_files(directory: Path) -> int:
    """Leaves out the reserve, which is room held free and no garbage."""
    total = 0
    for parent, folders, names in os.walk(directory):
        folders[:] = set(folders) - {"reserve"}
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return total


async def record_slow_disk(recorder: Recorder, path: Path) -> None:
    """Records for ever when the machine's own disk was slow. No fault may reach `path`."""

    def sync() -> SlowDisk:
        start = now()
        with path.open("wb", buffering=0) as file:
            file.write(b"x")
            os.fsync(file.fileno())
        return SlowDisk(start, now())

    while True:
        span = await asyncio.to_thread(sync)
        # A commit takes several syncs, so at this pace a write may run out of time.
        if span.end - span.start > SECOND // 2:
            recorder.add(span)
        await asyncio.sleep(0.1)


class Disk:
    """An ext4 filesystem in an unlinked sparse file, which the kernel frees when the run ends."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._device = ""

    async def mount(self) -> None:
        image = self._path.with_suffix(".img")
        with image.open("wb") as file:
            file.truncate(_DISK_BYTES)
        await call("mkfs.ext4", "-q", "-m0", "-i8192", "-Elazy_journal_init", image)
        await call("mount", "-o", "loop,noatime,noinit_itable", image, self._path)
        image.unlink()
        self._device = await call("findmnt", "-no", "SOURCE", self._path)
        # Never closed: it keeps the loop device attached between the mounts of a power cut.
        os.open(self._device, os.O_RDONLY)

    @contextlib.asynccontextmanager
    async def frozen(self) -> AsyncIterator[None]:
        """Blocks every change. A separate process does it, and thaws even if the run is killed."""
        script = 'trap "" PIPE; fsfreeze -f "$0" || exit; echo; read -r _; fsfreeze -u "$0"'
        freezer = await asyncio.create_subprocess_exec(
            "sh", "-c", script, self._path, stdin=PIPE, stdout=PIPE, start_new_session=True
        )
        assert freezer.stdout
        await freezer.stdout.readexactly(1)
        try:
            yield
        finally:
            await freezer.communicate(b"\n")

    @contextlib.asynccontextmanager
    async def full(self, *, greedy: bool) -> AsyncIterator[None]:
        """Takes all free space. If greedy, it also takes whatever the cluster frees."""
        ballast = self._path / "ballast"
        descriptor = os.open(ballast, os.O_CREAT | os.O_WRONLY)

        def fill() -> None:
            try:
                os.posix_fallocate(descriptor, 0, _DISK_BYTES)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise

        async def keep_full() -> None:
            while greedy:
                await asyncio.sleep(0.2)
                fill()

        fill()
        filler = asyncio.create_task(keep_full())
        yield
        filler.cancel()
        os.close(descriptor)
        ballast.unlink()

    def cut_power(self) -> None:
        """Fails every later request, and forgets whatever the journal has not committed."""
        descriptor = os.open(self._path, os.O_RDONLY)
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    async def restore_power(self) -> None:
        await call("umount", self._path)
        await call("mount", "-o", "noatime,noinit_itable", self._device, self._path)


class Minio:
    URL = "s3://varve/faults"

    def __init__(self, process: Process) -> None:
        self._process = process

    @classmethod
    async def start(cls, data: Path, log: Path) -> "Minio":
        """Also points this process's environment, and so every node's, at the server."""
        server = MinioServer(HUB, STORE_PORT)
        os.environ.pop("AWS_SESSION_TOKEN", None)
        os.environ.update(server.client_environment(), AWS_REGION="us-east-1", no_proxy=HUB)
        (data / "s3/varve").mkdir(parents=True)
        process = await spawn(log, *server.command(data, "s3"))
        await asyncio.to_thread(server.wait_until_ready)
        return cls(process)

    @contextlib.asynccontextmanager
    async def frozen(self) -> AsyncIterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)

    async def stop(self) -> None:
        self._process.kill()
        await self._process.wait()
