#!/usr/bin/python3
"""Times filters through each interface, on three nodes on loopback, and checks every count.

journal/filters.md has its results.
"""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python/src"))

import varve
from failover import Connection, await_all
from rig.nodes import BINARY, LocalNode
from rig.ports import Ports

HELD = [("status", "=", "held")]


@contextlib.contextmanager
def cluster(directory: Path) -> Iterator[list[LocalNode]]:
    store = directory / "store"
    subprocess.run([BINARY, "init", "--store", store], check=True, capture_output=True)
    options = {"store": store, "threads": 4, "cache_disk": 0}
    with contextlib.closing(Ports()) as ports:
        nodes = [
            LocalNode(directory, f"n{i}", ports.take(), options | {"cache_dir": directory / str(i)})
            for i in range(3)
        ]
        try:
            for node in nodes:
                node.launch()
            yield nodes
        finally:
            for process in filter(None, (node.process for node in nodes)):
                process.kill()
                process.wait()


def load(node: LocalNode, prefix: str, rows: int, padding: int) -> int:
    """Gives how many are held, which is one in a thousand."""
    draw, call, held = random.Random(rows), Connection(node), 0
    batch = max(1, min(2000, 500_000 // (padding + 1)))
    for first in range(0, rows, batch):
        words = []
        for number in range(first, min(first + batch, rows)):
            status = "held" if number % 1000 == 7 % rows else "in transit"
            held += status == "held"
            bits = draw.getrandbits(48)
            words += [
                f"{prefix}{number:08}",
                f'{{"id":{number},"customer":"C{bits % 100_000:06}","status":"{status}",'
                f'"origin":"Rotterdam","dest":{{"city":"Harrowgate","zone":{bits % 50}}},'
                f'"weight":{bits % 9000 / 10},"pieces":{bits % 41},"fragile":false,'
                f'"carrier":"North Sea Lines","eta":"2027-01-{1 + bits % 28:02}T09:30:00Z",'
                f'"note":"{bits:012x}{"x" * padding}"}}',
            ]
        assert call("MSET", *words) in ("OK", b"OK")
    return held


def interfaces(node: LocalNode, db: varve.Client, prefix: str) -> dict[str, Callable[[], int]]:
    call = Connection(node)

    def pages() -> int:
        found, when, after = 0, "LATEST", list[object]()
        while True:
            when, last, rows = call("RANGE", when, "PREFIX", prefix, *after, "WHERE", *HELD[0])
            found, after = found + len(rows), ["AFTER", last]
            if last is None:
                return found

    def tool(name: str) -> int:
        words = [name, "--node", node.address, "--prefix", prefix, "--where=status=held", "-q"]
        return subprocess.check_output([BINARY, *words]).count(b"\n")

    def scan(parallel: int) -> int:
        with db.snapshot() as snapshot:
            return len(list(snapshot.scan(prefix, where=HELD, parallel=parallel)))

    def unfiltered() -> int:
        with db.snapshot() as snapshot:
            return sum(json.loads(row.value)["status"] == "held" for row in snapshot.scan(prefix))

    return {
        "RANGE": pages,
        "varve scan": lambda: tool("scan"),
        "varve export": lambda: tool("export"),
        "Python": lambda: scan(1),
        "Python, parallel=6": lambda: scan(6),
        "Python, parallel=12": lambda: scan(12),
        "Python, filtering for itself": unfiltered,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    rows = parser.parse_args().rows
    inputs = [(100, 20), (rows, 20), (10_000, 20_000), (2, 60 << 20)]
    with tempfile.TemporaryDirectory() as directory, cluster(Path(directory)) as nodes:
        leader, follower = await_all(nodes)
        for index, (count, padding) in enumerate(inputs):
            held = load(leader, f"{index}/", count, padding)
            Connection(leader)("CHECKPOINT")
            print(f"{count:,} rows of about {padding + 240:,} bytes, in ms:")
            with varve.connect(follower.address) as db:
                ways = interfaces(follower, db, f"{index}/")
                times: dict[str, list[str]] = {name: [] for name in ways}
                for name in 3 * list(ways):
                    began = time.monotonic()
                    assert ways[name]() == held, name
                    times[name].append(f"{1000 * (time.monotonic() - began):,.1f}")
            for name, each in times.items():
                print(f"  {name}: {' / '.join(each)}", flush=True)


if __name__ == "__main__":
    main()
