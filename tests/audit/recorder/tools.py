"""A client that runs export, backup and import while the faults go on."""

import json
import re
from base64 import b64decode
from typing import Any

from audit import keys
from audit.record import abridge
from audit.recorder.client import Client, World
from audit.recorder.cluster import Cluster


class ToolUser(Client):
    pause = 1.5

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, "tools")
        self.backups = cluster.data / "backups"
        self.backed_up = 0  # The newest backup's timestamp.
        self._cluster = cluster

    def step(self) -> None:
        self.rng.choices([self.export, self.backup, self.load], [2, 1, 2])[0]()

    def export(self) -> None:
        pin, ts = self.pin_latest()
        prefix = keys.row(self.rng.randrange(keys.ROWS))[:-4]
        run = self._cluster.tool("export", "--at", ts, "--prefix", prefix, *self._cluster.reach())
        self.insist("UNPIN", pin)
        if run.returncode == 0:
            lines = map(json.loads, run.stdout.split("\n")[:-1])
            rows = [[_field(row, "key"), _field(row, "value"), row["version"]] for row in lines]
            self.world.journal.event("export", ts=ts, prefix=prefix, rows=rows)

    def backup(self) -> None:
        pin, ts = self.pin_latest()
        run = self._cluster.tool("backup", "--at", ts, "--to", self.backups, *self._cluster.reach())
        if run.returncode == 0:
            digest = self.insist("DIGEST", ts, "BEFORE", keys.LEASE)[1:]
            self.world.journal.event("backup", ts=ts, digest=digest)
            self.backed_up = ts
        else:
            self.world.journal.event("no-backup", ts=ts, why=run.stderr[-500:])
        self.insist("UNPIN", pin)

    def load(self) -> None:
        """Imports a file that gives each key twice, in different commits."""
        prefix, label = f"{keys.SCRATCH}import/", self.unique()
        lines = [
            {"key": f"{number % 1500:04}", "value": f"{label}/{number}"} for number in range(3000)
        ]
        text = "".join(json.dumps(line) + "\n" for line in lines)
        run = self._cluster.tool("import", "--prefix", prefix, *self._cluster.reach(), text=text)
        if run.returncode == 0:
            ts = re.findall(r"\d{16}", run.stdout + run.stderr)[-1]
            named = [prefix + line["key"] for line in lines[1500:]]
            if read := self.insist("GETAT", ts, *named, unless=["TOOOLD"]):
                given = [line["value"] for line in lines[1500:]]
                self.world.journal.event("import", given=given, found=[row[0] for row in read[1]])


def _field(row: dict[str, Any], name: str) -> str:
    return abridge(row[name].encode() if name in row else b64decode(row[f"{name}_base64"]))
