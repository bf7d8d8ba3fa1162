"""Nodes outlast whatever reads their output."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
import redis
from harness import PATIENCE, wait_until
from rig.nodes import BINARY, serve_command
from rig.processes import flags, spawn


class Pipe:
    """Stands in for a log file. It is full, and nobody reads it until `read`."""

    def __init__(self):
        self.reader, self.writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.writer, b"\n" * 4096)
        os.set_blocking(self.writer, True)

    def open(self, mode):
        return os.fdopen(os.dup(self.writer), mode)

    def read_text(self, **_):
        return ""

    def read(self):
        with contextlib.suppress(BlockingIOError):
            return os.read(self.reader, 1 << 20)
        return b""

    def close_reader(self):
        os.dup2(self.writer, self.reader, inheritable=False)

    def close(self):
        os.close(self.reader)
        os.close(self.writer)


@pytest.fixture
def pipe():
    with contextlib.closing(Pipe()) as full:
        yield full


@pytest.fixture(params=["full", "closed"])
def unread(request, pipe):
    if request.param == "closed":
        pipe.close_reader()
    return pipe


def restart_into(cluster, pipe):
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.log_file = pipe
        node.start(wait=False)
    for node in cluster.nodes:
        node.wait_until_ready()


def test_nodes_are_elected_hand_over_and_stop(start_cluster, unread):
    cluster = start_cluster(nodes=2)
    restart_into(cluster, unread)
    cluster.leader().call("SET", "shipment/7", "loaded")
    cluster.leader().stop()
    assert cluster.leader().call("GET", "shipment/7") == b"loaded"


def test_lines_that_waited_come_out_when_the_pipe_is_read(start_cluster, pipe):
    restart_into(start_cluster(nodes=1), pipe)
    wait_until(lambda: b"leads epoch 2" in pipe.read(), "the line")


@contextlib.contextmanager
def ending_with(code, command, pipe):
    process = spawn(command, pipe)
    try:
        yield process
        assert process.wait(PATIENCE) == code
    finally:
        process.kill()


def test_a_node_that_cannot_start_exits(unread, tmp_path, free_port):
    options = {"store": tmp_path, "name": "n", "cache_disk": 0, "listen": f"127.0.0.1:{free_port}"}
    with ending_with(1, serve_command(BINARY, **options), unread):
        pass


@pytest.fixture
def up(tmp_path, free_port):
    return [BINARY, "up", *flags({"dir": tmp_path, "port": free_port, "nodes": 2, "threads": 1})]


def test_up_runs_and_stops(up, unread, free_port):
    with ending_with(0, [*up, "--checkpoint-interval=100ms"], unread) as process:
        node = redis.Redis("127.0.0.1", free_port)
        wait_until(lambda: node.info()["varve_checkpoint_id"] > 10, "checkpoints")
        process.terminate()


def test_up_outlives_its_notice_that_a_node_has_died(up, unread, tmp_path, free_port):
    output = tmp_path / "output"
    output.touch()
    with ending_with(0, ["sh", "-c", 'exec "$@" >"$0"', output, *up], unread) as process:
        wait_until(lambda: "Ctrl-C" in output.read_text(), "the announcement")
        pid = redis.Redis("127.0.0.1", free_port).info()["process_id"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{pid}").exists(), "up to notice")
        assert wait_until(lambda: redis.Redis("127.0.0.1", free_port + 1).set("shipment/7", "v"))
        process.terminate()
