"""Requests whose rows are in no cache, so that what counts is how many trips they make."""

from collections.abc import Sequence

from scale.cluster import Node

from .rig import Rig, check
from .timing import Case, Cases
from .wire import Command, Wire

_KEYS = 100


def cold(rig: Rig) -> Cases:
    """100 uncached keys at a time, from a store that is 10 ms away, beside one MGET."""
    rows = rig.data.rows("order", 10 * _KEYS + rig.size(500_000))
    documents = {key: rig.data.randbytes(75_000) for key in rig.data.keys("scan", 2 * _KEYS)}
    rig.load(rows)
    rig.load(documents, per_commit=10)
    rig.checkpoint()
    options = {"cache-disk": 0, "never-lead": True, "store-delay": "10ms", "threads": 1}
    node = Node(rig.directory, "distant", options)
    rig.cleanup.callback(node.kill)
    node.start()
    wire = Wire(node.address)
    for label, stored in (("rows", rows), ("large rows", documents)):
        unread = iter(stored)
        forms = ["MGET", "GETs"] + ["MULTI", "EXISTS", "DEL"] * (stored is rows)
        timings = []
        for form in forms:
            keys = [next(unread) for _ in range(_KEYS)]
            commands, replies = _ask(form, keys, [stored[key] for key in keys])
            timing, [found] = rig.time(f"{form}, {_KEYS} cold {label}", [commands], wire)
            check(timing.name, found, replies)
            timings.append(timing)
        yield from (Case(timing, timings[0]) for timing in timings[1:])


def _ask(form: str, keys: list[bytes], values: list[bytes]) -> tuple[Sequence[Command], object]:
    """A pipeline, and its replies."""
    gets: list[Command] = [["GET", key] for key in keys]
    if form == "GETs":
        return gets, values
    if form == "MULTI":
        return [["MULTI"], *gets, ["EXEC"]], [b"OK", *[b"QUEUED"] * len(keys), values]
    return [[form, *keys]], [values if form == "MGET" else len(keys)]
