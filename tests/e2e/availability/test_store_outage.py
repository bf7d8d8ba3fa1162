"""Starting while an S3 store is down, and when it is up but refuses."""

import os
import socket
import socketserver
import threading
import uuid
from urllib.parse import urlsplit

import pytest
from harness import PATIENCE, fetch, varve, wait_until
from rig.nodes import BINARY
from rig.processes import spawn


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


@pytest.fixture
def url(minio):
    return f"{minio}/{uuid.uuid4().hex}"


@pytest.fixture
def bring_up(url, free_port, monkeypatch):
    """Makes a cluster at `url`. Its endpoint then refuses connections until this is called."""
    varve("init", "--store", url)
    real = urlsplit(os.environ["AWS_ENDPOINT_URL"])
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{free_port}")

    class Forward(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((real.hostname, real.port)) as store:
                threading.Thread(target=copy, args=(self.request, store), daemon=True).start()
                copy(store, self.request)

    class Proxy(socketserver.ThreadingTCPServer):
        daemon_threads = allow_reuse_address = True

    proxies = []

    def start():
        proxies.append(Proxy(("127.0.0.1", free_port), Forward))
        threading.Thread(target=proxies[0].serve_forever, daemon=True).start()

    yield start
    for proxy in proxies:
        proxy.shutdown()
        proxy.server_close()


@pytest.fixture
def waiting_node(url, bring_up, start_cluster):
    node = start_cluster(0, store=url).add_node(wait=False)
    wait_until(lambda: "waiting for the store: cannot reach" in node.log(), "a line in the log")
    return node


def test_a_node_waits_for_its_store(waiting_node, bring_up):
    assert fetch(f"{waiting_node.url}/livez") == (200, "ok\n")
    assert fetch(f"{waiting_node.url}/readyz") == (503, "starting\n")
    bring_up()
    wait_until(lambda: fetch(f"{waiting_node.url}/readyz")[0] == 200, "the node")
    wait_until(lambda: "the store answered after" in waiting_node.log())


def test_a_waiting_node_takes_no_write_that_it_could_apply_later(waiting_node, bring_up):
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", waiting_node.port), PATIENCE)
    bring_up()
    waiting_node.wait_until_ready()
    assert waiting_node.call("GET", "k") is None


def test_a_waiting_node_obeys_sigterm(waiting_node):
    waiting_node.stop()


def test_init_waits_only_when_told_to(url, bring_up, tmp_path):
    assert "cannot reach" in varve("init", "--store", url, "--if-needed", check=False).stderr
    log = tmp_path / "init.log"
    with spawn([BINARY, "init", "--store", url, "--if-needed", "--wait"], log) as init:
        wait_until(lambda: "waiting for the store" in log.read_text(), "a line in the log")
        bring_up()
        assert init.wait(PATIENCE) == 0


@pytest.mark.parametrize(
    ("variables", "complaint"),
    [
        ({"AWS_SECRET_ACCESS_KEY": "mistaken"}, "the secret key is wrong"),
        ({"AWS_ACCESS_KEY_ID": "mistaken"}, "the access key is unknown"),
        ({}, "holds no cluster"),
    ],
)
def test_what_waiting_cannot_cure_ends_a_node_at_once(url, free_port, variables, complaint):
    serve = ["serve", "--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0"]
    environment = {**os.environ, "VARVE_STORE": url, **variables}
    result = varve(*serve, env=environment, check=False, timeout=PATIENCE)
    assert result.returncode != 0
    assert complaint in result.stderr
    assert "waiting" not in result.stderr
