"""The command line and the process of a node."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path

from .ports import HTTP_OFFSET, LOOPBACK, PEER_OFFSET
from .processes import SERVER, Process, flags, spawn

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("VARVE_BINARY", ROOT / "build" / "varve")).resolve()


def serve_command(binary: Path | str, /, *words: str, **options: object) -> list[str]:
    """`words` go in as they are, and `options` as flags."""
    return [str(binary), "serve", *words, *flags(options)]


class LocalNode:
    """One `varve serve` on loopback, run under `prefix`. That, `options` and `binary` may be
    changed between runs."""

    def __init__(
        self,
        directory: Path,
        name: str,
        port: int,
        options: Mapping[str, object],
        prefix: Sequence[str] = (),
    ) -> None:
        self.name = name
        self.port = port
        self.peer_port = port + PEER_OFFSET
        self.address = f"{LOOPBACK}:{port}"
        self.url = f"http://{LOOPBACK}:{port + HTTP_OFFSET}"
        self.log_file = directory / f"{name}.log"
        self.options: dict[str, object] = {"name": name, "listen": self.address, **options}
        self.binary = BINARY
        self.process: Process | None = None
        self.prefix = prefix

    def launch(self) -> None:
        """Does not wait for it to serve. It dies with the thread that calls this."""
        command = [*self.prefix, *serve_command(self.binary, **self.options)]
        # In the caller's session, a paused node would get SIGHUP if the caller's shell exited.
        self.process = spawn(command, self.log_file, **SERVER)

    def log(self) -> str:
        return self.log_file.read_text(errors="replace")
