"""Starting, pausing and waiting for the processes under test."""

import http.client
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from audit.recorder.network import Network

# For waits that no promise bounds.
PATIENCE = 90
# Without capabilities, the namespace's root is subject to file permissions.
UNPRIVILEGED = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]

Process = subprocess.Popen[bytes]


def launch(host: str, command: list[str], environment: dict[str, str], log: Path) -> Process:
    settings = [f"{name}={value}" for name, value in environment.items()]
    line = [*Network.enter(host), *UNPRIVILEGED, "env", "-i", *settings, *command]
    with log.open("a") as output:
        print(f"---- started at {time.monotonic():.3f}, wall {time.time():.3f}", file=output)
        output.flush()
        # In the caller's session, a paused process gets SIGHUP if the caller's shell exits.
        return subprocess.Popen(line, stdout=output, stderr=output, start_new_session=True)


@contextmanager
def paused(process: Process) -> Iterator[None]:
    """Every thread has stopped by the time the body runs."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    yield
    process.send_signal(signal.SIGCONT)


def wait_for(condition: Callable[[], object], seconds: float = PATIENCE) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def http_status(address: str, port: int, path: str) -> int | None:
    try:
        with closing(http.client.HTTPConnection(address, port, timeout=2)) as connection:
            connection.request("GET", path)
            return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
