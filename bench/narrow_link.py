#!/usr/bin/python3
"""Runs the main job on nodes with disk caches, each behind a narrow link, and says what each
link carried. The clients and bench/blob_server are beyond the links.

Needs `ip`, `tc` and `nft` on PATH. It works in network namespaces of its own.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig import links
from rig.blob_server import STORE, blob_server
from rig.namespaces import ISOLATED, inside, route_between
from rig.nodes import BINARY, serve_command
from rig.ports import PEER_OFFSET, PORT
from rig.processes import Process, spawn, wait_for

PASSWORD = "narrow-link"
LEADER = "n0"
JOB = {
    "--rows": 1_000_000,
    "--documents": 10_000,
    "--sparse-documents": True,
    "--reads": 2000,
    "--scans": 0,
    "--connections": 256,
    "--warm-up": "10s",
}
# Of INFO, less their prefix.
COUNTERS = ["pushed_bytes", "relayed_bytes", "cache_peer_bytes", "cache_store_bytes"]


@dataclass
class Sample:
    at: float
    counts: dict[str, int]  # Of the links, and "<host>.<counter>".


def info(address: str) -> dict[str, Any]:
    client: Any = redis.Redis(address, PORT, password=PASSWORD, socket_timeout=10)
    try:
        return dict(client.info())
    except redis.RedisError:
        return {}


def start_nodes(options: argparse.Namespace, hosts: dict[str, str], home: Path) -> None:
    init = [str(BINARY), "init", "--retention=1m", *options.init.split()]
    subprocess.run(init, check=True, capture_output=True)
    for host, address in hosts.items():
        serve = serve_command(
            BINARY,
            *options.serve.split(),
            name=host,
            listen=f"{address}:{PORT}",
            cache_dir=home / host,
            cache_disk=options.cache_disk,
            threads=options.node_threads,
        )
        spawn([*inside(host), *serve], home / f"{host}.log")
        if not wait_for(lambda: info(address).get("varve_leader") in hosts):  # noqa: B023
            sys.exit((home / f"{host}.log").read_text())


def watch_counts(job: Process, hosts: dict[str, str]) -> list[Sample]:
    samples: list[Sample] = []
    while job.poll() is None or len(samples) < 2:
        sample = Sample(time.time(), links.counted_bytes())
        for host, address in hosts.items():
            fields = info(address)
            sample.counts |= {f"{host}.{c}": fields[f"varve_{c}"] for c in COUNTERS if fields}
        samples.append(sample)
        time.sleep(1)
    return samples


def watch_queue(job: Process) -> list[tuple[float, int, int]]:
    """Samples the time, the bytes that the leader has sent, and those queued."""
    words = ["stdbuf", "-o0", "tc", "-statistics", "-json", "-batch", "-"]
    samples = []
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as tc:
        assert tc.stdin
        assert tc.stdout
        while job.poll() is None:
            tc.stdin.write(f"qdisc show dev from-{LEADER}\n".encode())
            [queue] = json.loads(tc.stdout.readline())
            samples.append((time.time(), queue["bytes"], queue["backlog"]))
            time.sleep(0.005)
    return samples


def describe_queue(samples: list[tuple[float, int, int]], rate: float) -> dict[str, float]:
    seconds = defaultdict(list)
    for sample in samples:
        seconds[int(sample[0])].append(sample)
    waits = [sorted(s[2] for s in second)[len(second) * 99 // 100] for second in seconds.values()]
    sent = [second[-1][1] - second[0][1] for second in seconds.values()]
    return {
        "leader_queue_p99_ms_in_worst_second": max(waits) / rate * 1e3,
        "seconds_with_queue_over_5_ms": sum(wait / rate > 0.005 for wait in waits),
        "leader_most_mb_per_s": max(sent) / 1e6,
    }


def print_rates(first: Sample, last: Sample, hosts: dict[str, str]) -> dict[str, float]:
    rates = {
        name: (last.counts[name] - count) / (last.at - first.at)
        for name, count in first.counts.items()
        if name in last.counts
    }
    columns = [name.split(".", 1)[1] for name in first.counts if name.startswith(f"{LEADER}.")]
    print("MB/s", *columns)
    for host in hosts:
        cells = (f"{rates.get(f'{host}.{c}', float('nan')) / 1e6:{len(c)}.2f}" for c in columns)
        print(f"{host:4}", *cells)
    return rates


def run_job(options: argparse.Namespace, given: list[str], hosts: dict[str, str]) -> None:
    named = {option.split("=")[0] for option in given}
    words = [str(BINARY), "bench", "harrowgate", f"--node={hosts[LEADER]}:{PORT}", "--json"]
    words += [f"--length={options.seconds}s", *given]
    words += [f"{name}={value}" for name, value in JOB.items() if name not in named]
    output, log = Path(options.dir) / "report", Path(options.dir) / "job.log"
    with output.open("w") as out, log.open("w") as err, ThreadPoolExecutor() as threads:
        job = subprocess.Popen(words, stdout=out, stderr=err)
        watching = threads.submit(watch_counts, job, hosts)
        queue, counts = watch_queue(job), watching.result()
    report = json.loads(output.read_text() or sys.exit(log.read_text()))
    began = report["timed_from_ts"] / 1e6
    within = [each for each in counts if 0 <= each.at - began < options.seconds]
    if len(within) >= 2:
        counts = within
    else:
        print("The machine was too slow to sample, so these include the load.", file=sys.stderr)
    rates = print_rates(counts[0], counts[-1], hosts)
    fetched = sum(
        rates.get(f"{host}.cache_{source}_bytes", 0)
        for host in hosts.keys() - {LEADER}
        for source in ("peer", "store")
    )
    timed = [each for each in queue if 0 <= each[0] - began < options.seconds]
    figures = {
        **describe_queue(timed or queue, options.link * 1e6),
        "follower_fetched_bytes_per_commit": fetched
        / max(1, len(hosts) - 1)
        / max(1, report["commits_per_s"]),
        "read_p99_ms_in_worst_second": report["worst_second"]["p99_ms"],
        "write_p99_ms": report["waits"]["writes"]["p99_ms"],
        "longest_write_ms": report["waits"]["writes"]["longest_ms"],
        **{key: report[key] for key in ("commits_per_s", "load_s", "failed", "wrong_answers")},
        "first_leader_still_leads": info(hosts[LEADER]).get("varve_leader") == LEADER,
    }
    print(json.dumps({name: value and round(value, 1) for name, value in figures.items()}))


def measure(options: argparse.Namespace, job_options: list[str]) -> None:
    home = Path(options.dir)
    (home / "password").write_text(PASSWORD)
    hosts = {f"n{number}": f"10.214.{number}.2" for number in range(options.nodes)}
    route_between(hosts, mtu=60000)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for host in hosts:
        links.narrow(host, options.link, options.queue)
    with blob_server("10.214.0.1") as server:
        store_port = int(server.url.rpartition(":")[2])
        links.start_counting(
            hosts, {"peers": PORT + PEER_OFFSET, "store": store_port, "clients": PORT}
        )
        os.environ.update(server.client_environment(), VARVE_STORE=STORE, no_proxy="*")
        os.environ["VARVE_PASSWORD_FILE"] = str(home / "password")
        server.set(delay_ms=options.store_delay, tail=options.store_tail)
        start_nodes(options, hosts, home)
        run_job(options, job_options, hosts)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Any other --name=value is for the job.", allow_abbrev=False
    )
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--link", type=float, default=60, help="MB a second, each way")
    parser.add_argument("--queue", type=int, default=32768, help="KiB that wait before any is lost")
    parser.add_argument("--store-delay", type=float, default=5, help="the median, in ms")
    parser.add_argument("--store-tail", type=float, default=1, help="the p99 over the median")
    parser.add_argument("--cache-disk", default="2GiB")
    parser.add_argument("--node-threads", type=int, default=1)
    parser.add_argument("--init", default="", help="more options for `varve init`")
    parser.add_argument("--serve", default="", help="more options for `varve serve`")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--dir", help="where the caches are made, instead of $TMPDIR")
    options, job_options = parser.parse_known_args()
    # The first process of a namespace takes the others with it when it ends.
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory(dir=options.dir) as home:
            sys.exit(subprocess.call([*ISOLATED, sys.executable, *sys.argv, f"--dir={home}"]))
    measure(options, job_options)


if __name__ == "__main__":
    main()
