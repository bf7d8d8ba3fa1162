"""The runs behind each figure."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .plot import draw
from .runner import PEAK_NODES, Runner, flags, ratios, wait

# Longer than the checkpoint interval, so that every run has a pickup.
SHORT_RUN_S = 32


def beside_floor(runner: Runner, name: str, options: list[str]) -> None:
    for turn in range(runner.arguments.turns):
        least = runner.run_floor(f"{name}-floor-{turn}", options)
        report = runner.run_on_store(f"{name}-{turn}", options)
        print(f"  times the floor: {ratios(report, least)}", flush=True)


def job(runner: Runner) -> None:
    """The peak, for five minutes."""
    report = runner.run_on_store("job", runner.load(length_s=300))
    for kind in ("pickup_seconds", "other_seconds"):
        seconds = report[kind]
        median, worst = wait(seconds["median_p99_ms"]), wait(seconds["worst_p99_ms"])
        print(f"  {seconds['count']} {kind}: the reads' p99 has median {median}, worst {worst}")


def floor(runner: Runner) -> None:
    """The floor and the peak in turn, for five minutes each, with Varve's ratios to the floor."""
    beside_floor(runner, "job", runner.load(length_s=300))


def faults(runner: Runner) -> None:
    """Each fault, at the peak."""
    for fault in ("kill-leader", "stepdown", "kill-follower", "pause-follower"):
        runner.run_on_store(fault, runner.load(length_s=10) + flags(fault=fault))


def stall(runner: Runner) -> None:
    """A follower stops for 2 s at the peak, on the floor and on Varve."""
    options = runner.load(SHORT_RUN_S) + flags(fault="pause-follower", pause_length="2s")
    beside_floor(runner, "stall", options)


def hot_key(runner: Runner) -> None:
    """The peak, with 30% of requests for one key."""
    runner.run_on_store("hot-key", runner.load(SHORT_RUN_S) + flags(hot_key_share=0.3))


def uneven(runner: Runner) -> None:
    """Bursts, a busy node, and reads on the connections of writes and documents, with the floor."""
    peak, half = runner.load(SHORT_RUN_S), runner.load(SHORT_RUN_S, rate=0.5)
    beside_floor(runner, "bursts", half + flags(burst=3))
    beside_floor(runner, "busy-node", peak + flags(busy_node_weight=2))
    beside_floor(runner, "shared", [*peak, "--shared-connections"])
    few = runner.load(SHORT_RUN_S, connections=PEAK_NODES) + flags(threads=runner.arguments.nodes)
    beside_floor(runner, "one-connection", [*few, "--shared-connections"])


def connections(runner: Runner) -> None:
    """The peak over 20,000 reading connections, from two drivers so that each opens fewer."""
    cluster = flags(dir=runner.directory / "up", store=runner.store, nodes=runner.arguments.nodes)
    node = flags(port=0, threads=1, cache_disk=0, retention="60s")
    with subprocess.Popen(
        [runner.arguments.binary, "up", *cluster, *node],
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"VARVE_ACCEPT_NO_JOURNAL": "yes"},
    ) as up:
        try:
            address = next(line.split()[1] for line in up.stdout or () if re.match(" +node0", line))
            options = runner.shared_data() + runner.load(SHORT_RUN_S, connections=20_000)
            options += flags(node=address, drivers=2)
            with ThreadPoolExecutor() as pool:
                drivers = [
                    pool.submit(runner.run, f"connections-{n}", options + flags(driver=n))
                    for n in range(2)
                ]
            for driver in drivers:
                driver.result()
        finally:
            up.terminate()


def curve(runner: Runner) -> None:
    """From a quarter of the peak to twice the peak, with a plot."""
    points = []
    for rate in (0.25, 0.5, 0.75, 1, 1.5, 2):
        report = runner.run_on_store(f"rate-{rate}", runner.load(SHORT_RUN_S, rate=rate))
        reads = report["waits"]["reads"]
        points.append((rate, reads["p50_ms"], reads["p99_ms"], report["worst_second"]["p99_ms"]))
    (runner.arguments.out / "latency-against-load.svg").write_text(draw(points))


def gain(runner: Runner) -> None:
    """The baseline and this build in turn, on a twentieth of the rows."""
    options = runner.own_cluster() + runner.load(length_s=15, warm_up_s=5)
    options += flags(rows=runner.arguments.rows // 20, checkpoint_interval="10s")
    for turn in range(runner.arguments.turns):
        runner.run(f"baseline-{turn}", options, runner.arguments.baseline)
        runner.run(f"now-{turn}", options)
