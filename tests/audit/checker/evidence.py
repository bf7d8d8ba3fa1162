"""A record, and everything that the checks derive from it."""

from collections import defaultdict
from functools import cached_property

from audit.checker.dates import Dates
from audit.checker.deletes import Deletes
from audit.checker.ledger import Ledger, Sightings
from audit.checker.order import Order
from audit.checker.pins import Pins
from audit.checker.reads import Read, parse_reads
from audit.checker.timeline import CLOCK_RATE, Timeline
from audit.checker.writes import Write, parse_writes
from audit.keys import SCRATCH
from audit.record import ASIDE, Record, Request


class Evidence:
    def __init__(self, record: Record) -> None:
        self.settings = record.settings
        self.timeline = Timeline(record)
        self.connections = [
            requests for name, requests in self.timeline.connections.items() if ASIDE not in name
        ]
        self.requests = [request for requests in self.connections for request in requests]

    @cached_property
    def reads(self) -> list[Read]:
        return [
            read
            for requests in self.connections
            for read in parse_reads(requests)
            if not (read.name == "GETAT" and read.request.args[2].startswith(SCRATCH))
        ]

    @cached_property
    def sightings(self) -> Sightings:
        return Sightings(self.requests)

    @cached_property
    def ledger(self) -> Ledger:
        return Ledger(parse_writes(self.connections), self.sightings)

    @property
    def writes(self) -> list[Write]:
        return self.ledger.writes

    @cached_property
    def order(self) -> Order:
        return Order(self.connections, self.writes, self.reads)

    @cached_property
    def deletes(self) -> Deletes:
        return Deletes(self.writes, self.ledger, self.order)

    @cached_property
    def pins(self) -> Pins:
        return Pins(self.requests)

    @cached_property
    def dates(self) -> Dates:
        return Dates(self.timeline, self.order, self.settings)

    def answered(self, *names: str) -> list[Request]:
        return [r for r in self.requests if r.args[0] in names and not r.error]

    def served(self, *names: str) -> list[tuple[Read, int]]:
        """The reads whose replies gave a timestamp: all of them, or those of these commands."""
        return [
            (r, r.ts) for r in self.reads if r.ts is not None and (r.name in names or not names)
        ]

    @cached_property
    def scans(self) -> list[list[tuple[Read, int]]]:
        """The pages of each scan."""
        scans = defaultdict(list)
        for read, ts in self.served("RANGE"):
            scans[read.request.connection.rsplit(".", 1)[0], ts].append((read, ts))
        return [sorted(pages, key=lambda page: page[0].request.sent) for pages in scans.values()]

    def young(self, ts: int, time: float) -> bool:
        """Whether the timestamp was surely still within the retention."""
        return time - self.order.birth(ts) < self.settings.retention * CLOCK_RATE
