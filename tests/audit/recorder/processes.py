"""Starting and pausing the processes under test."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rig.namespaces import inside
from rig.processes import Process, pause, spawn

# The seconds that a process gets to exit. The checker, not this, judges whether it was too slow.
PATIENCE = 90
# Drops the capabilities of the namespace's root, so that file permissions bind the process.
UNPRIVILEGED = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


def launch(host: str, command: list[str], environment: dict[str, str], log: Path) -> Process:
    """Runs it on that host, with no variables but those of `environment`."""
    settings = [f"{name}={value}" for name, value in environment.items()]
    line = [*inside(host), *UNPRIVILEGED, "env", "-i", *settings, *command]
    with log.open("a") as output:
        print(f"---- started at {time.monotonic():.3f}, wall {time.time():.3f}", file=output)
    # Not tied, since it must outlive the thread that starts it. In a session of its own, since a
    # paused process would otherwise get SIGHUP if the caller's shell exits.
    return spawn(line, log, tied=False, start_new_session=True)


@contextmanager
def paused(process: Process) -> Iterator[None]:
    """Every thread has stopped by the time the body runs."""
    pause(process)
    yield
    process.send_signal(signal.SIGCONT)
