"""Power cuts, on a disk that forgets whatever was not synced (tests/store/fake_disk.h)."""

import contextlib
import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import varve, wait_until
from rig.nodes import ROOT

WRITERS = 6


@pytest.fixture
def fake_disk(tmp_path, monkeypatch):
    """A directory on a fake disk, and a function that cuts the disk's power."""
    library, disk = tmp_path / "fake_disk.so", tmp_path / "fake-disk"
    source = ROOT / "tests" / "store" / "fake_disk.cc"
    subprocess.run(
        ["clang++-19", "-std=c++20", "-O1", "-shared", "-fPIC", source, "-o", library], check=True
    )
    disk.mkdir()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cut = f"import ctypes; ctypes.CDLL(None).CutPower({bytes(disk)!r})"
    return disk, lambda: subprocess.run([sys.executable, "-c", cut], check=True)


def write_until_the_power_fails(client, prefix, acknowledged):
    with contextlib.suppress(redis.ConnectionError):
        for number in itertools.count():
            key = f"{prefix}/{number}".encode()
            # Every tenth value is large enough for a blob.
            value = key * (2000 if number % 10 == 0 else 1)
            with contextlib.suppress(redis.ResponseError):
                acknowledged[key] = [value, client.execute_command("PUT", key, value)]


def write_across_checkpoints_then_kill_all(cluster, prefix, acknowledged):
    enough_writes = len(acknowledged) + 500
    enough_checkpoints = cluster.leader().info()["varve_checkpoint_id"] + 3
    with ThreadPoolExecutor(WRITERS) as pool:
        writers = [
            pool.submit(write_until_the_power_fails, node.client(), f"{prefix}/{i}", acknowledged)
            for i, node in zip(range(WRITERS), itertools.cycle(cluster.nodes))
        ]
        try:
            wait_until(
                lambda: (
                    len(acknowledged) >= enough_writes
                    and cluster.leader().info()["varve_checkpoint_id"] >= enough_checkpoints
                ),
                "writes and checkpoints",
            )
        finally:
            # Stopped first, so that none outlives the others long enough to tidy up.
            for node in cluster.nodes:
                node.pause()
            for node in cluster.nodes:
                node.kill()
    for writer in writers:
        writer.result()


def test_every_acknowledged_write_survives_power_cuts_under_load(fake_disk, start_cluster):
    disk, cut_power = fake_disk
    store = disk / "store"
    varve("init", "--store", store, "--retention=1s", "--checkpoint-interval=300ms")
    cut_power()
    cluster = start_cluster(store=store)
    acknowledged = {}
    for cut in range(3):
        write_across_checkpoints_then_kill_all(cluster, cut, acknowledged)
        cut_power()
        for node in cluster.nodes:
            node.start(wait=False)
        for node in cluster.nodes:
            node.wait_until_ready()
            _, rows = node.call("GETAT", "LATEST", *acknowledged)
            found = dict(zip(acknowledged, rows, strict=True))
            assert [key for key in acknowledged if found[key] != acknowledged[key]] == []
