"""What an operator sees and does: status, metrics, probes, passwords, TLS and restarts."""

import contextlib
import json
import socket
import subprocess
import time
from pathlib import Path

import pytest
import redis
from harness import PATIENCE, STEADY_LEASE, fetch, varve, wait_until
from prometheus_client.parser import text_string_to_metric_families
from rig.ports import HTTP_OFFSET


def status(node, *arguments):
    return varve("status", "--node", node.address, *arguments, check=False)


def wait_for_members(node, count, *arguments):
    def listed():
        result = status(node, "--json", *arguments)
        return result.returncode == 0 and len(json.loads(result.stdout)["nodes"]) == count

    wait_until(listed, f"{count} healthy nodes")


def test_status_has_a_row_for_each_node(steady_cluster):
    follower = steady_cluster.follower()
    wait_for_members(follower, 3)
    follower.call("PIN", "LATEST", 600)
    wait_until(lambda: all(node.info()["varve_pins"] == 1 for node in steady_cluster.nodes))
    header, *rows = [line.split() for line in status(follower).stdout.splitlines()]
    assert header[:4] == ["NAME", "ADDRESS", "ROLE", "LAG"]
    assert [row[:2] for row in rows] == [[node.name, node.address] for node in steady_cluster.nodes]
    assert sorted(row[2] for row in rows) == ["follower", "follower", "leader"]
    version = varve("--version").stdout.split()[1]
    assert all(row[-3:] == ["ago", version, "4"] for row in rows)


def test_status_json_gives_checkpoints_and_pins(steady_cluster):
    node = steady_cluster.nodes[0]
    wait_for_members(node, 3)
    node.call("PUT", "shipment/7", "loaded")
    pin, pinned_ts = node.call("PIN", "LATEST", 600)
    checkpoint = steady_cluster.checkpoint()
    report = json.loads(status(node, "--json").stdout)
    assert [(each["id"], each["ts"]) for each in report["pins"]] == [(pin, pinned_ts)]
    for each in report["nodes"]:
        assert each["checkpoint_id"] >= checkpoint
        assert each["horizon_ts"] <= pinned_ts <= each["checkpoint_ts"] <= report["now_ts"]


def test_status_fails_when_a_node_is_missing(cluster):
    leader, follower = cluster.leader(), cluster.follower()
    wait_for_members(leader, 3, "--expect=3")
    follower.kill()
    assert status(leader, "--expect=3").returncode == 1
    unreachable = status(follower)
    assert unreachable.returncode == 1
    assert follower.address in unreachable.stderr
    wait_for_members(leader, 2)


def test_status_fails_when_two_nodes_share_a_name(start_cluster):
    cluster = start_cluster(1)
    first = cluster.nodes[0]
    twin = cluster.add_node(name=first.name)
    assert twin.call("INCR", "writes") == 1
    wait_until(lambda: f"two nodes are named {first.name}" in status(first).stderr)
    twin.stop()
    wait_for_members(first, 1)


def test_a_cluster_with_no_leader_is_alive_but_not_ready(start_cluster):
    cluster = start_cluster(1)
    follower = cluster.add_node(never_lead=True)
    assert fetch(follower.url + "/readyz") == (200, "ok\n")
    cluster.nodes[0].kill()
    wait_until(lambda: fetch(follower.url + "/readyz") == (503, "lagging\n"))
    assert fetch(follower.url + "/livez") == (200, "ok\n")
    report = status(follower)
    assert report.returncode == 1
    assert "no leader" in report.stderr
    cluster.nodes[0].start()
    wait_until(lambda: fetch(follower.url + "/readyz")[0] == 200)


