"""One `varve serve` process, and its cache disk."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from rig.clocks import Clock
from rig.processes import Process, flags

from audit.record import Journal
from audit.recorder.processes import PATIENCE, launch, paused
from audit.recorder.stores import damage_file

CACHE_FATES = ("kept", "old", "damaged", "empty")
# The only variable that nodes inherit. It switches on a bug in a build for tests.
PLANTED_BUG = "VARVE_PLANTED_BUG"


class Node:
    def __init__(
        self, name: str, data: Path, command: list[str], environment: dict[str, str], log: Journal
    ) -> None:
        self.name = name
        self.process: Process
        self.clock_error = 0
        self._data = data
        self._cache = data / f"{name}-cache"
        self._old_cache = data / f"{name}-old-cache"
        self._environment = environment
        self._journal = log
        self._clock = Clock(data / f"{name}-clock")
        # The caches are far smaller than the data, so that reads go to disks, peers and the store.
        caches = {"cache_dir": self._cache, "cache_disk": "48MiB", "cache_memory": "1MiB"}
        self._command = [*command, *flags(caches)]

    def start(self, clock_error: int = 0) -> None:
        """Its wall clock is `clock_error` seconds ahead."""
        environment = dict(self._environment)
        environment[PLANTED_BUG] = os.environ.get(PLANTED_BUG, "")
        self._clock.set_wall_error(clock_error)
        self.clock_error = clock_error
        command = [*self._clock.prefix, *self._command]
        self._journal.event("start", node=self.name, clock_error=clock_error)
        log = self._data.parent / f"{self.name}.log"
        self.process = launch(self.name, command, environment, log)
        self._signal: tuple[str, float] | None = None
        self._watcher = threading.Thread(target=self._note_exit, daemon=True)
        self._watcher.start()

    def revive(self) -> None:
        """Starts it again if it has exited. The exit is in the record, for the checker to judge."""
        if not self._watcher.is_alive():
            self.start()

    def send_signal(self, number: signal.Signals) -> None:
        self._signal = (number.name, time.monotonic())
        self.process.send_signal(number)

    def wait(self) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(PATIENCE)
        self.process.kill()
        self._watcher.join()

    def stop(self, number: signal.Signals) -> None:
        self.send_signal(number)
        self.wait()

    @contextlib.contextmanager
    def frozen(self, wall_too: bool) -> Iterator[None]:
        """A pause that its monotonic clock misses. `correct_clock` undoes `wall_too`."""
        with paused(self.process):
            since = time.monotonic()
            yield
            missed = time.monotonic() - since
            self._clock.miss(missed)
            self._clock.set_wall_error(self.clock_error - missed * wall_too)

    def correct_clock(self) -> None:
        self._clock.set_wall_error(self.clock_error)

    def save_cache(self) -> None:
        """Keeps a copy, to come back later as the `old` cache."""
        shutil.rmtree(self._old_cache, ignore_errors=True)
        # A running node evicts files during the copy.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self._cache, self._old_cache)

    def change_cache(self, fate: str, rng: random.Random) -> None:
        """A running node may have its cache `damaged` or made `empty` too."""
        if fate in ("old", "empty"):
            shutil.rmtree(self._cache / "units", ignore_errors=True)
        if fate == "old":
            shutil.copytree(self._old_cache, self._cache, dirs_exist_ok=True)
        if fate == "damaged":
            self._damage_cache(rng)
        self._journal.event("cache", node=self.name, fate=fate)

    def _damage_cache(self, rng: random.Random) -> None:
        files = sorted(path for path in self._cache.glob("units/**/*") if path.is_file())
        for path in files:
            with contextlib.suppress(FileNotFoundError):
                match rng.randrange(4):
                    case 0:
                        path.write_bytes(path.read_bytes()[: rng.randrange(9000)])
                    case 1:
                        path.write_bytes(rng.choice(files).read_bytes())
                    case _:
                        damage_file(path, rng)

    def _note_exit(self) -> None:
        code = self.process.wait()
        name, signalled = self._signal or (None, time.monotonic())
        self._journal.event("exit", node=self.name, code=code, signal=name, signalled=signalled)
