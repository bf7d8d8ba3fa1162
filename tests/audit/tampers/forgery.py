"""Edits to a real record."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from operator import attrgetter
from typing import Any, TypeVar

from audit.checker.evidence import Evidence
from audit.checker.reads import Read
from audit.checker.writes import Outcome, Write
from audit.record import Event, Record, Request

Item = TypeVar("Item")


def middle(items: Iterable[Item]) -> Item:
    """One from the thick of the faults."""
    listed = list(items)
    return listed[len(listed) // 2]


class Forgery:
    """Leaves the real record as it is."""

    def __init__(self, record: Record, real: Evidence) -> None:
        self.real = real
        self._record = record
        self._requests: dict[Request, Request | None] = {}
        self._events = list(record.events)

    def record(self) -> Record:
        requests = (self._requests.get(request, request) for request in self._record.requests)
        return Record(self._record.settings, list(filter(None, requests)), self._events)

    def change(self, request: Request, **fields: Any) -> None:
        self._requests[request] = replace(request, **fields)

    def fail(self, request: Request, word: str) -> None:
        self.change(request, reply={"error": word})

    def drop(self, request: Request) -> None:
        self._requests[request] = None

    def change_info(self, request: Request, **fields: Any) -> None:
        self.change(request, reply=list((dict(request.reply) | fields).items()))

    def change_events(self, kind: str, /, **fields: Any) -> None:
        self._events = [
            Event(**vars(event) | fields) if event.kind == kind else event for event in self._events
        ]

    def drop_events(self, kind: str) -> None:
        self._events = [event for event in self._events if event.kind != kind]

    def add_event(self, **fields: Any) -> None:
        self._events = sorted([*self._events, Event(**fields)], key=attrgetter("at"))

    def erase_version(self, key: str, ts: int) -> None:
        """As though the cluster had never shown it."""
        for request in self.real.answered("HISTORY"):
            if request.args[1] == key:
                self.change(request, reply=[entry for entry in request.reply if entry[0] != ts])
        for request in self.real.answered("RANGE"):
            if ".final." in request.connection:
                rows = [row for row in request.reply[2] if (row[0], row[2]) != (key, ts)]
                self.change(request, reply=[*request.reply[:2], rows])

    def write(
        self, name: str, outcome: Outcome, wanted: Callable[[Write], object] = lambda _: True
    ) -> tuple[Write, Request]:
        """A write that was sent once."""
        write = middle(
            write
            for write in self.real.writes
            if list(write.copies.values()) == [outcome]
            and next(iter(write.copies)).args[0] == name
            and wanted(write)
        )
        return write, next(iter(write.copies))

    def read(self, name: str, when: str, wanted: Callable[[Read], object] = lambda _: True) -> Read:
        """A read that was answered."""
        return middle(
            read
            for read in self.real.reads
            if (read.name, read.when) == (name, when) and not read.request.error and wanted(read)
        )

    def rewind(self, read: Read, ts: int) -> None:
        """Makes a GETAT return the exact state at another timestamp."""
        rows = [list(self.real.ledger.get(key, ts)) for key in read.request.args[2:]]
        self.change(read.request, reply=[ts, rows])

    def during(self, kind: str, after: float, *args: str) -> list[Request]:
        """Answered requests that start with those words, that long into such a situation."""
        return [
            request
            for situation in self.real.timeline.events(kind)
            for request in self.real.requests
            if situation.node in (None, request.node)
            and situation.start + after < request.sent < request.received < situation.end
            and tuple(request.args[: len(args)]) == args
        ]


Tamper = Callable[[Forgery], None]
# Each, with the check that must catch it.
TAMPERS: list[tuple[Tamper, str]] = []


def breaks(*checks: str) -> Callable[[Tamper], Tamper]:
    def register(tamper: Tamper) -> Tamper:
        TAMPERS.extend((tamper, check) for check in checks)
        return tamper

    return register
