"""The saved record: all that passes from the recorder to the checker.

It is a directory with the settings and one JSON Lines file for each recording process. An array
is a request, and an object is an event. Times are seconds on the machine's monotonic clock.
"""

import hashlib
import json
import threading
import time
from dataclasses import dataclass, fields
from operator import attrgetter
from pathlib import Path
from types import SimpleNamespace
from typing import Any

SETTINGS = "settings.json"

# Error words of the recorder's own, for requests that got no reply.
SILENCE = "SILENCE"
CLOSED = "CLOSED"

# Requests on a connection with this in its name are left out of the model of the data.
ASIDE = "aside"
# The length of the pipelines of reads that are left with a node that cannot serve them.
BACKLOG = 40
# In the name of a connection that leaves its replies unread for a while.
UNREAD = f"unread-{ASIDE}"
# In the name of a connection whose keys expire.
LESSEE = f"lessee-{ASIDE}"
# In the name of a connection that follows the change feed.
CONSUMER = f"consumer-{ASIDE}"
# Roots whose numbers are this far apart, starting with the first, are never deleted.
MILESTONE_EVERY = 256
# The process that stages the faults, and the node that it starts while the store is down.
DIRECTOR = "main"
LATECOMER = "latecomer"
# What stalls are noted under besides threads' names: a client that woke late, and a slow sync.
INTERPRETER = "interpreter"
DISK = "disk"
# The seconds for which deputies stand in for the store.
LONGEST_VOUCHING = 30

Event = SimpleNamespace


@dataclass(frozen=True)
class Settings:
    binary: str
    minio: str | None
    nodes: int
    seconds: float
    seed: int
    serve_options: list[str]
    freeze: float = 6.5
    fill: bool = False
    retention: float = 3
    checkpoint_interval: float = 0.5
    lease: float = 1
    deputies: int = 0
    durability: str = "store"
    features: bool = False

    @property
    def storeless_lead(self) -> float:
        """How long a leader may serve fresh reads after the store has stopped."""
        return LONGEST_VOUCHING if self.deputies else self.lease


@dataclass(slots=True, eq=False)
class Request:
    connection: str  # process.client.number
    node: str
    sent: float  # Before its first byte left.
    written: float  # After its last byte left.
    received: float  # After the reply came, or the client gave up.
    args: list[str]
    reply: Any  # An error is {"error": text}.

    @property
    def error(self) -> str | None:
        if type(self.reply) is not dict:
            return None
        return "LATE" if self.presumed_late else error_word(self.reply)

    @property
    def presumed_late(self) -> bool:
        """An OVERLOADED for a deadline that has passed if the leader's clock has lost time."""
        return type(self.reply) is dict and " may have passed; " in self.reply["error"]

    @property
    def crowded_out(self) -> bool:
        """A read between two writes is placed by a commit, whose OVERLOADED it calls LAGGING."""
        return self.error == "LAGGING" and "after this read (OVERLOADED)" in self.reply["error"]

    def __str__(self) -> str:
        return (
            f"{self.connection} -> {self.node} at {self.sent:.3f}..{self.received:.3f}: "
            f"{str(self.args)[:200]} = {str(self.reply)[:200]}"
        )


@dataclass
class Record:
    settings: Settings
    requests: list[Request]  # Those of one connection are in the order sent.
    events: list[Event]  # Each has a `kind`, and was noted `at` a time.


def error_word(reply: Any) -> str | None:
    return reply["error"].split(" ", 1)[0] if isinstance(reply, dict) else None


def next_milestone(root: int) -> int:
    return root + MILESTONE_EVERY - (root - 1) % MILESTONE_EVERY


def abridge(data: bytes) -> str:
    """One character for each byte. A long string keeps only its start, length and hash."""
    if len(data) <= 48:
        return data.decode("latin-1")
    digest = hashlib.sha1(data).hexdigest()[:10]
    return f"{data[:16].decode('latin-1')}…{len(data)}…{digest}"


def full_size(item: Any) -> int:
    """The bytes that the strings in a request or reply had before they were abridged."""
    if isinstance(item, list):
        return sum(map(full_size, item))
    if not isinstance(item, str):
        return 0
    return int(item.split("…")[1]) if "…" in item else len(item)


class Journal:
    """One process's file of the record. Threads may share it."""

    def __init__(self, folder: Path, process: str) -> None:
        self.process = process
        self._file = (folder / f"{process}.jsonl").open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def request(self, request: Request) -> None:
        self._append([getattr(request, field.name) for field in fields(request)])

    def event(self, kind: str, **details: Any) -> None:
        self._append({"kind": kind, "at": time.monotonic(), **details})

    def _append(self, entry: object) -> None:
        line = json.dumps(entry, ensure_ascii=False, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def load_settings(folder: Path) -> Settings:
    return Settings(**json.loads((folder / SETTINGS).read_text()))


def load(folder: Path) -> Record:
    record = Record(load_settings(folder), [], [])
    for path in sorted(folder.glob("*.jsonl")):
        with path.open(encoding="utf-8") as lines:
            for entry in map(json.loads, lines):
                if isinstance(entry, list):
                    record.requests.append(Request(*entry))
                else:
                    record.events.append(Event(**entry))
    record.events.sort(key=attrgetter("at"))
    return record
