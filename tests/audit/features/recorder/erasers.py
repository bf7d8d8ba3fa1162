"""Clients that undo writes with `varve revert`, and erase them with PURGE."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from rig.processes import wait_for

from audit.features import names
from audit.features.recorder.writers import Committer, Meddler, User
from audit.record import error_word
from audit.recorder.client import World
from audit.recorder.cluster import Cluster
from audit.recorder.wire import Command

# The manual sets PURGE no time limit. This only ends a run in which one hangs.
_LONGEST_PURGE = 600


class Reverter(Meddler, User):
    pause = 1.5

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, names.REVERTER)
        self._cluster = cluster

    def step(self) -> None:
        self.write(300)
        to = self.pin_latest()[1]
        for _ in range(self.rng.choice([1, 4])):
            self.write(800)
        until = self.insist("NOW")
        command = [self.world.settings.binary, "revert", "--yes", "--prefix", names.UNDONE]
        command += [
            "--to",
            str(to),
            "--until",
            str(until),
            "--user",
            self.name,
            *self._cluster.reach(),
        ]
        codes: list[int | None] = []

        def finished(seconds: float = 90) -> bool:
            try:
                run = subprocess.run(command, env={}, capture_output=True, timeout=seconds)
                codes.append(run.returncode)
            except subprocess.TimeoutExpired:
                codes.append(None)
            return codes[-1] == 0

        if not (finished(self.rng.choice([self.rng.uniform(0.03, 0.3), 90])) or wait_for(finished)):
            raise TimeoutError(f"revert kept exiting with {codes[-1]}")
        done = self.insist("NOW")
        self.world.journal.event("revert", to=to, until=until, done=done, codes=codes)
        self.unpin_all()


class Purger(Committer):
    """Writes random bytes, which no compression hides, and looks for them in the files."""

    pause = 0.2
    patiences = (_LONGEST_PURGE,)

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, "purger")
        self._purged: list[bytes] = []
        disks = [f"{node}-{disk}" for node in world.hosts for disk in ("cache", "log")]
        self._disks = {disk: cluster.data / disk for disk in disks}
        store = "minio/audit/cluster" if world.settings.minio else "store"
        self._store = {"store": cluster.data / store}

    def step(self) -> None:
        prefix, secret = f"{names.SECRETS}{next(self.serial):06}/", self.rng.randbytes(24)
        self._bury(prefix, secret)
        before = _holders([secret], self._store | self._disks)
        since = time.monotonic()
        if self.rng.random() < 0.3:
            self.ask("PURGE", "PREFIX", names.ALL)
        self._purge(prefix)
        after = _holders([secret], self._store | self._disks)
        self.world.journal.event("purge", since=since, before=before, after=after)
        self._purged.append(secret)

    def look_again(self) -> None:
        """On a healthy cluster. A later PURGE removes what deposed leaders had uploaded."""
        self.insist("CHECKPOINT")
        wait_for(lambda: not _holders(self._purged, self._disks), 30, every=1)
        left = _holders(self._purged, self._disks)
        self._purge(names.SECRETS)
        left |= _holders(self._purged, self._store)
        self.world.journal.event("purged", secrets=len(self._purged), left=left)

    def _purge(self, prefix: str) -> None:
        def purged() -> bool:
            return not error_word(self.ask("PURGE", "PREFIX", prefix))

        if not wait_for(purged, _LONGEST_PURGE, every=0.3):
            raise TimeoutError(f"PURGE of {prefix} kept failing")

    def _bury(self, prefix: str, secret: bytes) -> None:
        """Values of two sizes end in three ways, beside two that live on. The horizon passes."""
        writes: list[Command] = []
        ends: list[Command] = []
        for size in (20, 6000):
            for fate in ("deleted", "replaced", "expired"):
                writes += [["PUT", f"{prefix}{fate}{size}", secret + self.rng.randbytes(size)]]
            writes += [["PUT", f"{prefix}kept{size}", self.value(size)]]
            ends += [["DEL", f"{prefix}deleted{size}"], ["PUT", f"{prefix}replaced{size}", "new"]]
            ends += [["PEXPIRE", f"{prefix}expired{size}", 100]]
        while not self.commit(writes):
            pass
        self.ask("CHECKPOINT")
        for node in self.world.hosts:
            if connection := self.connect(node):
                connection.ask("RANGE", "RECENT", "PREFIX", prefix)
                connection.close()
        while not self.commit(ends):
            pass
        expired = ["RANGE", "LATEST", "PREFIX", prefix + "expired", "WITHEXPIRED"]
        if not wait_for(lambda: not self.insist(*expired)[2]):
            raise TimeoutError(f"the expired keys of {prefix} were not deleted")
        dead = self.insist("NOW")
        if not wait_for(lambda: self.info().get("horizon_ts", 0) > dead, 180):
            raise TimeoutError(f"the horizon did not pass {dead}")


def _holders(secrets: list[bytes], folders: dict[str, Path]) -> dict[str, dict[str, float]]:
    """The files of each folder that have any of the secrets, with their ages in seconds."""
    found: dict[str, dict[str, float]] = {}
    for name, folder in folders.items():
        for parent, _, files in os.walk(folder):
            for path in (Path(parent, file) for file in files):
                with contextlib.suppress(FileNotFoundError):
                    data = path.read_bytes()
                    if any(secret in data for secret in secrets):
                        age = time.time() - path.stat().st_mtime
                        found.setdefault(name, {})[str(path.relative_to(folder))] = age
    return found
