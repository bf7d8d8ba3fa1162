#!/usr/bin/python3
"""Times `varve clone` and PURGE on three local nodes, while the main job's writes go on."""

import argparse
import contextlib
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import redis

VARVE = str(Path(__file__).resolve().parents[1] / "build" / "varve")


@contextlib.contextmanager
def running(*words: object) -> Iterator[subprocess.Popen[bytes]]:
    command = [VARVE, *map(str, words)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)


def connect(port: int) -> "redis.Redis[bytes]":
    client = redis.Redis("127.0.0.1", port)
    while True:
        with contextlib.suppress(redis.RedisError):
            client.execute_command("NOW")
            return client
        time.sleep(0.1)


def clone(source: "redis.Redis[bytes]", directory: Path, port: int, at: str, check: bool) -> None:
    copy = directory / "copy"
    command = [
        VARVE,
        "clone",
        f"--store={directory}/live/store",
        f"--to={copy}/store",
        f"--at={at}",
    ]
    with timed(f"clone at {at}"):
        said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    print("  " + said.partition(": ")[2], end="")
    if check:
        ts = re.findall(r"timestamp (\d+)", said)[0]
        digest = ("DIGEST", ts, "PREFIX", "shipment/000")
        source.execute_command("PIN", ts, 20)
        with running("up", "--dir", copy, "--nodes=1", f"--port={port}"):
            if connect(port).execute_command(*digest) != source.execute_command(*digest):
                raise SystemExit("the digests differ")
    shutil.rmtree(copy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="It is made, and deleted afterwards")
    parser.add_argument("--rows", type=int, default=40_000_000)
    parser.add_argument("--documents", type=int, default=20_000)
    parser.add_argument("--writes", type=int, default=25_000, help="a second")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    directory, port = options.directory, options.port
    directory.mkdir()
    load = [f"--{name}={getattr(options, name)}" for name in ("rows", "documents", "writes")]
    load += [f"--node=127.0.0.1:{port}", "--reads=5000", "--connections=50", "--length=1h"]
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        stack.enter_context(running("up", "--dir", directory / "live", f"--port={port}"))
        source = connect(port)
        source.execute_command("CONFIG", "SET", "retention", "1m")
        stack.enter_context(running("bench", "harrowgate", *load, "--scans=0"))
        while source.dbsize() < 0.97 * options.rows:
            time.sleep(1)
        time.sleep(65)
        for run in range(3):
            clone(source, directory, port + 100, "LATEST", check=run == 0)
            time.sleep(9)
        clone(source, directory, port + 100, "-45s", check=True)
        time.sleep(20)
        for prefix in ("shipment/000000007", "shipment/000000500", "shipment/0000", "document/0"):
            with timed(f"PURGE PREFIX {prefix}"):
                source.execute_command("PURGE", "PREFIX", prefix)


if __name__ == "__main__":
    main()
