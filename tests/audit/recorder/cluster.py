"""The nodes, their store and their network."""

import subprocess
from pathlib import Path

from rig.nodes import serve_command
from rig.ports import PORT

from audit.record import Journal, Settings
from audit.recorder.network import Network
from audit.recorder.node import Node
from audit.recorder.stores import Directory, Minio
from audit.recorder.wire import PASSWORD


class Cluster:
    def __init__(self, settings: Settings, folder: Path, journal: Journal) -> None:
        self.settings = settings
        self.journal = journal
        self.data = folder / "data"
        self.data.mkdir()
        self._password = self.data / "password"
        self._password.write_text(PASSWORD)

        names = [f"n{number}" for number in range(settings.nodes)]
        self.network = Network(names)
        self.hosts = {name: self.network.addresses[name] for name in names}
        self.store: Directory | Minio = (
            Minio(self.data, settings.minio, self.network)
            if settings.minio
            else Directory(self.data, in_memory=settings.fill)
        )
        self.electable = names[:-1] if len(names) > 3 else names
        self.nodes = {name: self._make_member(name) for name in names}

    def init(self) -> None:
        self.tool(
            *("init", "--store", self.store.url),
            *("--retention", f"{self.settings.retention * 1000:.0f}ms"),
            *("--checkpoint-interval", f"{self.settings.checkpoint_interval * 1000:.0f}ms"),
            *("--lease", f"{self.settings.lease * 1000:.0f}ms"),
            *("--deputies", str(self.settings.deputies)),
            *("--durability", self.settings.durability),
        ).check_returncode()

    def make_node(self, name: str, store_url: str, *options: str) -> Node:
        if self.settings.durability == "deputies":
            options = (*options, f"--log-dir={self.data / f'{name}-log'}")
        command = serve_command(
            self.settings.binary,
            *options,
            *self.settings.serve_options,
            store=store_url,
            password_file=self._password,
            name=name,
            listen=f"0.0.0.0:{PORT}",
            threads=2,
        )
        return Node(name, self.data, command, self.store.environment, self.journal)

    def reach(self, *hosts: str) -> list[str]:
        """The options that lead a tool to the cluster, or else to those hosts."""
        addresses = ",".join(f"{host}:{PORT}" for host in hosts or self.hosts.values())
        return ["--node", addresses, "--password-file", str(self._password)]

    def tool(self, *arguments: object, text: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.settings.binary, *map(str, arguments)],
            env=self.store.environment,
            input=text,
            capture_output=True,
            encoding="utf-8",
            timeout=600,
        )

    def _make_member(self, name: str) -> Node:
        if name in self.electable:
            return self.make_node(name, self.store.url_for(name))
        self.journal.event("never-lead", node=name)
        return self.make_node(name, self.store.url_for(name), "--never-lead")
