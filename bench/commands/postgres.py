"""One PostgreSQL server with a table of keys and values, as a yardstick for import and export."""

import os
import shutil
import subprocess
from pathlib import Path

from .rig import Rig
from .timing import Timing

_USER = "nobody" if os.geteuid() == 0 else None  # It refuses to run as root.


class Postgres:
    def __init__(self, rig: Rig, programs: Path) -> None:
        self._rig = rig
        self._programs = programs
        self._home = rig.directory / "postgres"
        self._port = rig.ports.take()
        self._home.mkdir()
        if _USER:
            rig.setup.plan.directory.chmod(0o755)
            shutil.chown(self._home, _USER)
        self._run("initdb", "--username=bench", "--auth=trust", "--locale=C", "--no-sync", "data")
        settings = f"-h 127.0.0.1 -p {self._port} -k '' -B 1GB -c max_wal_size=4GB"
        self._run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", settings)
        rig.cleanup.callback(self._run, "pg_ctl", "stop", "-D", "data", "--mode=immediate")

    def copy_in(self, path: Path) -> Timing:
        self._sql("DROP TABLE IF EXISTS rows; CREATE TABLE rows (key text PRIMARY KEY, value text)")
        with self._rig.stopwatch("PostgreSQL's COPY FROM") as timing:
            self._sql(f"\\copy rows FROM '{path}'")
        return timing

    def copy_out(self, path: Path) -> Timing:
        with self._rig.stopwatch("PostgreSQL's COPY TO, unsorted") as timing:
            self._sql(f"\\copy rows TO '{path}'")
            subprocess.run(["sync", path], check=True)
        return timing

    def _sql(self, statement: str) -> None:
        login = ["--host=127.0.0.1", f"--port={self._port}", "--username=bench", "postgres"]
        command = [str(self._programs / "psql"), "--quiet", "--command", statement, *login]
        subprocess.run(command, check=True, capture_output=True)

    def _run(self, program: str, *arguments: str) -> None:
        command = [str(self._programs / program), *arguments]
        subprocess.run(command, cwd=self._home, user=_USER, check=True, stdout=subprocess.DEVNULL)