def test_only_followers_pass_the_probe_for_followers(start_cluster):
    cluster = start_cluster(1, lease=STEADY_LEASE)
    first, second = cluster.nodes[0], cluster.add_node()
    assert fetch(first.url + "/readyz/follower") == (503, "leading\n")
    assert fetch(second.url + "/readyz/follower") == (200, "ok\n")
    wait_for_members(first, 2)
    first.call("STEPDOWN")
    wait_until(lambda: fetch(second.url + "/readyz/follower") == (503, "leading\n"))
    wait_until(lambda: fetch(first.url + "/readyz/follower") == (200, "ok\n"))


def test_a_starting_node_answers_probes_and_signals(start_cluster):
    node = start_cluster(0).add_node(wait=False, store_delay="10m")
    wait_until(lambda: fetch(node.url + "/readyz") == (503, "starting\n"))
    assert fetch(node.url + "/livez")[0] == 200
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", node.port))
    node.stop()


def test_prometheus_can_read_the_metrics(shared_cluster):
    leader = shared_cluster.leader()

    def scrape():
        code, text = fetch(leader.url + "/metrics")
        assert code == 200
        families = list(text_string_to_metric_families(text))
        assert len({family.name for family in families}) == len(families)
        assert all(family.name.startswith("varve_") and family.documentation for family in families)
        return {family.name: family.samples[0] for family in families}

    before = scrape()
    committed = leader.call("PUT", "shipment/7", "loaded")
    after = scrape()
    assert after["varve_role"].labels == {"value": "leader"}
    assert after["varve_applied_ts"].value >= committed
    assert after["varve_store_creates"].value > before["varve_store_creates"].value


def test_a_balancer_may_probe_with_options(shared_cluster):
    url = shared_cluster.leader().url
    wait_until(lambda: fetch(url + "/readyz")[0] == 200)
    assert fetch(url + "/readyz", "OPTIONS") == (200, "ok\n")
    assert fetch(url + "/readyz/follower", "OPTIONS") == (503, "leading\n")


def test_bad_http_requests_are_refused(shared_cluster):
    node = shared_cluster.nodes[0]
    assert fetch(node.url + "/nothing")[0] == 404
    assert fetch(node.url + "/livez", "POST")[0] == 405
    assert fetch(node.url + "/livez?verbose", "HEAD") == (200, "")
    for request in (b"PING\r\n\r\n", b"GET / HTTP/1.1\r\nX: " + b"x" * 20_000):
        with socket.create_connection(("127.0.0.1", node.port + HTTP_OFFSET)) as connection:
            connection.sendall(request)
            assert connection.recv(100).startswith(b"HTTP/1.1 400")


def test_sigterm_hands_over_without_waiting_for_the_lease(start_cluster):
    cluster = start_cluster(lease="1m")
    for round_number in range(3):
        leader, follower = cluster.leader(), cluster.follower()
        wait_for_members(leader, 3)
        leader.stop()
        assert follower.call("INCR", "rounds") == round_number + 1
        leader.start()


def test_a_node_replays_the_log_before_it_takes_clients(start_cluster):
    node = start_cluster(1, checkpoint_interval="1h").nodes[0]
    written = [node.call("PUT", "shipment/7", number) for number in range(200)]
    node.kill()
    node.options["store_delay"] = "20ms"
    node.start(wait=False)
    # Only the next leader's start confirms the last record (L1).
    assert wait_until(node.info)["varve_applied_ts"] >= written[-2]


def test_a_write_sent_to_a_node_that_was_paused_while_starting_is_not_applied(start_cluster):
    node = start_cluster(1, lease="2s").nodes[0]
    node.kill()
    node.start(wait=False)
    time.sleep(0.5)  # It waits a second for a leader before it takes clients.
    node.pause()
    # Unless it had just begun to serve, the write cannot even be sent.
    with (
        contextlib.suppress(ConnectionRefusedError),
        socket.create_connection(("127.0.0.1", node.port), PATIENCE) as client,
    ):
        client.sendall(b"SET k v\r\n")
        time.sleep(6)
        node.resume()
        with contextlib.suppress(ConnectionResetError):
            assert client.recv(100).startswith(b"-LAGGING")
    node.resume()
    node.wait_until_ready()
    assert node.call("GET", "k") is None


