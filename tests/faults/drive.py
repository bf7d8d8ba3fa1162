"""Drives a real cluster under load through faults, and then checks the recorded history."""

import argparse
import asyncio
import os
import random
import resource
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from rig.nodes import BINARY

from . import commands, judge, load, network, worker
from .client import Client, record_stalls
from .cluster import RECOVERY_SECONDS, Cluster, StuckError
from .history import (
    DOCUMENTS,
    MIB,
    RECEIPTS,
    ROWS,
    SECOND,
    Audit,
    Mishap,
    Recorder,
    Setup,
    Space,
    bounds,
    now,
)
from .nemesis import Nemesis
from .stores import Disk, Minio, record_slow_disk, size_of_files
from .system import CommandError, call, spawn

_READERS_PER_PROCESS = 700


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "tests/faults/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--varve", type=Path, default=BINARY, help="the program")
    add("--store", choices=("directory", "minio"), default="directory", help="the kind of store")
    add("--nodes", type=int, choices=range(3, 17), default=3, metavar="N", help="3 to 16")
    add("--readers", type=int, default=200, help="reading connections")
    add("--rate", type=int, default=1500, help="their reads a second, all together")
    add("--lease", default="500ms", help="the cluster's lease")
    add("--durability", choices=["store", "deputies"], default="store", help="as for `varve init`")
    add("--deputies", type=int, default=0, metavar="N", help="the cluster's deputies")
    add("--seconds", type=int, default=0, help="run for at least this long, and then check space")
    add("--faults", type=int, default=0, help="at least this many, and one of each kind")
    add("--only", nargs="+", metavar="KIND", help="only these kinds of fault")
    add("--seed", type=int, default=random.randrange(10**6), help="for the faults and the load")
    add("--out", type=Path, help="a new directory for the history and the nodes' logs")
    return parser.parse_args()


async def _fall_idle(cluster: Cluster, files: Path) -> None:
    """Leaves the store mostly dead, and records its size as the horizon passes the last write."""
    node, key = cluster.nodes[0], DOCUMENTS + "ballast"
    ballast = random.randbytes(64 * MIB)
    await cluster.insist(node, commands.commit("ballast-put", [("PUT", key, ballast)]))
    last = await cluster.insist(node, commands.commit("ballast-del", [("DEL", key, None)]))
    pins: list[int] = []
    await cluster.insist(node, commands.pins(pins))
    for pin in pins:
        await cluster.insist(node, commands.unpin(pin))
    end = now() + RECOVERY_SECONDS * SECOND
    while now() < end:
        if cluster.horizon() >= last.ts:
            end = min(end, now() + 20 * load.CHECKPOINT_INTERVAL)
        cluster.recorder.add(Space(now(), last.ts, await asyncio.to_thread(size_of_files, files)))
        await asyncio.sleep(0.1)


async def _audit(cluster: Cluster) -> None:
    """Scans every key at one timestamp, and has every node hash them."""
    pin = await cluster.insist(cluster.nodes[0], commands.pin("LATEST", 3600))
    client = Client(cluster.recorder, cluster.nodes)
    deadline = now() + 10 * RECOVERY_SECONDS * SECOND

    async def in_time() -> bool:
        return now() < deadline

    for prefix in (RECEIPTS, ROWS, load.COLD, DOCUMENTS):
        if not await load.scan(client, pin.ts, bounds(prefix), 2000, between_pages=in_time):
            cluster.recorder.add(Mishap("durability", now(), f"cannot scan {prefix} at {pin.ts}"))
            return
    client.hang_up()
    cluster.recorder.add(Audit(pin.ts))
    await asyncio.gather(*(cluster.insist(node, commands.digest(pin.ts)) for node in cluster.nodes))


