#!/usr/bin/python3
"""Runs `varve bench harrowgate` on build/blob_server, whose delay has a p50 of 25 ms, p99 of 100.

The load and the final check have no delay. Other options go to the benchmark. The store keeps its
objects in memory, so the full size needs about 100 GiB. docs/performance.md has the results.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from subprocess import PIPE

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from main_job.runner import describe
from rig.blob_server import STORE, blob_server
from rig.nodes import BINARY

RARE_ROWS = ["--prefix=shipment/", "--where=weight_kg < 46"]  # One in a thousand.


def a_follower(address: str) -> str:
    status = subprocess.check_output([BINARY, "status", f"--node={address}", "--json"])
    return str([n for n in json.loads(status)["nodes"] if n["role"] == "follower"][-1]["address"])


@contextlib.contextmanager
def repeating(name: str, *arguments: str) -> Iterator[None]:
    """Runs a subcommand again and again, and says how many lines each run printed."""
    stop = threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            began = time.monotonic()
            tool = subprocess.Popen([BINARY, *arguments, "--quiet"], stdout=PIPE)
            with tool, subprocess.Popen(["wc", "-l"], stdin=tool.stdout, stdout=PIPE) as counter:
                while tool.poll() is None and not stop.wait(0.1):
                    pass
                end = "stopped" if tool.poll() is None else f"exit code {tool.returncode}"
                tool.terminate()
                lines = int(counter.communicate()[0])
            print(f"{name}: {lines} rows in {time.monotonic() - began:.0f} s, {end}", flush=True)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("report", type=Path, help="where to write the benchmark's JSON")
    parser.add_argument("--seconds", type=int, default=300, help="of timed load")
    parser.add_argument(
        "--beside",
        action="store_true",
        help="also follow all changes, and scan all rows with a filter, without checking either",
    )
    options, others = parser.parse_known_args()
    command = [str(BINARY), "bench", "harrowgate", "--json", f"--store={STORE}"]
    command += ["--store-round-trip=25ms", f"--length={options.seconds}s", *others]
    with blob_server() as server, options.report.open("w") as report:
        os.environ.update(server.client_environment())
        bench = subprocess.Popen(command, stdout=report, stderr=PIPE, text=True)
        with bench, contextlib.ExitStack() as timed:
            assert bench.stderr
            address, began = "", False
            for line in bench.stderr:
                print(line, end="", file=sys.stderr, flush=True)
                words = line.split() or [""]
                if words[0] == "Started":
                    address = words[-1].rstrip(".")
                elif words[0] == "second" and not began:
                    began = True
                    server.set(delay_ms=25, tail=4)
                    if options.beside:
                        node = f"--node={a_follower(address)}"
                        timed.enter_context(
                            repeating("feed", "changes", node, "-f", "--since=-1ms")
                        )
                        timed.enter_context(repeating("scan", "export", node, *RARE_ROWS))
                elif words[0] == str(options.seconds):
                    timed.close()
                    server.set(delay_ms=0)
    if text := options.report.read_text():
        print(describe(json.loads(text)))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
