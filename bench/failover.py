#!/usr/bin/python3
"""Times failovers on loopback, and counts the changes of leader that a store's long tail causes.

journal/quick-failover.md has its results.
"""

import argparse
import contextlib
import os
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.blob_server import STORE, blob_server
from rig.nodes import BINARY, LocalNode
from rig.ports import LOOPBACK, Ports
from rig.resp import Failure, frame, read_reply

PATIENCE = 30


class Connection:
    def __init__(self, node: LocalNode) -> None:
        self._socket = socket.create_connection((LOOPBACK, node.port), PATIENCE)
        self._replies = self._socket.makefile("rb")

    def __call__(self, *words: object) -> Any:
        self._socket.sendall(frame(*words))
        return read_reply(self._replies, "utf-8")


def info(node: LocalNode) -> dict[str, str]:
    lines = Connection(node)("INFO").decode().splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)


def await_all(nodes: list[LocalNode]) -> tuple[LocalNode, LocalNode]:
    """Waits until all take writes, and gives the leader and a follower."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if not any(isinstance(Connection(n)("SET", "k", "v"), Failure) for n in nodes):
                leader = next(n for n in nodes if info(n)["varve_role"] == "leader")
                return leader, next(n for n in reversed(nodes) if n is not leader)
        time.sleep(0.1)
    raise TimeoutError("the cluster does not serve")


def send(node: LocalNode, number: signal.Signals) -> None:
    assert node.process
    node.process.send_signal(number)


@contextlib.contextmanager
def cluster(
    count: int, store: str | None = None, keep_logs: bool = False
) -> Iterator[list[LocalNode]]:
    with tempfile.TemporaryDirectory() as name, contextlib.closing(Ports()) as ports:
        directory = Path(name)
        store = store or str(directory / "store")
        subprocess.run([BINARY, "init", "--store", store], check=True, capture_output=True)
        options = {"store": store, "threads": 1, "cache_memory": "64MiB", "cache_disk": 0}
        nodes = [
            LocalNode(directory, f"n{i}", ports.take(), options | {"cache_dir": directory / str(i)})
            for i in range(count)
        ]
        try:
            for node in nodes:
                if keep_logs:
                    node.options["log_dir"] = directory / f"{node.name}-log"
                node.launch()
            yield nodes
        finally:
            for node in nodes:
                if node.process:
                    node.process.kill()
                    node.process.wait()


def time_failovers(
    count: int, rounds: int, number: signal.Signals, store: str | None = None
) -> None:
    """From the signal to a follower's next write."""
    waits = []
    with cluster(count, store) as nodes:
        for turn in range(rounds):
            leader, follower = await_all(nodes)
            call = Connection(follower)
            # Each round strikes at another point between two heartbeats.
            time.sleep(1.5 + 0.25 * turn / rounds)
            began = time.monotonic()
            send(leader, number)
            while isinstance(call("SET", "k", turn), Failure):
                pass
            waits.append(round(1000 * (time.monotonic() - began)))
            assert leader.process
            leader.process.kill()
            leader.process.wait()
            leader.launch()
    print(f"{number.name}, {count} nodes: median {statistics.median(waits)} ms of {sorted(waits)}")


def time_starved_leader(count: int, period: float) -> None:
    """The leader runs for a twenty-fifth of each period."""
    with cluster(count) as nodes:
        leader, follower = await_all(nodes)
        time.sleep(1)
        epoch, began = info(follower)["varve_epoch"], time.monotonic()
        while info(follower)["varve_epoch"] == epoch and time.monotonic() < began + 15:
            send(leader, signal.SIGSTOP)
            time.sleep(period * 0.96)
            send(leader, signal.SIGCONT)
            time.sleep(period * 0.04)
        outcome = "kept" if info(follower)["varve_epoch"] == epoch else "replaced"
        print(f"runs 4% of each {period} s: {outcome} after {time.monotonic() - began:.1f} s")


def keep_calling(node: LocalNode, until: float, note: Callable[[float, Any], None]) -> None:
    call = Connection(node)
    while (began := time.monotonic()) < until:
        reply = call("SET", f"k{threading.get_ident()}", began)
        note(time.monotonic() - began, reply)


def count_changes(count: int, seconds: float, settings: dict[str, float]) -> None:
    with blob_server() as server:
        os.environ.update(server.client_environment())
        with cluster(count, STORE) as nodes:
            _, follower = await_all(nodes)
            epoch = int(info(follower)["varve_epoch"])
            server.set(**settings)
            writes: list[tuple[float, bool]] = []

            def note(wait: float, reply: Any) -> None:
                writes.append((1000 * wait, isinstance(reply, Failure)))

            until = time.monotonic() + seconds
            writers = [
                threading.Thread(target=keep_calling, args=(node, until, note))
                for node in nodes * 8
            ]
            for writer in writers:
                writer.start()
            for writer in writers:
                writer.join()
            changes = int(info(follower)["varve_epoch"]) - epoch
            hedges = sum(int(info(node)["varve_store_hedges"]) for node in nodes)
    waits = statistics.quantiles([wait for wait, _ in writes], n=1000)
    print(
        f"{settings}: {changes} changes of leader, {sum(failed for _, failed in writes)} of "
        f"{len(writes)} writes failed, {hedges} hedges. p50 {waits[499]:.0f}, "
        f"p99 {waits[989]:.0f}, p99.9 {waits[998]:.0f}, longest {max(writes)[0]:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["kill", "pause", "starve", "tail"])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=10, help="of kill and pause")
    parser.add_argument("--seconds", type=float, default=180, help="of tail")
    parser.add_argument("--delay-ms", type=float, default=20, help="the store's median, in tail")
    parser.add_argument(
        "--far", action="store_true", help="kill or pause on a store of 25 ms, with a p99 of 100"
    )
    options = parser.parse_args()
    if options.fault == "tail":
        tail = {"tail": 3, "stall_share": 0.01, "longest_stall_s": 3, "error_share": 0.01}
        count_changes(options.nodes, options.seconds, {"delay_ms": options.delay_ms, **tail})
    elif options.fault == "starve":
        for period in (0.1, 0.2, 0.5):
            time_starved_leader(options.nodes, period)
    else:
        number = signal.SIGKILL if options.fault == "kill" else signal.SIGSTOP
        with blob_server() if options.far else contextlib.nullcontext() as server:
            if server:
                os.environ.update(server.client_environment())
                server.set(delay_ms=25, tail=4)
            time_failovers(options.nodes, options.rounds, number, STORE if server else None)


if __name__ == "__main__":
    main()
