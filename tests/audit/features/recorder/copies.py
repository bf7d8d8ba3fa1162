"""Clients that clone the cluster, follow it with a backup, and read the copies."""

import re
import shutil
import subprocess
import time
from dataclasses import replace
from datetime import UTC, datetime
from signal import SIGKILL, SIGTERM, Signals

from rig.processes import wait_for

from audit.features import names
from audit.features.recorder.readers import scan, search
from audit.features.recorder.writers import User
from audit.record import LATECOMER
from audit.recorder.client import Client, World
from audit.recorder.cluster import Cluster
from audit.recorder.network import SPARE
from audit.recorder.wire import Argument


class Copier(Client):
    pause = 0.5

    def __init__(self, world: World, cluster: Cluster, host: str) -> None:
        super().__init__(world, f"copier-{host}")
        self.cluster = cluster
        self._host = host

    def new_store(self, name: str) -> str:
        return f"s3://audit/{name}" if self.world.settings.minio else str(self.cluster.data / name)

    def copy(self, tool: str, when: Argument, *options: str) -> bool:
        """Runs the tool with an empty store after `options`, and reads the cluster that it made."""
        name = f"{tool}{next(self.serial)}"
        store, since = self.new_store(name), time.monotonic()
        run = self.cluster.tool(tool, "--at", when, *options, store)
        details = {"tool": tool, "name": name, "when": when, "since": since}
        if run.returncode:
            self.world.journal.event("no-copy", why=run.stderr[-500:], **details)
            return False
        self._read(store, details)
        for folder in (name, f"{self._host}-cache", f"{self._host}-log"):
            shutil.rmtree(self.cluster.data / folder, ignore_errors=True)
        return True

    def _read(self, store: str, details: dict) -> None:
        node = self.cluster.make_node(self._host, store)
        node.start()
        world = replace(self.world, hosts={self._host: self.cluster.network.addresses[self._host]})
        reader = Client(world, details["name"], home=self._host)
        instant = dict(reader.insist("INFO", "varve"))["restored_ts"]
        reader.insist("PIN", instant, 600, unless=["TOOOLD"])
        latest = reader.pin_latest()[1]
        before = reader.settle(["GETAT", instant - 1, names.ALL], ["TOOOLD"])
        indexes = reader.insist("INDEX", "LIST")
        self.world.journal.event("copy", instant=instant, before=before, indexes=indexes, **details)
        scan(reader, self.rng.choice([instant, latest]), "PREFIX", names.ALL, "WITHEXPIRES")
        wait_for(lambda: all(index[3] == "ready" for index in reader.insist("INDEX", "LIST")), 10)
        for _ in range(5):
            search(reader, "LATEST")
        node.stop(SIGKILL)


class Cloner(Copier):
    # The source collects nothing during a clone.
    pause = 2

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, cluster, SPARE)

    def step(self) -> None:
        pin, ts = self.pin_latest()
        time.sleep(self.rng.choice([0, 1.5]))
        now = self.insist("NOW")
        self.clone(self.rng.choice(["LATEST", now, self.rng.randint(ts, now)]))
        self.insist("UNPIN", pin)

    def clone(self, when: Argument) -> None:
        self.copy("clone", when, "--store", self.cluster.store.url, "--to")


class Archivist(Copier):
    """Keeps `backup --follow` running, kills it now and then, and restores from what it saved."""

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, cluster, LATECOMER)
        self._backups = self.new_store("followed")
        self._user = User(world, names.ARCHIVIST)
        self._log = cluster.data.parent / "follow.log"
        self._follow()

    def step(self) -> None:
        if self._follower.poll() is not None or self.rng.random() < 0.25:
            self._stop(SIGKILL)
            self._user.unpin_all()
            time.sleep(self.rng.uniform(0, 2))
            self._follow()
        if spans := self._spans():
            first, last = spans[-1]
            ts = self.rng.randint(first, last)
            date = datetime.fromtimestamp(ts / 1e6, UTC).isoformat()
            self._restore(self.rng.choice([ts, ts, ts, date, "LATEST"]))

    def finish(self) -> None:
        """With no write under way, stops it, and restores all that it saved."""
        if self._follower.poll() is not None:
            self._stop(SIGKILL)
            self._follow()
        now = self.insist("NOW")
        wait_for(lambda: any(last >= now for _, last in self._spans()))

    def stop(self) -> None:
        self._stop(SIGTERM)
        self._spans()
        self._restore("LATEST")
        run = self.cluster.tool("verify", "--store", self._backups)
        self.world.journal.event("verified", code=run.returncode, said=run.stdout + run.stderr)

    def _restore(self, when: Argument) -> None:
        if not self.copy("restore", when, "--from", self._backups, "--store"):
            self._spans()

    def _spans(self) -> list[tuple[int, int]]:
        run = self.cluster.tool("restore", "--from", self._backups, "--list")
        spans = [(int(a), int(b)) for a, b in re.findall(r"(?m)^(\d+) \S+ to (\d+) ", run.stdout)]
        if spans and not run.returncode:
            self.world.journal.event("spans", spans=spans)
        return spans

    def _follow(self) -> None:
        command = [self.world.settings.binary, "backup", "--follow", "--to", self._backups]
        command += [
            "--every",
            "8s",
            "--keep",
            "3",
            "--user",
            names.ARCHIVIST,
            *self.cluster.reach(),
        ]
        with self._log.open("a") as log:
            self._logged = log.tell()
            self._follower = subprocess.Popen(
                command, env=self.cluster.store.environment, stdout=log, stderr=log
            )

    def _stop(self, number: Signals) -> None:
        running, since = self._follower.poll() is None, time.monotonic()
        self._follower.send_signal(number)
        code = self._follower.wait(90)
        said = self._log.read_bytes()[self._logged :].decode()
        signal = number.name if running else None
        self.world.journal.event("follower-exit", signal=signal, code=code, since=since, said=said)
