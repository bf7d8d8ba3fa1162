"""Reads the counters of this machine, and of the benchmark's processes on it."""

import os
import re
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import TypedDict
from urllib.request import urlopen

Counters = dict[str, float]

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
HTTP_PORT_OFFSET = 2000


class Sample(TypedDict):
    at: float
    machine: Counters
    # By a node's name, or "store", or "generator". All times are in seconds.
    processes: dict[str, Counters]


def machine_counters() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = defaultdict(
        float, {state: int(n) * TICK_S for state, n in zip(CPU_STATES, ticks, strict=False)}
    )
    for flow, name in (("received", "rx_bytes"), ("sent", "tx_bytes")):
        # Only the busiest device, so that a tunnel's bytes do not count twice.
        devices = Path("/sys/class/net").glob(f"*/statistics/{name}")
        counters[flow] = max(int(device.read_text()) for device in devices)
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            fields = [int(field) for field in (disk / "stat").read_text().split()]
            counters["disk_read"] += fields[2] * SECTOR_BYTES
            counters["disk_written"] += fields[6] * SECTOR_BYTES
            counters["disk_busy"] += fields[9] / 1000
    return counters


def cpu_counters(process: Path) -> Counters:
    """The time in each mode, and how long each kind of thread ran and waited for a core."""
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    counters = defaultdict(float, user=int(fields[11]) * TICK_S, system=int(fields[12]) * TICK_S)
    for thread in (process / "task").iterdir():
        with suppress(OSError):
            kind = re.sub(r"-\d+$", "", (thread / "comm").read_text().strip())
            ran_ns, queued_ns, _ = (thread / "schedstat").read_text().split()
            counters[f"ran {kind}"] += int(ran_ns) / 1e9
            counters[f"queued {kind}"] += int(queued_ns) / 1e9
    return counters


def node_metrics(client_port: int) -> Counters:
    with urlopen(f"http://127.0.0.1:{client_port + HTTP_PORT_OFFSET}/metrics", timeout=2) as reply:
        lines = reply.read().decode().splitlines()
    pairs = (line.rpartition(" ") for line in lines if line.startswith("varve_"))
    return {name: float(value) for name, _, value in pairs if "_bucket" not in name}


def take_sample() -> Sample:
    sample = Sample(at=time.time(), machine=machine_counters(), processes={})
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
            if re.match(r"\S*(minio server|blob_server) ", command):
                sample["processes"]["store"] = cpu_counters(process)
            elif re.match(r"\S*varve bench ", command):
                sample["processes"]["generator"] = cpu_counters(process)
            elif node := re.match(r"\S*varve serve .*--name.(\S+) .*--listen.\S*:(\d+)", command):
                sample["processes"][node[1]] = cpu_counters(process) | node_metrics(int(node[2]))
    return sample
