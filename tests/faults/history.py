"""What clients sent and got, and what was done to the cluster, as gzipped JSON lines.

Each process writes one file. Times are microseconds on the machine's monotonic clock. Fields named
`ts` and `version` are the cluster's timestamps. A value is recorded as its checksum.
"""

import gzip
import json
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, get_args

SECOND = 1_000_000
MIB = 1 << 20
SUFFIX = ".jsonl.gz"

# Each write also puts an empty value under this prefix and its token. The final audit reads those
# receipts, and so learns whether and when each write committed, even one that got no answer.
RECEIPTS = "receipt/"
ROWS = "row/"
# Values under this prefix are large.
DOCUMENTS = "document/"

# Beside the server's error words: the connection broke, the client gave up, and the run ended.
LOST, TIMEOUT, ABANDONED = "LOST", "TIMEOUT", "ABANDONED"

When = str | int  # "LATEST", "RECENT" or a timestamp.
Row = tuple[str, int | None, int]  # Key, checksum, version.
Op = tuple[str, str, int | None]  # Verb, key, and a checksum or CHECK's version.


def bounds(prefix: str) -> tuple[str, str]:
    """Exclusive bounds around the keys with this prefix."""
    return prefix, prefix + "\xff"


def now() -> int:
    return time.monotonic_ns() // 1000


def checksum(value: bytes | None) -> int | None:
    return None if value is None else len(value) << 32 | zlib.crc32(value)


def size_of(checksum: int | None) -> int:
    return (checksum or 0) >> 32


class Call(NamedTuple):
    """One request and its reply."""

    node: str
    connection: int  # Unique within a file.
    opened: int
    sent: int
    turn: int  # When it had been sent and the requests before it had been answered.
    done: int
    moved: int  # Bytes of values, in the request and the reply.
    error: str  # The first word, or empty.
    message: str


class Write(NamedTuple):
    """One copy of a COMMIT."""

    call: Call
    token: str
    read_at: int  # Or 0.
    ops: list[Op]
    ts: int
    deadline: int = 0
    passed: int = 0  # When its client may say that the deadline has passed.


class Read(NamedTuple):
    call: Call
    when: When
    ts: int
    rows: list[Row]  # After an error, the keys that were asked for.


class Page(NamedTuple):
    call: Call
    when: When
    ts: int
    after: str
    before: str
    reverse: bool
    keys_only: bool
    limit: int
    next: str | None
    rows: list[Row]


class Step(NamedTuple):
    """A one-key write or a GETAT, in a pipeline that alone uses its key."""

    call: Call
    verb: str
    key: str
    value: int | None  # Written or read.
    ts: int
    version: int


class Pin(NamedTuple):
    call: Call
    when: When
    seconds: int
    id: int
    ts: int


class Repin(NamedTuple):
    call: Call
    id: int
    seconds: int


class Unpin(NamedTuple):
    call: Call
    id: int


class Versions(NamedTuple):
    """A HISTORY."""

    call: Call
    key: str
    limit: int
    versions: list[tuple[int, int | None]]


class Plain(NamedTuple):
    """A command whose reply matters only if it is an error."""

    call: Call


class Count(NamedTuple):
    """A GET or INCR of a counter, or an EXEC that increments it. A nil reply is 0."""

    call: Call
    verb: str
    key: str
    value: int


class Balances(NamedTuple):
    call: Call
    whole: bool  # These are all the accounts, which start empty.
    amounts: list[int]


class Values(NamedTuple):
    """An MGET."""

    call: Call
    keys: list[str]
    values: list[int | None]


class Listing(NamedTuple):
    """A SCAN, with all the keys that its iteration has given."""

    call: Call
    first_sent: int
    first_done: int
    prefix: str
    cursor: int
    keys: list[str]


class Info(NamedTuple):
    call: Call
    leads: bool
    epoch: int
    applied_ts: int
    horizon_ts: int
    pickups: int
    oldest_pin_ts: int  # Or 0.
    checkpoint_id: int
    checkpoint_ts: int


class Digest(NamedTuple):
    call: Call
    ts: int
    rows: int
    hex: str


class Checkpoint(NamedTuple):
    call: Call
    id: int


class Stepdown(NamedTuple):
    call: Call


class Setup(NamedTuple):
    nodes: list[str]
    retention: int
    checkpoint_interval: int


class Fault(NamedTuple):
    kind: str
    nodes: list[str]
    start: int
    effective: int  # It was in full effect from then until `end`.
    end: int
    healed: int  # It had been undone, and its victims ran again.


class Recovered(NamedTuple):
    """Since the last fault was undone, every node had committed a write and served LATEST."""

    at: int


class SlowDisk(NamedTuple):
    """A fault that nobody dealt: the machine's disk took this long over one small sync."""

    start: int
    end: int


class WrongClock(NamedTuple):
    nodes: list[str]
    error: int
    start: int
    end: int


class Space(NamedTuple):
    """The store's size, once the writes had stopped and no pin was left."""

    at: int
    last_write_ts: int
    size: int


class Outage(NamedTuple):
    """The harness kept a node from running, for at most this long."""

    node: str
    start: int
    end: int
    restarted: bool


class Mishap(NamedTuple):
    """A node exited unasked, or the cluster did not recover once a fault was over."""

    promise: str
    at: int
    what: str


class Stall(NamedTuple):
    """The recording process was not running, so replies seem later than they were."""

    start: int
    end: int


class Audit(NamedTuple):
    """The load had stopped, and every key was scanned at `ts`."""

    ts: int


SideExchange = Repin | Checkpoint | Versions | Plain | Count | Balances | Values | Listing
Exchange = Write | Read | Page | Step | Pin | Unpin | Info | Digest | Stepdown | SideExchange
Disturbance = Fault | Recovered | SlowDisk | WrongClock | Outage | Stall
Event = Exchange | Disturbance | Setup | Space | Mishap | Audit
_TYPES: dict[str, Any] = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    def __init__(self, directory: Path, name: str) -> None:
        self._file = gzip.open(directory / (name + SUFFIX), "wt", compresslevel=1)  # noqa: SIM115
        self._encode = json.JSONEncoder(separators=(",", ":")).encode

    def add(self, event: Event) -> None:
        self._file.write(self._encode((type(event).__name__, *event)) + "\n")

    def close(self) -> None:
        self._file.close()


def events(path: Path) -> Iterator[Event]:
    """Each connection's requests come in the order sent. Rows and ops come back as lists."""
    with gzip.open(path, "rt") as lines:
        for line in lines:
            name, *fields = json.loads(line)
            kind = _TYPES[name]
            if kind._fields[0] == "call":
                fields[0] = Call._make(fields[0])
            yield kind._make(fields)
