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


def newest_python():
    python = os.environ.get("VARVE_NEW_PYTHON")
    require(python, "set VARVE_NEW_PYTHON to a Python that has conda-forge's redis-py")
    return python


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
    run(newest_python(), E2E / "use_redis_py.py", port, f"new{len(protocol)}:", *protocol)


@pytest.mark.parametrize("library", ["ioredis", "node-redis"])
def test_node_clients(port, library):
    require((E2E / "node" / "node_modules").exists(), "run `npm install` in tests/e2e/node")
    run("node", E2E / "node" / f"{library}.js", port, f"{library}:")


def transact_across_a_crash(node, library, name):
    """Another client writes the key between the library's WATCH and its EXEC."""
    if library == "ioredis":
        require((E2E / "node" / "node_modules").exists(), "run `npm install` in tests/e2e/node")
        program = ["node", E2E / "node" / "ioredis-watch.js"]
    else:
        program = [newest_python(), E2E / "watch_with_redis_py.py"]
    command = [*program, str(node.port), name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == b"watching\n"
        node.restart()
        wait_until(lambda: node.call("SET", "stock", 50))
        said = client.communicate(b"go\n", PATIENCE)[0]
    assert (client.returncode, node.call("GET", "retried")) == (0, b"1")
    if node.call("GET", "stock") != b"50":
        raise LostUpdateError
    assert said == b"UNKNOWN\n"


@pytest.mark.parametrize("library", ["ioredis", "redis-py"])
def test_a_connections_name_stops_a_transaction_that_has_lost_its_watch(start_cluster, library):
    transact_across_a_crash(start_cluster(1).nodes[0], library, "checkout:require-watch")


def test_the_name_requires_a_watch_of_each_transaction(port, connect, key):
    wire, transaction = connect(port), [["MULTI"], ("INCR", key), ["EXEC"]]
    assert wire("CLIENT", "SETNAME", "require-watch") == "OK"
    assert wire.pipeline(("WATCH", key), *transaction)[-1] == [1]
    assert wire.pipeline(*transaction)[-1].word == "UNKNOWN"
    assert wire.pipeline(("WATCH", key), ["UNWATCH"], *transaction)[-1].word == "UNKNOWN"
    assert wire("INCR", key) == 2
    assert wire.pipeline(("CLIENT", "SETNAME", "other"), *transaction)[-1] == [3]


@pytest.mark.parametrize("write", ["SET", "INCRBY"])
def test_the_name_can_require_several_watches(port, connect, key, write):
    wire, transaction = connect(port), [["MULTI"], (write, key, 1), ["EXEC"]]
    first, second = ("WATCH", key), ("WATCH", "other")
    assert wire("CLIENT", "SETNAME", "checkout:watches=2:require-watch") == "OK"
    assert wire.pipeline(second, *transaction)[-1].word == "UNKNOWN"
    assert wire("GET", key) is None
    assert wire.pipeline(first, second, *transaction, ("GET", key))[-1] == b"1"
    assert wire("CLIENT", "SETNAME", "watches=two:require-watch") == "OK"
    assert wire.pipeline(first, second, *transaction)[-1].word == "UNKNOWN"


def test_a_transaction_that_is_sent_again_is_not_said_to_have_failed(port, connect, key):
    name = ("CLIENT", "SETNAME", "require-watch")
    transaction = [["MULTI"], ("SET", key, 9), ["EXEC"]]
    assert connect(port).pipeline(name, ("WATCH", key), *transaction)[-1] == ["OK"]
    assert connect(port).pipeline(name, *transaction)[-1].word == "UNKNOWN"


@pytest.mark.parametrize(
    "name",
    [
        "require-multi:watches=2:require-watch",
        "require-watch:require-multi",
        "with a space:require-multi:require-watch",
        "long" * 70 + ":require-multi:require-watch",
        "require-multi:require-watch:watches=2",
    ],
    ids=["apart", "reversed", "spaced", "long", "number last"],
)
@pytest.mark.parametrize("command", ["CLIENT SETNAME", "HELLO 2 SETNAME"])
def test_both_guards_hold_in_any_order_and_in_a_refused_name(port, connect, key, command, name):
    wire = connect(port)
    wire(*command.split(), name)
    alone, *_, unwatched = wire.pipeline(("SET", key, 1), ["MULTI"], ("SET", key, 2), ["EXEC"])
    assert wire("GET", key) is None
    assert (alone.word, unwatched.word) == ("UNKNOWN", "UNKNOWN")
    assert wire.pipeline(("CLIENT", "SETNAME", "plain"), ("SET", key, 3)) == ["OK", "OK"]


@pytest.mark.parametrize("name", ["require-multi", "checkout:require-multi:require-watch"])
def test_the_name_can_require_a_multi_of_each_plain_write(port, connect, key, name):
    wire = connect(port)
    assert wire("CLIENT", "SETNAME", name) == "OK"
    assert wire.pipeline(("WATCH", key), ["MULTI"], ("INCR", key), ["EXEC"])[-1] == [1]
    rest = [("SET", key, 9), ("SET", key, 9, "GET"), ("INCR", key), ("DEL", key), ["EXEC"]]
    assert [reply.word for reply in wire.pipeline(*rest)] == ["UNKNOWN"] * len(rest)
    assert wire("GET", key) == b"1"


def test_an_exec_that_is_sent_again_alone_is_not_said_to_have_failed(port, connect):
    name = ("CLIENT", "SETNAME", "require-watch")
    assert connect(port).pipeline(name, ["EXEC"])[-1].word == "UNKNOWN"


@pytest.mark.xfail(strict=True, raises=LostUpdateError, reason="it looks like a plain write")
def test_the_rest_of_a_transaction_that_lost_its_multi_is_not_applied(port, connect, key):
    wire = connect(port)
    wire.pipeline(("CLIENT", "SETNAME", "require-watch"), ("SET", key, 9), ["EXEC"])
    if wire("GET", key) is not None:
        raise LostUpdateError


@pytest.mark.xfail(
    strict=True, raises=LostUpdateError, reason="it reconnects, and does not watch again"
)
@pytest.mark.parametrize("library", ["ioredis", "redis-py"])
def test_a_library_keeps_its_watch_through_a_crash(start_cluster, library):
    transact_across_a_crash(start_cluster(1).nodes[0], library, "checkout")
