#!/usr/bin/python3
"""Compares the two values of `durability` on a store that is 25 ms away: read-modify-writes of one
key, and small writes through a stall of the store.

journal/durable-panel.md has its results.
"""

import argparse
import os
import signal
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from failover import Connection, await_all, cluster, info, keep_calling
from rig.blob_server import STORE, BlobServer, blob_server
from rig.nodes import LocalNode
from rig.resp import Failure


def add_ones(node: LocalNode, until: float) -> int:
    """Gives how many of its updates committed."""
    call, committed = Connection(node), 0
    while time.monotonic() < until:
        _, [(value, version)] = call("GETAT", "LATEST", "counter")
        reply = call("UPDATE", "counter", int(value) + 1, "IFVERSION", version)
        committed += not isinstance(reply, Failure)
    return committed


def contend(nodes: list[LocalNode], seconds: float) -> None:
    Connection(nodes[0])("SET", "counter", 0)
    until = time.monotonic() + seconds
    with ThreadPoolExecutor(2 * len(nodes)) as pool:
        committed = sum(pool.map(lambda node: add_ones(node, until), 2 * nodes))
    assert int(Connection(nodes[0])("GET", "counter")) == committed
    print(f"  {2 * len(nodes)} clients, one key: {committed / seconds:.0f} updates a second")


def stall(nodes: list[LocalNode], server: BlobServer, seconds: float) -> None:
    waits: list[float] = []
    failures: list[Failure] = []

    def note(wait: float, reply: object) -> None:
        waits.append(1000 * wait)
        if isinstance(reply, Failure):
            failures.append(reply)

    epoch = int(info(nodes[0])["varve_epoch"])
    until = time.monotonic() + seconds + 6
    with ThreadPoolExecutor(len(nodes)) as pool:
        writers = [pool.submit(keep_calling, node, until, note) for node in nodes]
        time.sleep(1)
        os.kill(server.pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(server.pid, signal.SIGCONT)
        for writer in writers:
            writer.result()
    changes = int(info(nodes[0])["varve_epoch"]) - epoch
    print(
        f"  a stall of {seconds:g} s: {len(failures)} of {len(waits)} writes failed, the median"
        f" took {statistics.median(waits):.1f} ms and the longest {max(waits):.0f};"
        f" {changes} elections"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--durability", choices=["store", "deputies"], default="deputies")
    parser.add_argument("--seconds", type=float, default=5, help="of read-modify-writes")
    parser.add_argument("--stall", type=float, default=25, help="seconds; 0 for none")
    options = parser.parse_args()
    with blob_server() as server:
        os.environ.update(server.client_environment())
        with cluster(4, STORE, keep_logs=True) as nodes:
            leader, _ = await_all(nodes)
            Connection(leader)("CONFIG", "SET", "durability", options.durability)
            while info(leader)["varve_commit_proof"] != options.durability:
                time.sleep(0.1)
            server.set(delay_ms=25, tail=4)
            print(f"durability {options.durability}")
            contend(nodes, options.seconds)
            if options.stall:
                stall(nodes, server, options.stall)


if __name__ == "__main__":
    main()