def test_a_write_sent_to_a_node_that_was_paused_as_its_port_opened_is_refused(start_cluster):
    node = start_cluster(1, lease="2s").nodes[0]
    node.kill()
    node.start(wait=False)
    deadline = time.monotonic() + PATIENCE
    while True:
        with contextlib.suppress(ConnectionRefusedError):
            client = socket.create_connection(("127.0.0.1", node.port), PATIENCE)
            break
        assert time.monotonic() < deadline
        time.sleep(0.0001)  # The pause should come before the node has accepted anyone.
    with client:
        node.pause()
        client.sendall(b"SET k v\r\n")
        time.sleep(6)
        node.resume()
        assert client.recv(100).startswith(b"-LAGGING")
    node.wait_until_ready()
    assert node.call("GET", "k") is None


def test_the_password_is_needed_and_never_shown(start_cluster, tmp_path):
    password = "open-sesame-1729"
    password_file = tmp_path / "password"
    password_file.write_text(password + "\n")
    cluster = start_cluster(
        2, password_file=password_file, log_level="debug", client_options={"password": password}
    )
    node = cluster.nodes[0]
    with pytest.raises(redis.AuthenticationError):
        node.client(password=None).get("shipment/7")
    assert "--password-file" in status(node).stderr
    wait_for_members(node, 2, "--password-file", password_file)
    login = ("default", password)
    assert json.loads(fetch(node.url + "/status.json", login=login)[1])["healthy"]
    shown = [
        node.log(),
        repr(node.info()),
        repr(node.client().config_get("*")),
        Path(f"/proc/{node.process.pid}/cmdline").read_text(),
        *(fetch(node.url + path, login=login)[1] for path in ("/", "/metrics", "/status.json")),
    ]
    assert not any(password in text for text in shown)


def test_records_are_compressed_for_peers_beyond_loopback(start_cluster, tmp_path):
    (tmp_path / "password").write_text("sesame")
    cluster = start_cluster(
        0,
        lease=STEADY_LEASE,
        password_file=tmp_path / "password",
        client_options={"password": "sesame"},
    )
    for _ in range(2):
        node = cluster.add_node(advertise="127.0.0.1")
        node.options["peer_listen"] = f"0.0.0.0:{node.peer_port}"
        node.restart()
    leader, follower = cluster.leader(), cluster.follower()
    rows = {f"shipment/{number}": b"at the depot, " * 50 for number in range(1000)}
    follower.client().mset(rows)
    assert follower.client().mget(list(rows)) == list(rows.values())
    assert int(leader.info()["varve_pushed_bytes"]) < 100_000
    assert int(leader.info()["varve_log_written_bytes"]) < 100_000
    assert int(follower.info()["varve_store_read_bytes"]) < 100_000


def test_clients_and_peers_speak_tls(start_cluster, tmp_path):
    certificate, key = tmp_path / "node.pem", tmp_path / "node.key"
    make = (
        "openssl req -x509 -newkey ed25519 -noenc -subj /CN=t -addext subjectAltName=IP:127.0.0.1"
    )
    subprocess.run([*make.split(), "-out", certificate, "-keyout", key], check=True)
    cluster = start_cluster(
        2,
        tls_cert=certificate,
        tls_key=key,
        tls_ca=certificate,
        client_options={"ssl": True, "ssl_ca_certs": str(certificate)},
    )
    follower, document = cluster.follower(), bytes(range(256)) * 8192
    follower.call("PUT", "document/7", document)
    assert cluster.leader().call("GET", "document/7") == document
    wait_for_members(follower, 2, "--tls-ca", certificate)
    assert follower.info()["varve_link_received_bytes"] > 0
    assert "certificate" in status(follower, "--tls").stderr
    assert "give --tls" in status(follower).stderr
    with pytest.raises(redis.ConnectionError):
        follower.client(ssl=False).ping()
