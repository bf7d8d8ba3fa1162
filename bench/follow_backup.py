#!/usr/bin/python3
"""Times a followed backup under the main job's writes, and then restores, backups and a revert.

journal/followed-backups.md and journal/revert.md have the results.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path += [str(ROOT / "tests"), str(ROOT / "clients/python/src")]

import varve  # noqa: E402
from change_feed import cluster, serves  # noqa: E402
from rig.blob_server import LIKE_S3, blob_server  # noqa: E402
from rig.nodes import BINARY, LocalNode  # noqa: E402
from rig.ports import Ports  # noqa: E402
from rig.processes import wait_for  # noqa: E402


def tool(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(BINARY), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done


def timed(name: str, *arguments: object) -> None:
    began = time.monotonic()
    done = tool(*arguments)
    seconds = time.monotonic() - began
    report = done.stderr if arguments[0] == "revert" else done.stdout
    counts = re.findall(
        r"(?:[\d,]+ (?:rows|keys|saved changes|copied \(.*?\)))", report.splitlines()[-1]
    )
    print(f"{name}: {seconds:.2f} s, {', '.join(counts)}", flush=True)


def saved_until(backups: str) -> int:
    lines = tool("restore", "--from", backups, "--list").stdout.splitlines()
    return max(int(word) for line in lines for word in line.split() if word.isdigit())


def follow(options: argparse.Namespace, nodes: list[LocalNode], backups: str) -> None:
    load = [f"--{name}={getattr(options, name)}" for name in ("rows", "documents", "writes")]
    load += ["--reads=10000", "--scans=0", "--connections=64", "--json", "--warm-up=2s"]
    load += [f"--length={options.seconds}s", "--node", nodes[0].address]
    follower = [str(BINARY), "backup", "--follow", "--node", nodes[-1].address, "--to", backups]
    with (
        varve.connect(nodes[-1].address) as db,
        subprocess.Popen(
            [str(BINARY), "bench", "harrowgate", *load],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as bench,
    ):
        # The reads begin once the rows are loaded.
        while int(db.info()["varve_commands"]) < options.rows / 100 + 5000:
            time.sleep(0.5)
        process = subprocess.Popen(follower, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        assert process.stderr
        assert any(b"following the" in line for line in process.stderr)
        # The cursor is never ahead of what is saved, and waits 1.5 s more for dates.
        lags: list[float] = []
        while bench.poll() is None:
            [[cursor, ts]] = db.execute("CURSOR", "LIST")
            lags.append(time.time() - ts / 1e6)
            time.sleep(0.1)
        assert "verdict" in json.loads(bench.communicate()[0])
        process.terminate()
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        db.execute("CURSOR", "DEL", cursor)
    print(
        f"cursor's lag in s: median {statistics.median(lags):.1f}, most {max(lags):.1f}, most in "
        f"the second half {max(lags[len(lags) // 2 :]):.1f}. Follower with its first backup: "
        f"{usage.ru_utime + usage.ru_stime:.1f} s of CPU, {usage.ru_maxrss >> 10} MiB"
    )


def digest_of(store: Path, ts: int) -> varve.Digest:
    with contextlib.closing(Ports()) as ports:
        options = {"store": store, "cache_disk": 0, "cache_dir": store.with_suffix(".cache")}
        node = LocalNode(store.parent, "restored", ports.take(), options)
        node.launch()
        assert node.process
        with node.process:
            try:
                assert wait_for(lambda: serves(node))
                with varve.connect(node.address) as db:
                    return db.digest(at=ts)
            finally:
                node.process.kill()


def run(options: argparse.Namespace, directory: Path, backups: str) -> None:
    with cluster(directory, options.nodes) as nodes, varve.connect(nodes[-1].address) as db:
        follow(options, nodes, backups)
        first = int(tool("restore", "--from", backups, "--list").stdout.split()[0])
        last = saved_until(backups)
        timed("verify", "verify", "--store", backups)
        for name, ts in (("first", first), ("last", last)):
            store = directory / name
            timed(f"restore, {name}", "restore", "--from", backups, "--store", store, "--at", ts)
            assert digest_of(store, ts) == db.digest(at=ts)

        node = ("--node", nodes[-1].address)
        timed("backup from saved changes", "backup", *node, "--to", backups)
        timed("revert, dry", "revert", *node, "--to", first, "--until", last, "--dry-run")
        timed("revert", "revert", *node, "--to", first, "--until", last, "--yes")
        assert db.digest().rows == db.digest(at=first).rows
        timed("backup from the feed", "backup", *node, "--to", backups)
        before = db.put("small", "good")
        db.put("small", "bad")
        timed("revert of one key", "revert", *node, "--to", before, "--yes")
        timed("backup of one change", "backup", *node, "--to", backups)
        db.config_set("retention", "1s")
        ts = db.put("small", "again")
        assert wait_for(lambda: db.checkpoint() and int(db.info()["varve_horizon_ts"]) > ts)
        timed("the same by a scan", "backup", *node, "--to", backups)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 3, "rows": 10**6, "documents": 5000, "writes": 25_000, "seconds": 60}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--far", action="store_true", help="back up to a stand-in for S3")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        backups = f"{directory}/backups"
        if options.far:
            server = stack.enter_context(blob_server())
            server.set(**LIKE_S3)
            os.environ.update(server.client_environment())
            backups = "s3://bucket/backups"
        run(options, Path(directory), backups)


if __name__ == "__main__":
    main()
