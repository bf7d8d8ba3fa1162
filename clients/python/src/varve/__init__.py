"""The client for Varve, a replicated key-value store that reads at any timestamp.

>>> with varve.connect("127.0.0.1:7400") as db, db.snapshot() as snapshot:
...     for row in snapshot.scan(prefix="shipment/"):
...         print(row.key, row.value)
"""

from . import ops
from ._feed import ChangePage, KeyChange
from .client import Client, connect
from .errors import (
    ConflictError,
    CorruptError,
    ExecAbortError,
    FullError,
    FutureError,
    InvalidRequestError,
    LaggingError,
    LateError,
    NoAuthError,
    NoLeaderError,
    NoPermissionError,
    NoPinError,
    NoProtoError,
    OverloadedError,
    TooOldError,
    UnavailableError,
    UnknownOutcomeError,
    UnreachableError,
    VarveError,
    WrongPasswordError,
)
from .snapshot import Snapshot
from .values import Change, Condition, Data, Digest, Index, KeyRange, Node, Page, Pin, Row, When

__all__ = [
    "Change",
    "ChangePage",
    "Client",
    "Condition",
    "ConflictError",
    "CorruptError",
    "Data",
    "Digest",
    "ExecAbortError",
    "FullError",
    "FutureError",
    "Index",
    "InvalidRequestError",
    "KeyChange",
    "KeyRange",
    "LaggingError",
    "LateError",
    "NoAuthError",
    "NoLeaderError",
    "NoPermissionError",
    "NoPinError",
    "NoProtoError",
    "Node",
    "OverloadedError",
    "Page",
    "Pin",
    "Row",
    "Snapshot",
    "TooOldError",
    "UnavailableError",
    "UnknownOutcomeError",
    "UnreachableError",
    "VarveError",
    "When",
    "WrongPasswordError",
    "connect",
    "ops",
]
