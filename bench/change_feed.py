#!/usr/bin/python3
"""Times the change feed on loopback: the lag of live feeds, and how fast one catches up.

The load is the main job's. journal/change-feed.md has the results.
"""

import argparse
import contextlib
import json
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path += [str(ROOT / "tests"), str(ROOT / "clients/python/src")]

import varve  # noqa: E402
from rig.nodes import BINARY, LocalNode  # noqa: E402
from rig.ports import Ports  # noqa: E402
from rig.processes import wait_for  # noqa: E402


def serves(node: LocalNode) -> bool:
    with contextlib.suppress(varve.VarveError), varve.connect(node.address) as db:
        return bool(db.now())
    return False


@contextlib.contextmanager
def serving(nodes: list[LocalNode]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            node.launch()
            assert node.process
            stack.enter_context(node.process)
            stack.callback(node.process.kill)
        assert wait_for(lambda: all(map(serves, nodes)))
        yield


@contextlib.contextmanager
def cluster(directory: Path, count: int) -> Iterator[list[LocalNode]]:
    store = directory / "store"
    subprocess.run([BINARY, "init", "--store", store, "--retention", "1h"], check=True)
    with contextlib.closing(Ports()) as ports:
        options = {"store": store, "cache_disk": 0, "threads": 2}
        nodes = [
            LocalNode(directory, f"n{n}", ports.take(), options | {"cache_dir": directory / str(n)})
            for n in range(count)
        ]
        with serving(nodes):
            yield nodes


def watch(address: str, seconds: float) -> list[float]:
    """The milliseconds from the commit of every hundredth change until it arrives."""
    lags: list[float] = []
    with varve.connect(address) as db:
        since, end = db.now(), time.monotonic() + seconds
        while time.monotonic() < end:
            since, changes = db.changes(since, limit=16_000, block=1)
            now = time.time() * 1e6
            lags += [(now - change.version) / 1000 for change in changes[::100]]
    return lags


def cpu_seconds(db: varve.Client) -> float:
    info = db.info()
    return float(info["used_cpu_user"]) + float(info["used_cpu_sys"])


def catch_up(db: varve.Client, since: int, until: int, limit: int, keys_only: bool) -> int:
    count = 0
    while since < until:
        since, changes = db.changes(since, limit=limit, keys_only=keys_only)
        count += len(changes)
    return count


def print_all(address: str, since: int) -> int:
    command = [str(BINARY), "changes", "--quiet", "--node", address, "--since", str(since)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as tool:
        return int(subprocess.check_output(["wc", "-l"], stdin=tool.stdout))


def report(name: str, db: varve.Client, read: Callable[[], int]) -> None:
    examined = int(db.info()["varve_feed_table_rows"])
    began, cpu = time.monotonic(), cpu_seconds(db)
    count = read()
    seconds, cpu = time.monotonic() - began, cpu_seconds(db) - cpu
    examined = int(db.info()["varve_feed_table_rows"]) - examined
    print(
        f"{name}: {count} changes in {seconds:.2f} s, {count / seconds:.0f} a second; "
        f"for each, {cpu / count * 1e6:.2f} us of the node and {examined / count:.2f} table rows",
        flush=True,
    )


def run(options: argparse.Namespace, nodes: list[LocalNode], db: varve.Client) -> None:
    load = [f"--{name}={getattr(options, name)}" for name in ("rows", "reads", "writes")]
    load += ["--documents=0", "--document-share=0", "--scans=0", "--connections=64", "--json"]
    load += ["--warm-up=2s", f"--length={options.seconds}s", "--node", nodes[0].address]
    command = [str(BINARY), "bench", "harrowgate", *load]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        while int(db.info()["varve_commands"]) < options.rows / 100 + options.reads:
            time.sleep(0.5)
        since = db.now()
        with multiprocessing.Pool(max(options.feeds, 1)) as pool:
            feeds = [(nodes[n % len(nodes)].address, options.seconds) for n in range(options.feeds)]
            for lags in pool.starmap(watch, feeds):
                cuts = statistics.quantiles(lags, n=100)
                print(f"lag in ms: p50 {cuts[49]:.1f}, p99 {cuts[98]:.1f}, most {max(lags):.1f}")
        assert "verdict" in json.loads(bench.communicate()[0])
    db.checkpoint()
    until = db.now()
    for node in nodes[-2:]:
        with varve.connect(node.address) as other:
            report("varve changes", other, lambda: print_all(node.address, since))  # noqa: B023
    report("Python, 16,000 a page", db, lambda: catch_up(db, since, until, 16_000, False))
    report("Python, 1,000 a page", db, lambda: catch_up(db, since, until, 1000, False))
    report("Python, keys only", db, lambda: catch_up(db, since, until, 16_000, True))
    ts = db.put("small", "v")
    report("Python, one change", db, lambda: len(db.changes(ts - 1).changes))
    db.checkpoint()
    report("The same from a table", db, lambda: len(db.changes(ts - 1).changes))
    report("varve changes, the same", db, lambda: print_all(nodes[-1].address, ts - 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 3, "feeds": 10, "rows": 10**6, "reads": 65_000, "writes": 25_000}
    for name, default in (defaults | {"seconds": 60}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        cluster(Path(directory), options.nodes) as nodes,
        varve.connect(nodes[-1].address) as db,
    ):
        run(options, nodes, db)


if __name__ == "__main__":
    main()
