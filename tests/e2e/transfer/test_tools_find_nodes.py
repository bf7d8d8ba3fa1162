"""The tools find a healthy node if there is one, and take no other node's word for it."""

import json
import socket
import subprocess
import threading

import pytest
from harness import PATIENCE, fetch, varve, wait_until
from rig.delay import delayed
from rig.nodes import BINARY
from stand_in import stand_in

ROWS = 60_000
LINES = "".join(f'{{"key":"{number:07}","value":"{"v" * 100}"}}\n' for number in range(ROWS))
# A node gives this address to others, and does not listen on it.
ELSEWHERE = "127.0.0.2"


def start(command, node, *arguments):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    words = [BINARY, command, f"--node={node.address}", "--quiet", *arguments]
    return subprocess.Popen(words, text=True, **pipes)


def wait_for_members(cluster):
    def all_known():
        return all(len(node.call("NODES")) == len(cluster.nodes) for node in cluster.nodes)

    wait_until(all_known, "every node to join")


def export_across(node, fault):
    varve("import", f"--node={node.address}", input=LINES)
    with start("export", node) as export:
        export.stdout.readline()  # The full pipe now holds it up.
        try:
            fault()
        finally:
            rows = 1 + len(export.stdout.readlines())
        assert (rows, export.wait()) == (ROWS, 0), export.stderr.read()


def import_across(node, fault):
    with start("import", node) as load:
        load.stdin.write('{"key":"first","value":""}\n')
        load.stdin.flush()
        wait_until(lambda: node.call("EXISTS", "first"))
        fault()
        said = load.communicate(LINES, timeout=2 * PATIENCE)
    assert said[0].startswith(f"Imported {ROWS + 1:,} rows"), said


# Each starts a tool at a node, and checks that it finishes after `fault()`.
EACH_TOOL = pytest.mark.parametrize("transfer_across", [export_across, import_across])


@EACH_TOOL
def test_a_transfer_gets_past_a_silent_zone(start_cluster, transfer_across):
    cluster = start_cluster(0, threads=1)
    zone = [cluster.add_node(wait=False, never_lead=True) for _ in range(6)]
    cluster.add_node()  # The leader comes last by name.
    wait_for_members(cluster)

    def silence():
        for node in zone:
            node.pause()

    transfer_across(zone[0], silence)


@EACH_TOOL
def test_a_transfer_goes_on_at_a_node_that_joined_later(start_cluster, transfer_across):
    cluster = start_cluster(1)
    old = cluster.nodes[0]

    def replace():
        new = cluster.add_node()
        before = new.info()["varve_accepted_connections"]
        wait_until(lambda: new.info()["varve_accepted_connections"] > before, "the tool to call")
        old.stop()

    transfer_across(old, replace)


def test_an_import_passes_over_a_node_with_no_room_for_clients(start_cluster):
    cluster = start_cluster(1)
    busy = cluster.add_node(max_connections=1)  # The harness keeps that one.
    wait_for_members(cluster)
    with socket.create_connection(("127.0.0.1", busy.port), PATIENCE) as extra:
        assert b"max number of clients" in extra.recv(100)
    for nodes in ([cluster.nodes[0]], [busy, cluster.nodes[0]]):
        addresses = ",".join(node.address for node in nodes)
        assert f"Imported {ROWS:,}" in varve("import", f"--node={addresses}", input=LINES).stdout


def test_a_transfer_fits_its_requests_to_small_buffers(start_cluster, new_store):
    node = f"--node={start_cluster(1, client_buffers='2MiB').nodes[0].address}"
    rows = "".join(f'{{"key":"{number:04}","value":"{"v" * 3000}"}}\n' for number in range(3000))
    varve("import", node, input=rows)
    assert varve("export", node).stdout.count("\n") == 3000
    assert "Backed up 3,000 rows" in varve("backup", node, "--to", new_store()).stdout


def test_status_takes_no_other_clusters_node_for_its_own(start_cluster):
    asked = start_cluster(1, advertise=ELSEWHERE).nodes[0]
    other = start_cluster(1).nodes[0]
    with delayed((ELSEWHERE, asked.port), ("127.0.0.1", other.port), lambda: 0):
        done = varve("status", f"--node={asked.address}", check=False)
        page = json.loads(fetch(asked.url + "/status.json")[1])
    assert (done.returncode, "another cluster" in done.stderr) == (1, True), done.stdout
    assert (page["healthy"], "another cluster" in page["problems"][0]) == (False, True)


@pytest.mark.parametrize("refusal", [b"-NOLEADER now", b"-LAGGING now"])
def test_a_tool_dials_a_balancer_again_if_its_node_is_out_of_touch(refusal):
    connections = []  # Each has a thread, and the first leads to a node that is cut off.

    def answer(_):
        connections.append(threading.current_thread())
        return refusal if connections[-1] is connections[0] else b":1"

    with stand_in() as balancer:
        balancer.script = answer
        varve("import", f"--node={balancer.address}", input='{"key":"k","value":"v"}\n')
