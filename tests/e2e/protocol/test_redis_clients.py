"""Redis's tools and client libraries, at their default settings."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import PATIENCE, wait_until
from rig.resp import frame

E2E = Path(__file__).parents[1]


class LostUpdateError(Exception):
    pass


@pytest.fixture
def port(shared_cluster):
    return shared_cluster.follower().port


def run(*command, **options):
    done = subprocess.run(
        list(map(str, command)), capture_output=True, timeout=5 * PATIENCE, check=False, **options
    )
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout.decode()


def require(present, how):
    if not present:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(how)


@pytest.mark.parametrize("protocol", ["-2", "-3"])
def test_redis_cli_sends_commands_pipes_and_scans(port, protocol):
    cli = ["redis-cli", "-h", "127.0.0.1", "-p", port, protocol]
    keys = [f"cli{protocol}:{i:04}" for i in range(2000)]
    piped = run(*cli, "--pipe", input=b"".join(frame("SET", key, "v") for key in keys))
    assert "errors: 0, replies: 2000" in piped
    assert run(*cli, "--scan", "--pattern", f"cli{protocol}:*").split() == keys
    assert run(*cli, "GET", keys[0]) == "v\n"
    assert "varve_role:follower" in run(*cli, "INFO").splitlines()


@pytest.mark.parametrize("depth", [1, 16])
def test_redis_benchmark_runs_without_errors(shared_cluster, port, depth):
    node = shared_cluster.follower()
    node.call("DEL", "counter:__rand_int__")
    options = ["-t", "ping,set,get,incr,mset", "-n", 1600, "-P", depth, "--csv"]
    lines = run("redis-benchmark", "-h", "127.0.0.1", "-p", port, *options).splitlines()
    tests = [line.split('"')[1] for line in lines[1:]]
    assert tests == ["PING_INLINE", "PING_MBULK", "SET", "GET", "INCR", "MSET (10 keys)"]
    assert int(node.call("GET", "counter:__rand_int__")) >= 1600


def test_debians_redis_py(port):
    run(sys.executable, E2E / "use_redis_py.py", port, "py:")


@pytest.mark.parametrize("protocol", [[], [3]])
def test_the_newest_redis_py(port, protocol):
    python = os.environ.get("VARVE_NEW_PYTHON")
    require(python, "set VARVE_NEW_PYTHON to a Python that has conda-forge's redis-py")
    run(python, E2E / "use_redis_py.py", port, f"new{len(protocol)}:", *protocol)


@pytest.mark.parametrize("library", ["ioredis", "node-redis"])
def test_node_clients(port, library):
    require((E2E / "node" / "node_modules").exists(), "run `npm install` in tests/e2e/node")
    run("node", E2E / "node" / f"{library}.js", port, f"{library}:")


@pytest.mark.xfail(
    strict=True, raises=LostUpdateError, reason="ioredis reconnects, and does not watch again"
)
def test_ioredis_keeps_its_watch_through_a_crash(start_cluster):
    require((E2E / "node" / "node_modules").exists(), "run `npm install` in tests/e2e/node")
    node = start_cluster(1).nodes[0]
    command = ["node", E2E / "node" / "ioredis-watch.js", str(node.port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == b"watching\n"
        node.restart()
        wait_until(lambda: node.call("SET", "stock", 50))
        client.communicate(b"go\n", PATIENCE)
    assert client.returncode == 0
    if node.call("GET", "stock") != b"50":
        raise LostUpdateError
