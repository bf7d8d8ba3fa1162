"""Starting, pausing and waiting for other programs."""

import http.client
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

Process = subprocess.Popen[bytes]

# Put before a command, this has the kernel kill it when the thread that started it ends.
TIED = ["setpriv", "--pdeathsig", "KILL"]
# Popen's options for a node or a store. Linux shares the CPU between sessions first, so a store in
# the tests' session would starve beside nodes that each have their own.
SERVER: dict[str, Any] = {"start_new_session": True}


def flags(options: Mapping[str, object]) -> list[str]:
    """{"cache_disk": 0, "never_lead": True} as ["--cache-disk=0", "--never-lead=True"]."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def spawn(command: Iterable[object], log: Path, *, tied: bool = True, **options: Any) -> Process:
    """Starts a process that appends its output to `log`. `options` go to Popen."""
    words = [*(TIED if tied else []), *map(str, command)]
    with log.open("ab") as output:
        return subprocess.Popen(words, stdout=output, stderr=output, **options)


def pause(process: Process) -> None:
    """Returns once every thread has stopped. On a busy machine they run on for a while."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def wait_for(condition: Callable[[], object], seconds: float = 90, every: float = 0.05) -> bool:
    """Whether the condition came true in time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


def http_status(host: str, port: int, path: str) -> int | None:
    """None if there is no reply."""
    try:
        with closing(http.client.HTTPConnection(host, port, timeout=2)) as connection:
            connection.request("GET", path)
            return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
