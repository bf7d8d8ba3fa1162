"""Output that cannot be written, a terminal that closes, and variables meant for something else."""

import os
import signal
import subprocess

import pytest
from harness import PATIENCE, fetch, running_up, varve, wait_until
from rig.namespaces import ISOLATED
from rig.nodes import BINARY

ROW = '{"key":"a","value":"1"}\n'
# With this, a process does not inherit a test runner's own choice to ignore SIGHUP.
HEARING = ["env", "--default-signal=HUP"]


def in_shell(line, *arguments):
    """Runs `line`, in which "$@" is the program with these arguments."""
    command = ["sh", "-c", line, "sh", BINARY, *arguments]
    options = {"capture_output": True, "text": True, "timeout": PATIENCE}
    return subprocess.run(command, input=ROW, check=False, **options)


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_an_export_outlives_its_standard_error(shared_cluster, tmp_path, redirection):
    node, file = shared_cluster.leader(), tmp_path / "rows.jsonl"
    node.call("PUT", "a", "1")
    done = in_shell(f'"$@" {redirection}', "export", f"--node={node.address}", file)
    assert (done.returncode, file.read_text().count("\n")) == (0, 1)


@pytest.mark.parametrize("command", [["status", "--json"], ["import"]])
def test_a_report_that_cannot_be_written_is_a_failure(shared_cluster, command):
    done = in_shell('"$@" >/dev/full', *command, f"--node={shared_cluster.leader().address}")
    assert (done.returncode, "standard output" in done.stderr) == (1, True)


def test_a_node_serves_on_after_sighup(start_cluster):
    node = start_cluster(0).add_node(prefix=HEARING)
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "SIGHUP" in node.log() or node.process.poll() is not None)
    assert node.process.poll() is None
    assert fetch(node.url + "/livez")[0] == 200
    node.call("PUT", "a", "1")


def test_sighup_does_not_end_a_node_that_is_starting(start_cluster, tmp_path):
    pipe = tmp_path / "password"
    os.mkfifo(pipe)
    cluster = start_cluster(0, password_file=pipe, client_options={"password": "sesame"})
    node = cluster.add_node(wait=False, prefix=HEARING)
    with pipe.open("w") as password:  # This waits until the node is reading its options.
        node.process.send_signal(signal.SIGHUP)
        password.write("sesame")
    node.wait_until_ready()
    wait_until(lambda: "ignoring SIGHUP" in node.log())


@pytest.mark.xfail(reason="none of the program's code has run yet", strict=True)
def test_sighup_does_not_end_a_node_that_is_being_loaded(tmp_path):
    pipe = tmp_path / "library"
    os.mkfifo(pipe)
    command = [*HEARING, f"LD_PRELOAD={pipe}", BINARY, "serve"]
    with subprocess.Popen(command) as node, pipe.open("w"):
        node.send_signal(signal.SIGHUP)
    assert node.returncode != -signal.SIGHUP


def test_a_node_with_no_network_yet_advertises_no_loopback(tmp_path):
    (tmp_path / "password").write_text("sesame")
    varve("init", "--store=store", cwd=tmp_path)
    serve = ["serve", "--store=store", "--name=a", "--cache-disk=0", "--password-file=password"]
    command = [*ISOLATED, BINARY, *serve, "--listen=0.0.0.0:7400"]
    options = {"capture_output": True, "text": True, "timeout": PATIENCE}
    done = subprocess.run(command, cwd=tmp_path, check=False, **options)
    assert (done.returncode, "--advertise" in done.stderr) == (1, True), done.stderr


def test_the_nodes_of_up_take_no_variables_meant_for_serve(tmp_path, free_port, monkeypatch):
    monkeypatch.setenv("VARVE_NEVER_LEAD", "true")
    monkeypatch.setenv("VARVE_HTTP_LISTEN", f"127.0.0.1:{free_port + 3}")
    with running_up(tmp_path, free_port, "--nodes=2"):
        varve("status", f"--node=127.0.0.1:{free_port}")


def test_the_nodes_of_bench_take_no_password_meant_for_a_cluster(tmp_path):
    (tmp_path / "password").write_text("sesame")
    load = ["--rows=100", "--rate=0.001", "--scans=0", "--warm-up=0s", "--length=1s"]
    environment = os.environ | {"VARVE_PASSWORD_FILE": str(tmp_path / "password")}
    small = ["--nodes=1", "--connections=8", f"--dir={tmp_path}"]
    varve("bench", "harrowgate", *small, *load, env=environment)
