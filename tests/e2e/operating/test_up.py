"""`varve up`: a whole cluster from one command."""

import os
import signal
import socket

import pytest
import redis
from harness import PATIENCE, is_refused, running_up, varve, wait_until


@pytest.fixture
def up(tmp_path, free_port):
    return lambda *arguments: running_up(tmp_path, free_port, *arguments)


def test_addresses_are_printed_once_every_node_takes_writes(up, free_port):
    with up("--lease=700ms") as (_, output):
        for node in range(3):
            assert f"node{node}  127.0.0.1:{free_port + node}" in output.read_text()
            assert redis.Redis("127.0.0.1", free_port + node).incr("visits") == node + 1
        assert redis.Redis("127.0.0.1", free_port).config_get("lease") == {"lease": "700ms"}
        assert list(redis.Redis("127.0.0.1", free_port).scan_iter()) == [b"visits"]


def test_ctrl_c_stops_the_nodes_and_the_data_outlives_them(up, free_port):
    with up() as (process, _):
        redis.Redis("127.0.0.1", free_port).set("shipment/7", "loaded")
        process.send_signal(signal.SIGINT)
        assert process.wait(PATIENCE) == 0
        assert all(is_refused(free_port + node) for node in range(3))
    with up("--nodes=1"):
        assert redis.Redis("127.0.0.1", free_port).get("shipment/7") == b"loaded"


def test_nodes_die_with_a_killed_parent(up, free_port):
    with up() as (process, _):
        process.kill()
        wait_until(lambda: all(is_refused(free_port + node) for node in range(3)))


def test_the_rest_go_on_when_one_node_is_killed(up, free_port):
    with up() as (_, output):
        os.kill(redis.Redis("127.0.0.1", free_port).info()["process_id"], signal.SIGKILL)
        wait_until(lambda: "node0 exited" in output.read_text())
        assert wait_until(
            lambda: redis.Redis("127.0.0.1", free_port + 1).set("shipment/7", "loaded")
        )


def test_the_password_reaches_every_node(up, tmp_path, free_port):
    (tmp_path / "password").write_text("sesame\n")
    with up("--nodes=2", "--password-file", tmp_path / "password"):
        assert redis.Redis("127.0.0.1", free_port + 1, password="sesame").ping()
        with pytest.raises(redis.AuthenticationError):
            redis.Redis("127.0.0.1", free_port + 1).get("shipment/7")


@pytest.mark.parametrize("offset", [1, 1001])
def test_a_port_in_use_fails_the_whole_cluster(tmp_path, free_port, offset):
    with socket.create_server(("127.0.0.1", free_port + offset)):
        result = varve("up", "--dir", tmp_path, "--port", free_port, check=False, timeout=PATIENCE)
    assert result.returncode == 2
    assert f"{free_port + offset}: Address already in use" in result.stderr
    assert is_refused(free_port)
