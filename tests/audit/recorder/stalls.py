"""Measures how long the machine, and not the product, held each process up.

The checker adds these times to the bounds that it judges, and nothing else but a fixed 0.1 s.
"""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from audit.record import Journal

NOTICEABLE = 0.005


def watch_run_queues(journal: Journal) -> None:
    """Notes, for each process, the longest that one of its threads waited for a core."""
    before: dict[tuple[str, str], int] = {}
    for since in _ticks(0.25):
        after = dict(_waits())
        longest: dict[str, float] = defaultdict(float)
        for (name, thread), waited in after.items():
            longest[name] = max(longest[name], (waited - before.get((name, thread), 0)) / 1e9)
        before = after
        _note(journal, since, longest)


def watch_interpreter(journal: Journal) -> None:
    """Notes how late this process wakes: its threads share a lock, and the machine may freeze."""
    Path("/proc/self/comm").write_text(journal.process)
    for _ in _ticks(0):
        since = time.monotonic()
        time.sleep(0.05)
        _note(journal, since, {journal.process: time.monotonic() - since - 0.05})


def watch_disk(journal: Journal, data: Path) -> None:
    """Notes how long the store's disk takes to sync a small file."""
    with (data / "disk-probe").open("wb", buffering=0) as file:
        for _ in _ticks(0.05):
            since = time.monotonic()
            file.write(b".")
            os.fsync(file.fileno())
            _note(journal, since, {"disk": time.monotonic() - since})


def _ticks(period: float) -> Iterator[float]:
    """Yields the time of the tick before, until the process ends."""
    while True:
        since = time.monotonic()
        time.sleep(period)
        yield since


def _note(journal: Journal, since: float, seconds: dict[str, float]) -> None:
    noticed = {name: round(lost, 4) for name, lost in seconds.items() if lost > NOTICEABLE}
    if noticed:
        journal.event("stall", since=since, seconds=noticed)


def _waits() -> Iterator[tuple[tuple[str, str], int]]:
    """/proc shows only the recorder's own processes."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            name = (process / "comm").read_text().strip()
            if "--name" in words:
                name = words[words.index("--name") + 1]
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    yield (name, thread.name), int((thread / "schedstat").read_bytes().split()[1])
