"""Long scans that start with empty caches, where what counts is how their waits overlap."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rig.delay import delayed
from rig.ports import LOOPBACK
from scale.cluster import Node

from .data import Rows
from .python_client import time_scan
from .rig import Rig, check
from .timing import Case, Cases, Timing
from .tools import check_export, run_tool
from .wire import Wire

_DELAY_MS = 30

# Takes a node's address, and times a scan of it under the given name.
Scan = Callable[[str, str], Timing]


def distant_rows(rig: Rig) -> Cases:
    """Scans of 600-byte rows in three runs, with the store or the node 30 ms away."""
    rows: Rows = {}
    for count in (800_000, 160_000, 40_000):
        keys = rig.data.keys("order", rig.size(count))
        run = {key: b"".join(rig.data.value() for _ in range(4)) for key in keys}
        rig.load(run)
        rig.checkpoint()
        rows |= run
    scans = _Scans(rig, rows)
    yield from _compare(rig, f"{len(rows)} rows", scans.export, (True, False), (False, True))
    yield from _compare(rig, f"{len(rows)} rows", scans.python, (True, False), (True, True))
    yield from _compare(rig, f"{len(rows)} rows", scans.pages, (True, False))


def distant_values(rig: Rig) -> Cases:
    """The same for 10,000 values of 75 KB, written in no order, with the store 30 ms away."""
    rows = {key: rig.data.randbytes(75_000) for key in rig.data.keys("scan", rig.size(10_000))}
    rig.load(rows, per_commit=20)
    rig.checkpoint()
    scans = _Scans(rig, rows)
    for scan in (scans.export, scans.digest, scans.backup, scans.later_backup):
        yield from _compare(rig, f"{len(rows)} large rows", scan, (True, False))


def _compare(rig: Rig, label: str, scan: Scan, *distances: tuple[bool, bool]) -> Cases:
    """Each distance says whether the store is far from the node, and the node from the client."""
    with _new_node(rig, far_store=False, far_node=False) as address:
        yardstick = scan(address, "with neither far")
    for far_store, far_node in distances:
        far = " and ".join(["store"] * far_store + ["node"] * far_node)
        with _new_node(rig, far_store=far_store, far_node=far_node) as address:
            yield Case(scan(address, f"{scan.__doc__}, {label}, {far} far"), yardstick)


@contextmanager
def _new_node(rig: Rig, *, far_store: bool, far_node: bool) -> Iterator[str]:
    delay = f"{_DELAY_MS * far_store}ms"
    options = {"cache-disk": 0, "never-lead": True, "store-delay": delay, "threads": 1}
    node = Node(rig.directory, "distant", options)
    try:
        node.start()
        with delayed((LOOPBACK, 0), (LOOPBACK, node.port), lambda: _DELAY_MS / 1000) as far:
            yield far if far_node else node.address
    finally:
        node.kill()


class _Scans:
    """Each docstring names its case."""

    def __init__(self, rig: Rig, rows: Rows) -> None:
        self._rig = rig
        self._rows = rows
        self._backups = rig.directory / "backups"

    def export(self, address: str, name: str) -> Timing:
        """export"""
        path = self._rig.directory / "out.jsonl"
        timing = self._run(name, "export", path, "--node", address)
        check_export(name, path, self._rows)
        return timing

    def python(self, address: str, name: str) -> Timing:
        """Python's scan"""
        timing, found = time_scan(self._rig, address, name)
        check(name, found, sorted(self._rows.items()))
        return timing

    def pages(self, address: str, name: str) -> Timing:
        """RANGE by 1,000"""
        wire = Wire(address)
        with self._rig.stopwatch(name) as timing:
            ts, last, found = wire("RANGE", "LATEST")
            while last:
                _, last, more = wire("RANGE", ts, "AFTER", last)
                found += more
        check(name, [tuple(row[:2]) for row in found], sorted(self._rows.items()))
        return timing

    def digest(self, address: str, name: str) -> Timing:
        """DIGEST"""
        with self._rig.stopwatch(name) as timing:
            found = Wire(address)("DIGEST", "LATEST")
        check(name, found[1:], self._rig.varve("DIGEST", "LATEST")[1:])
        return timing

    def backup(self, address: str, name: str) -> Timing:
        """backup"""
        shutil.rmtree(self._backups, ignore_errors=True)
        return self._back_up(address, name)

    def later_backup(self, address: str, name: str) -> Timing:
        """backup with half changed"""
        keys = self._rig.data.sample(list(self._rows), len(self._rows) // 2)
        changed = {key: self._rig.data.randbytes(75_000) for key in keys}
        self._rig.load(changed, per_commit=20)
        self._rows.update(changed)
        return self._back_up(address, name)

    def _back_up(self, address: str, name: str) -> Timing:
        timing = self._run(name, "backup", "--to", self._backups, "--node", address)
        home = self._rig.directory / "restored"
        self._run("restore", "restore", "--from", self._backups, "--store", home / "store")
        node = Node(home, "restored", {"cache-disk": 0})
        self._rig.cleanup.callback(node.kill)
        node.start()
        check(name, node.call("DIGEST", "LATEST")[1:], self._rig.varve("DIGEST", "LATEST")[1:])
        node.kill()
        shutil.rmtree(home)
        return timing

    def _run(self, name: str, *words: object) -> Timing:
        return run_tool(self._rig, name, map(str, words))
