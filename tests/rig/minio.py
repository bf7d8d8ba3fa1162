"""A MinIO server. Its user starts it, since each runs it in a place of its own.

A bucket is made by making its folder on the drives before the server starts.
"""

from dataclasses import dataclass
from pathlib import Path

from .processes import http_status, wait_for

_USER = "varve-test"
# No web console, and no request to the internet.
_OFFLINE = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}


@dataclass(frozen=True)
class MinioServer:
    host: str
    port: int = 9000
    secret: str = "only-for-tests"
    program: str = "minio"

    def command(self, home: Path, *drives: str, **variables: str) -> list[str]:
        """Serves `drives`, which are folders of `home` and may use MinIO's {1...4} patterns."""
        variables |= {"MINIO_ROOT_USER": _USER, "MINIO_ROOT_PASSWORD": self.secret, **_OFFLINE}
        return [
            *("env", *(f"{name}={value}" for name, value in variables.items())),
            *(self.program, "server", "--quiet", f"--address={self.host}:{self.port}"),
            *(f"--certs-dir={home / 'certs'}", *(str(home / drive) for drive in drives)),
        ]

    def client_environment(self) -> dict[str, str]:
        """The variables that lead `varve` to this server."""
        return {
            "AWS_ENDPOINT_URL": f"http://{self.host}:{self.port}",
            "AWS_ACCESS_KEY_ID": _USER,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "VARVE_S3_SYNCS": "yes",  # Whoever cuts its power starts it with MINIO_FS_OSYNC=on.
        }

    def wait_until_ready(self) -> None:
        if not wait_for(lambda: http_status(self.host, self.port, "/minio/health/cluster") == 200):
            raise TimeoutError("MinIO did not start")
