#!/usr/bin/python3
"""Counts what a cloud bills for under the main job: the store's requests, and bytes between zones.

One cluster in three zones is counted idle, and then in each mode of durability. It needs `ss`, from
iproute2. journal/the-bill.md has the results.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path += [str(ROOT / "tests"), str(ROOT / "clients/python/src")]

import varve  # noqa: E402
from change_feed import serving  # noqa: E402
from rig.blob_server import STORE, BlobServer, blob_server  # noqa: E402
from rig.nodes import BINARY, LocalNode  # noqa: E402
from rig.ports import Ports  # noqa: E402

HEADER_BYTES = 52  # Of IP and TCP, with timestamps.
SOCKET = re.compile(r"(\S+) +(\S+) +users:\(\(\S+pid=(\d+).*bytes_received:(\d+).* segs_in:(\d+)")


@contextlib.contextmanager
def cluster(directory: Path, count: int, cache_disk: str) -> Iterator[list[LocalNode]]:
    subprocess.run([BINARY, "init", "--store", STORE, "--retention", "1m"], check=True)
    with contextlib.closing(Ports()) as ports:
        nodes = []
        for n in range(count):
            options = {"store": STORE, "zone": "abc"[n % 3], "threads": 1, "cache_disk": cache_disk}
            options |= {"cache_dir": directory / f"cache{n}", "log_dir": directory / f"log{n}"}
            nodes.append(LocalNode(directory, f"n{n}", ports.take(), options))
        with serving(nodes):
            yield nodes


def received(nodes: list[LocalNode]) -> dict[tuple[str, str, str], int]:
    """For each end of each open link between nodes, whether it crosses zones, and its bytes."""
    zones = {str(node.process.pid): node.options["zone"] for node in nodes if node.process}
    links = " or ".join(f"{end} = :{n.peer_port}" for n in nodes for end in ("sport", "dport"))
    ends = SOCKET.findall(subprocess.check_output(["ss", "-tinpHO", links], text=True))
    zone_at = {(here, there): zones[pid] for here, there, pid, _, _ in ends}
    return {
        (here, there, "within zones" if zone_at[there, here] == zones[pid] else "between zones"): (
            int(payload) + HEADER_BYTES * int(packets)
        )
        for here, there, pid, payload, packets in ends
        if (there, here) in zone_at
    }


def count(title: str, nodes: list[LocalNode], store: BlobServer, seconds: int) -> None:
    began, before, first = time.monotonic(), store.counts(), received(nodes)
    last = dict(first)
    while time.monotonic() < began + seconds:
        time.sleep(2)
        last |= received(nodes)  # A link that closes keeps its last count.
    after, elapsed = store.counts(), time.monotonic() - began
    traffic: Counter[str] = Counter()
    for end, size in last.items():
        traffic[end[2]] += size - first.get(end, 0)
    print(f"{title}, a second:", *(f"{n / elapsed / 1e6:.2f} MB {k};" for k, n in traffic.items()))
    for kind in ("puts", "pages", "gets", "looks", "put_bytes", "get_bytes"):
        unit = elapsed * (1e6 if kind.endswith("bytes") else 1)
        rates = {
            name: (after[name][kind] - before.get(name, {}).get(kind, 0)) / unit for name in after
        }
        parts = ", ".join(f"{name} {rate:.0f}" for name, rate in rates.items() if rate >= 1)
        print(f"  {kind.replace('bytes', 'MB')} {sum(rates.values()):.1f}: {parts}", flush=True)


def run(options: argparse.Namespace, nodes: list[LocalNode], store: BlobServer) -> None:
    load = [f"--{name}={getattr(options, name)}" for name in ("rows", "documents", "rate")]
    load += ["--sparse-documents", "--audit-share=0.01", "--node", nodes[0].address]
    load += [f"--warm-up={options.warm_up}s", f"--length={2 * options.seconds + 10}s"]
    command = [str(BINARY), "bench", "harrowgate", *load]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        assert bench.stdout
        assert any(line.split()[:1] == ["warm-up"] for line in bench.stdout)
        store.set(delay_ms=25, tail=4)
        time.sleep(options.warm_up)
        count("durability store", nodes, store, options.seconds)
        with varve.connect(nodes[0].address) as db:
            db.config_set("durability", "deputies")
        time.sleep(3)
        count("durability deputies", nodes, store, options.seconds)
        time.sleep(7)
        store.set(delay_ms=0)
        print(bench.stdout.read(), file=sys.stderr)
    assert bench.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 16, "rows": 10**7, "documents": 200_000, "seconds": 60, "warm-up": 30}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--rate", type=float, default=1, help="of the peak")
    parser.add_argument("--cache-disk", default="2GiB")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, blob_server() as store:
        # Other servers get requests that Amazon's is spared.
        os.environ.update(store.client_environment(), VARVE_S3_IS_AMAZON="yes")
        with cluster(Path(directory), options.nodes, options.cache_disk) as nodes:
            store.set(delay_ms=25, tail=4)
            time.sleep(10)  # A new cluster first fills its reserve.
            count("idle", nodes, store, 10)
            store.set(delay_ms=0)
            run(options, nodes, store)


if __name__ == "__main__":
    main()
