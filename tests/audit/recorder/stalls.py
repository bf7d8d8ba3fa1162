"""Measures how long the machine, and not the product, held each process up.

A stall names a `thread`, and gives the `seconds` that it lost in each process. The checker decides
which of them could have delayed a request.
"""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from audit.record import DISK, INTERPRETER, Journal

NOTICEABLE = 0.005


class Thread(NamedTuple):
    process: str
    name: str
    id: str


def watch_run_queues(journal: Journal) -> None:
    """Notes how long each thread waited for a core. Of those with one name, the longest counts."""
    before: dict[Thread, int] = {}
    for since in _ticks(0.25):
        after = dict(_waits())
        longest: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for thread, waited in after.items():
            lost = (waited - before.get(thread, waited)) / 1e9
            longest[thread.name][thread.process] = max(longest[thread.name][thread.process], lost)
        before = after
        for name, seconds in longest.items():
            _note(journal, since, name, seconds)


def watch_interpreter(journal: Journal) -> None:
    """Notes how late this process wakes: its threads share a lock, and the machine may freeze."""
    Path("/proc/self/comm").write_text(journal.process)
    for _ in _ticks(0):
        since = time.monotonic()
        time.sleep(0.05)
        _note(journal, since, INTERPRETER, {journal.process: time.monotonic() - since - 0.05})


def watch_disk(journal: Journal, data: Path) -> None:
    """Notes how long the store's disk takes to sync a small file."""
    with (data / "disk-probe").open("wb", buffering=0) as file:
        for _ in _ticks(0.05):
            since = time.monotonic()
            file.write(b".")
            os.fsync(file.fileno())
            _note(journal, since, DISK, {DISK: time.monotonic() - since})


def _ticks(period: float) -> Iterator[float]:
    """Yields the time of the tick before, until the process ends."""
    while True:
        since = time.monotonic()
        time.sleep(period)
        yield since


def _note(journal: Journal, since: float, thread: str, seconds: dict[str, float]) -> None:
    noticed = {name: round(lost, 4) for name, lost in seconds.items() if lost > NOTICEABLE}
    if noticed:
        journal.event("stall", since=since, thread=thread, seconds=noticed)


def _waits() -> Iterator[tuple[Thread, int]]:
    """/proc shows only the recorder's own processes."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            name = (process / "comm").read_text().strip()
            if "--name" in words:
                name = words[words.index("--name") + 1]
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    waited = int((thread / "schedstat").read_bytes().split()[1])
                    yield Thread(name, (thread / "comm").read_text().strip(), thread.name), waited
