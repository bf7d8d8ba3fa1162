"""init and serve: where options come from, and how mistakes are reported."""

import os
import socket
from pathlib import Path

import pytest
from harness import varve, wait_until
from rig.nodes import BINARY
from rig.ports import HTTP_OFFSET, PEER_OFFSET
from rig.processes import spawn


def refusal(*arguments, code=2, **options):
    result = varve(*arguments, check=False, timeout=60, **options)
    assert result.returncode == code, result.stderr
    return result.stderr


@pytest.fixture
def serve(tmp_path, free_port):
    """A command line for `serve` that lacks only the store."""
    listen = f"127.0.0.1:{free_port}"
    return ["serve", "--name=a", f"--listen={listen}", f"--cache-dir={tmp_path / 'cache'}"]


@pytest.fixture
def store(new_store):
    url = new_store()
    varve("init", "--store", url)
    return url


def test_every_subcommand_has_help():
    overview = varve("--help").stdout
    for name in ("init", "serve", "up", "status"):
        assert f"\n  {name} " in overview
        assert f"varve {name}" in varve(name, "--help").stdout
    assert "Subcommands" in refusal()
    assert "sevre" in refusal("sevre")


def test_init_puts_the_settings_in_the_store(start_cluster):
    node = start_cluster(1, retention="90s", checkpoint_interval="250ms", lease="2s").nodes[0]
    for name, value in [("retention", "90s"), ("checkpoint-interval", "250ms"), ("lease", "2s")]:
        assert node.client().config_get(name) == {name: value}


def test_init_refuses_a_store_that_holds_a_cluster(store):
    assert "cluster" in refusal("init", "--store", store)
    assert "keeps its settings" in varve("init", "--store", store, "--if-needed").stdout


def test_a_foreign_directory_is_refused_and_left_alone(tmp_path, serve):
    foreign = tmp_path / "photos"
    foreign.mkdir()
    (foreign / "quay.jpg").write_bytes(b"not a cluster")
    for command in (["init"], ["init", "--if-needed"], serve):
        assert "quay.jpg" in refusal(*command, "--store", foreign)
    assert [path.name for path in foreign.iterdir()] == ["quay.jpg"]


def test_serve_refuses_a_store_with_no_cluster(tmp_path, serve):
    (tmp_path / "empty").mkdir()
    assert "varve init" in refusal(*serve, "--store", tmp_path / "empty", code=1)
    assert "missing" in refusal(*serve, "--store", tmp_path / "missing", code=1)
    assert not (tmp_path / "missing").exists()


def test_an_address_that_the_machine_lacks_is_worth_a_restart(tmp_path, store, serve):
    (tmp_path / "password").write_text("sesame")
    flags = ["--peer-listen=192.0.2.1:8400", f"--password-file={tmp_path}/password"]
    assert "192.0.2.1" in refusal(*serve, "--store", store, *flags, code=1)


@pytest.mark.parametrize(
    ("flag", "complaint"),
    [
        ("--lease=soon", "soon"),
        ("--lease=1ms", "100ms"),
        ("--retention=10", "--retention"),
        ("--leese=1s", "--leese"),
    ],
)
def test_init_names_a_bad_flag_and_makes_nothing(tmp_path, flag, complaint):
    assert complaint in refusal("init", "--store", tmp_path / "store", flag)
    assert not (tmp_path / "store").exists()


@pytest.mark.parametrize(
    ("flag", "complaint"),
    [
        ("--cache-memory=lots", "--cache-memory"),
        ("--threads=0", "--threads"),
        ("--threads=-1", "--threads"),
        ("--peer-listen=8400", "HOST:PORT"),
        ("--advertise=localhost:7400", "no port"),
        ("--password-file=/no/such/file", "/no/such/file"),
        ("--password-file=/dev/null", "must hold a password"),
        ("--tls-cert=node.pem", "--tls-key"),
        ("--config=/no/such/file", "/no/such/file"),
    ],
)
def test_serve_names_a_bad_flag(store, serve, flag, complaint):
    assert complaint in refusal(*serve, "--store", store, flag)


@pytest.mark.parametrize(
    ("offset", "flag"), [(0, "--listen"), (PEER_OFFSET, "--peer-"), (HTTP_OFFSET, "--http-")]
)
def test_a_port_in_use_is_named(store, serve, free_port, offset, flag):
    with socket.create_server(("127.0.0.1", free_port + offset)):
        message = refusal(*serve, "--store", store)
    assert f"127.0.0.1:{free_port + offset}: Address already in use" in message
    assert flag in message


@pytest.mark.parametrize("flag", ["--listen", "--peer-listen", "--http-listen"])
def test_only_loopback_is_served_without_a_password(store, free_port, flag):
    listens = {"--listen": f"127.0.0.1:{free_port}", flag: f"0.0.0.0:{free_port + 1}"}
    arguments = [f"{name}={address}" for name, address in listens.items()]
    message = refusal("serve", "--store", store, "--name=a", "--cache-disk=0", *arguments)
    assert "--password-file" in message


def test_flags_beat_the_environment_which_beats_the_file(tmp_path):
    config = tmp_path / "varve.toml"
    config.write_text(
        f'# Settings\nstore = "{tmp_path}/store"\n'
        'retention = "11s"\ncheckpoint-interval = "11s"\nlease = "11s"\n'
    )
    environment = {**os.environ, "VARVE_CHECKPOINT_INTERVAL": "22s", "VARVE_LEASE": "22s"}
    made = varve("init", "--config", config, "--lease=33s", env=environment).stdout
    assert "retention 11s, checkpoint interval 22s, lease 33s" in made


def test_a_misspelt_key_in_the_file_is_named(tmp_path):
    config = tmp_path / "varve.toml"
    config.write_text('retension = "1h"\n')
    assert "retension" in refusal("init", "--store", tmp_path / "store", "--config", config)


def test_a_node_needs_nothing_but_a_file(tmp_path, store, free_port):
    config = tmp_path / "varve.toml"
    address = f"127.0.0.1:{free_port}"
    config.write_text(f'store = "{store}"\nname = "filed"\nlisten = "{address}"\ncache-disk = 0\n')
    with spawn([BINARY, "serve", "--config", config], tmp_path / "log") as node:
        try:
            wait_until(lambda: "filed" in varve("status", "--node", address, check=False).stdout)
        finally:
            node.terminate()
    assert node.returncode == 0


def test_checkpoint_work_runs_at_a_lower_priority(start_cluster):
    tasks = Path(f"/proc/{start_cluster(1).nodes[0].process.pid}/task")
    niceness = {
        (task / "comm").read_text().strip(): os.getpriority(os.PRIO_PROCESS, int(task.name))
        for task in tasks.iterdir()
    }
    assert niceness["serving-0"] == os.getpriority(os.PRIO_PROCESS, 0)
    assert niceness["proofs"] == niceness["protocol"] <= niceness["serving-0"]
    for thread in ("flush", "compaction"):
        assert niceness[thread] > niceness["serving-0"] or niceness[thread] == 19
