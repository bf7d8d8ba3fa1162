#!/usr/bin/python3
"""Times building an index, lookups, and writes with and without two indexes, on three nodes on
loopback. It checks every lookup. journal/indexes.md has its results.
"""

import argparse
import multiprocessing
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import filters
import varve
from failover import Connection, await_all
from rig.nodes import BINARY, LocalNode

ROWS_OF_A_CUSTOMER = 50
BATCH_ROWS = 1000
RUNS = 3


def value(customer: object, booking: object, note: str) -> str:
    return (
        f'{{"customer":"C{customer}","booking":"B{booking}","status":"in transit",'
        '"origin":"Rotterdam","dest":{"city":"Harrowgate","zone":7},"weight":412.5,"pieces":12,'
        '"fragile":false,"carrier":"North Sea Lines","eta":"2027-01-14T09:30:00Z",'
        f'"note":"{note}"}}'
    )


def load(address: str, firsts: range, rows: int, note_bytes: int) -> None:
    """A customer's rows lie as far apart as they can."""
    customers = rows // ROWS_OF_A_CUSTOMER
    with varve.connect(address, patience=300) as db:
        for first in firsts:
            words = []
            for number in range(first, min(first + BATCH_ROWS, rows)):
                note = random.randbytes(note_bytes // 4).hex() * 2
                words += [f"s/{number:012}", value(f"{number % customers:012}", number, note)]
            db.execute("MSET", *words)


def build(nodes: list[LocalNode], *fields: str) -> float:
    began = time.monotonic()
    for field in fields:
        assert Connection(nodes[0])("INDEX", "CREATE", field, "PREFIX", "s/", "ON", field) == "OK"
    for call in map(Connection, nodes):
        while any(state != b"ready" for *_, state in call("INDEX", "LIST")):
            time.sleep(0.02)
    return time.monotonic() - began


def drop(node: LocalNode) -> None:
    call = Connection(node)
    for name, *_ in call("INDEX", "LIST"):
        call("INDEX", "DROP", name)
    call("CHECKPOINT")


def time_lookups(node: LocalNode, rows: int) -> None:
    call, customers = Connection(node), rows // ROWS_OF_A_CUSTOMER
    with varve.connect(node.address) as db:

        def page(name: str) -> list[str]:
            words = ("RANGE", "LATEST", "PREFIX", "s/", "WHERE", "customer", "=", name)
            return [key.decode() for key, _, _ in call(*words)[2]]

        def python(name: str) -> list[str]:
            found = db.range(varve.KeyRange("s/"), where=[("customer", "=", name)])
            return [row.key.decode() for row in found.rows]

        def tool(name: str) -> list[str]:
            words = ["scan", "--node", node.address, "--prefix=s/", f"--where=customer={name}"]
            lines = subprocess.check_output([BINARY, *words, "-q"], text=True).splitlines()
            return [line[line.index("s/") :][:14] for line in lines]

        ways: dict[str, tuple[Callable[[str], list[str]], int]] = {
            "RANGE": (page, 2000),
            "Python": (python, 2000),
            "varve scan": (tool, 10),
        }
        for way, (look_up, count) in ways.items():
            times = []
            for customer in random.choices(range(customers), k=count):
                began = time.monotonic()
                keys = look_up(f"C{customer:012}")
                times.append(1000 * (time.monotonic() - began))
                assert keys == [f"s/{number:012}" for number in range(customer, rows, customers)]
            median, p99 = statistics.median(times), sorted(times)[count * 99 // 100]
            print(f"  {way}: p50 {median:.2f} ms, p99 {p99:.2f}", flush=True)


def writes_a_second(node: LocalNode, rows: int, count: int, note_bytes: int) -> float:
    """Each overwrites any row, and changes both indexed fields. The last flush counts."""
    note = random.randbytes(note_bytes // 4).hex() * 2
    command = ["SET", "s/__rand_int__", value("__rand_int__", "__rand_int__", note)]
    options = ["-p", str(node.port), "-r", str(rows), "-n", str(count), "-P", "64", "-q"]
    began = time.monotonic()
    subprocess.run(["redis-benchmark", *options, *command], check=True, capture_output=True)
    Connection(node)("CHECKPOINT")
    return count / (time.monotonic() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--writes", type=int, default=2_000_000)
    parser.add_argument("--note-bytes", type=int, default=340, help="the rest of a value has 260")
    options = parser.parse_args()
    rows, loaders = options.rows, min(len(os.sched_getaffinity(0)), 12)
    with tempfile.TemporaryDirectory() as directory, filters.cluster(Path(directory)) as nodes:
        leader, follower = await_all(nodes)
        shares = [range(i * BATCH_ROWS, rows, loaders * BATCH_ROWS) for i in range(loaders)]
        with multiprocessing.Pool(loaders) as pool:
            pool.starmap(load, [(leader.address, s, rows, options.note_bytes) for s in shares])
        for _ in range(RUNS):
            drop(leader)
            print(f"{rows:,} rows, indexed in {build(nodes, 'customer'):.2f} s", flush=True)
            time_lookups(follower, rows)
        for _ in range(RUNS if options.writes else 0):
            drop(leader)
            plain = writes_a_second(leader, rows, options.writes, options.note_bytes)
            build(nodes, "customer", "booking")
            indexed = writes_a_second(leader, rows, options.writes, options.note_bytes)
            print(f"writes a second: {plain:,.0f}, and with two indexes {indexed:,.0f}", flush=True)


if __name__ == "__main__":
    main()