async def _strike_under_load(
    options: argparse.Namespace, cluster: Cluster, nemesis: Nemesis
) -> None:
    processes = -(-options.readers // _READERS_PER_PROCESS)
    shares = {f"readers{n}": len(range(n, options.readers, processes)) for n in range(processes)}
    # The mean pause that gives the rate: a reader sends 1.5 reads at a time, and a quarter of
    # the readers pause eight times as long.
    gap = 1.17 * options.readers / options.rate
    workers = [
        await spawn(
            options.out / "clients.log",
            *(sys.executable, "-m", worker.__name__, options.out, options.seed, name, readers, gap),
            *cluster.nodes,
        )
        for name, readers in {worker.WRITERS: 0, worker.SIDE_WRITERS: 0, **shares}.items()
    ]
    wrong_clocks = asyncio.create_task(
        cluster.clocks.go_wrong(cluster.recorder, options.seed, cluster.leader, cluster.newest_ts)
    )
    end = now() + options.seconds * SECOND
    try:
        await asyncio.sleep(3)
        for dealt, kind in enumerate(nemesis.deal()):
            if dealt >= len(nemesis.kinds) and nemesis.count >= options.faults and now() >= end:
                break
            await nemesis.strike(kind)
    finally:
        wrong_clocks.cancel()
        await asyncio.gather(*(process.communicate(b"\n") for process in workers))
    if any(process.returncode for process in workers):
        raise RuntimeError(f"a client process failed: see {options.out}/clients.log")


async def _drive(options: argparse.Namespace, recorder: Recorder) -> None:
    nodes = network.create(options.nodes)
    recorder.add(Setup(nodes, load.RETENTION, load.CHECKPOINT_INTERVAL))
    data = options.out / "store"
    data.mkdir()
    (options.out / "caches").mkdir()
    # The root of a user namespace cannot mount ext4.
    disk = Disk(data) if os.environ["VARVE_FAULTS_UID"] == "0" else None
    if disk:
        await disk.mount()
    minio = await Minio.start(data, options.out / "minio.log") if options.store == "minio" else None
    url = minio.URL if minio else str(data / "varve")
    await call(
        *(options.varve, "init", "--store", url, "--retention", f"{load.RETENTION // SECOND}s"),
        *(
            "--checkpoint-interval",
            f"{load.CHECKPOINT_INTERVAL // 1000}ms",
            "--lease",
            options.lease,
        ),
        *("--deputies", str(options.deputies)),
        *("--durability", options.durability),
    )
    cluster = Cluster(recorder, options.varve, url, options.out, nodes)
    cluster.durable = options.durability == "deputies"
    nemesis = Nemesis(cluster, disk, minio, options.seed)
    if options.only:
        nemesis.keep_only(options.only)
    if not nemesis.kinds:
        sys.exit(f"no such kind of fault: {options.only}")
    gauges = (record_stalls(recorder), record_slow_disk(recorder, options.out / "synced"))
    watchers = [asyncio.create_task(w) for w in (*gauges, *map(cluster.watch, nodes))]
    try:
        await asyncio.gather(*map(cluster.start, nodes))
        await cluster.recover()
        await _strike_under_load(options, cluster, nemesis)
        if options.seconds:
            await _fall_idle(cluster, data / ("s3/varve" if minio else "varve"))
        await _audit(cluster)
    except StuckError:
        print("The cluster is stuck, so the run ends here.")
    finally:
        for watcher in watchers:
            watcher.cancel()
        async with cluster.outage(nodes, restarted=True):
            await cluster.stop(nodes, signal.SIGKILL)
    try:
        await call(options.varve, "verify", "--store", url)
    except CommandError as error:
        recorder.add(Mishap("durability", now(), str(error)))
    if minio:
        await minio.stop()


def main() -> int:
    options = _parse_options()
    if options.out:
        options.out.mkdir(parents=True)
    options.out = Path(options.out or tempfile.mkdtemp(prefix="varve-faults-")).resolve()
    print(f"Seed {options.seed}. The history and the logs are in {options.out}", flush=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    recorder = Recorder(options.out, "harness")
    try:
        asyncio.run(_drive(options, recorder))
    finally:
        recorder.close()
        shutil.rmtree(options.out / "caches", ignore_errors=True)
    return judge.main(options.out)


if __name__ == "__main__":
    sys.exit(main())
