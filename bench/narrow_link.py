#!/usr/bin/python3
"""Runs the main job's writes on a leader whose link is narrow, with a deep queue, and MinIO.

Needs `minio`, `ip` and `tc` on PATH. It works in network namespaces of its own. docs/compaction.md
has its results.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.minio import MinioServer
from rig.namespaces import ISOLATED, inside, route_between
from rig.nodes import serve_command
from rig.processes import spawn

LEADER, OTHERS = "10.214.1.2", "10.214.2.2"
SECRET = "narrow-link"
MINIO = MinioServer(OTHERS)
ENVIRONMENT = {**MINIO.client_environment(), "VARVE_STORE": "s3://bucket/run", "no_proxy": "*"}
JOB = {
    "--seed": 1,
    "--rows": 1_000_000,
    "--documents": 0,
    "--document-share": 0,
    "--reads": 2000,
    "--scans": 0,
    "--connections": 64,
    "--warm-up": "10s",
}


def run(*words: object) -> str:
    return subprocess.run(
        [str(w) for w in words], check=True, capture_output=True, text=True
    ).stdout


def until_it_works(*words: object) -> None:
    for _ in range(100):
        with contextlib.suppress(subprocess.CalledProcessError):
            run(*words)
            return
        time.sleep(0.2)
    run(*words)


def watch_queue(job: subprocess.Popen[bytes]) -> list[tuple[float, int, int]]:
    """Samples the time, the bytes sent and the bytes queued, until the job ends."""
    words = ["stdbuf", "-o0", "tc", "-statistics", "-json", "-batch", "-"]
    samples = []
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as tc:
        assert tc.stdin
        assert tc.stdout
        while job.poll() is None:
            tc.stdin.write(b"qdisc show dev to-others\n")
            [queue] = json.loads(tc.stdout.readline())
            samples.append((time.time(), queue["bytes"], queue["backlog"]))
            time.sleep(0.005)
    return samples


def describe_link(samples: list[tuple[float, int, int]], rate: float) -> dict[str, float]:
    seconds = defaultdict(list)
    for sample in samples:
        seconds[int(sample[0])].append(sample)
    waits = [sorted(s[2] for s in second)[len(second) * 99 // 100] for second in seconds.values()]
    sent = [second[-1][1] - second[0][1] for second in seconds.values()]
    return {
        "queue_p99_ms_in_worst_second": max(waits) / rate * 1e3,
        "seconds_with_queue_over_5_ms": sum(wait / rate > 0.005 for wait in waits),
        "mean_mb_per_s": sum(sent) / len(sent) / 1e6,
        "most_mb_per_s": max(sent) / 1e6,
    }


def measure(options: argparse.Namespace, job_options: list[str], home: Path) -> dict[str, Any]:
    (home / "password").write_text(SECRET)
    (home / "store/bucket").mkdir(parents=True)
    os.environ.update(ENVIRONMENT, VARVE_PASSWORD_FILE=str(home / "password"))
    route_between({"leader": LEADER, "others": OTHERS}, mtu=60000)
    leader, others = inside("leader"), inside("others")
    # The queue is on the router. In the leader's own host, the kernel would slow its sockets
    # before the queue grew deep.
    shape = f"tbf rate {options.link}mbps burst 128k limit {options.queue}k"
    run(*f"tc qdisc add dev to-others root {shape}".split())

    minio = MINIO.command(
        home,
        "store",
        MINIO_FS_OSYNC="on" if options.sync else "off",
        MINIO_IDLE_TIMEOUT="2s",
        MINIO_API_DELETE_CLEANUP_INTERVAL="5s",
    )
    spawn([*others, *minio], home / "minio.log")
    until_it_works(*others, options.varve, "init", "--retention=1m")
    # The follower has no clients and no disk cache, so it copies no tables from the leader.
    for name, host, address, disk in (("a", leader, LEADER, "2GiB"), ("b", others, OTHERS, "0")):
        serve = serve_command(
            options.varve,
            name=name,
            listen=f"{address}:7400",
            cache_dir=home / name,
            cache_disk=disk,
            threads=2 if host is leader else 1,
        )
        spawn([*host, *serve], home / f"{name}.log")
        until_it_works(*others, options.varve, "status", f"--node={address}:7400")
        time.sleep(2)

    given = {option.split("=")[0] for option in job_options}
    words = [options.varve, "bench", "harrowgate", f"--node={LEADER}:7400", "--only-given-nodes"]
    words += ["--json", f"--length={options.seconds}s", *job_options]
    words += [f"{name}={value}" for name, value in JOB.items() if name not in given]
    with (home / "report").open("w") as out, (home / "job.log").open("w") as log:
        samples = watch_queue(subprocess.Popen(others + words, stdout=out, stderr=log))
    report = json.loads((home / "report").read_text() or sys.exit((home / "job.log").read_text()))
    began = report["timed_from_ts"] / 1e6
    timed = [sample for sample in samples if began <= sample[0] < began + options.seconds]
    counters = run(*others, "curl", "-s", "-u", f":{SECRET}", f"{LEADER}:9400/metrics")
    return {
        **describe_link(timed, options.link * 1e6),
        "read_p99_ms_in_worst_second": report["worst_second"]["p99_ms"],
        "write_p99_ms": report["waits"]["writes"]["p99_ms"],
        "longest_write_ms": report["waits"]["writes"]["longest_ms"],
        **{key: report[key] for key in ("load_s", "failed", "wrong_answers")},
        "leads_lost": sum((home / f"{name}.log").read_text().count("no longer") for name in "ab"),
        **{
            name: float(value)
            for name, value in re.findall(
                r"^varve_(\w*(?:throttled|backoffs|compaction_written|store_retries)\w*) (\S+)",
                counters,
                re.MULTILINE,
            )
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Any other --name=value is for the job."
    )
    parser.add_argument("--varve", default=Path(__file__).parents[1] / "build/varve")
    parser.add_argument("--link", type=int, default=60, help="MB a second")
    parser.add_argument("--queue", type=int, default=32768, help="KiB that wait before any is lost")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument(
        "--sync", action="store_true", help="MinIO syncs the machine at each create"
    )
    parser.add_argument("--dir", help="where the store is made, instead of $TMPDIR")
    options, job_options = parser.parse_known_args()
    # The first process of a namespace takes the others with it when it ends.
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory(dir=options.dir) as home:
            sys.exit(subprocess.call([*ISOLATED, sys.executable, *sys.argv, f"--dir={home}"]))
    figures = measure(options, job_options, Path(options.dir))
    print(json.dumps({name: value and round(value, 1) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
