"""bench/blob_server: an S3 store in memory, which can be made slow and unreliable as it runs."""

import contextlib
import json
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from .nodes import BINARY
from .ports import LOOPBACK
from .processes import SERVER, TIED

STORE = "s3://bucket/store"
# Roughly what users report of Amazon's S3 Standard, within a region. None of it was measured here.
LIKE_S3 = {
    "delay_ms": 30,
    "tail": 4,
    "stall_share": 1e-4,
    "error_share": 1e-4,
    "connection_mb_s": 90,
}


@dataclass(frozen=True)
class BlobServer:
    url: str
    pid: int

    def client_environment(self) -> dict[str, str]:
        """The variables that lead `varve` to this server."""
        return {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
            "VARVE_S3_SYNCS": "yes",
        }

    def set(self, **settings: float) -> None:
        """bench/blob_server/conditions.h says what there is to set."""
        self._ask("_settings?" + urllib.parse.urlencode(settings))

    def counts(self) -> dict[str, dict[str, int]]:
        """Objects, bytes and requests so far, for each of STORE's folders, such as "blobs"."""
        return {name.removeprefix("store/"): of for name, of in self._ask("_counts").items()}

    def _ask(self, path: str) -> Any:
        with urllib.request.urlopen(f"{self.url}/{path}") as reply:
            return json.load(reply)


@contextlib.contextmanager
def blob_server(host: str = LOOPBACK, prefix: Sequence[str] = ()) -> Iterator[BlobServer]:
    command = [*TIED, *prefix, str(BINARY.with_name("blob_server")), f"--host={host}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **SERVER) as process:
        try:
            assert process.stdout
            url = process.stdout.readline().strip()
            if not url:
                raise RuntimeError("blob_server did not start")
            yield BlobServer(url, process.pid)
        finally:
            process.kill()
