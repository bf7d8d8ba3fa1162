"""`varve bench harrowgate` and `varve demo`, at sizes that any machine can run.

Whether a load is held depends on the machine, so nothing here asks for that.
"""

import concurrent.futures
import json
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PATIENCE, varve, wait_until
from rig.nodes import BINARY
from rig.processes import flags, spawn

LOAD = {
    "rows": 5000,
    "documents": 20,
    "reads": 1000,
    "writes": 200,
    "connections": 16,
    "scan_length": "3s",
    "warm_up": "1s",
    "length": "5s",
}
OWN_CLUSTER = {"nodes": 3, "checkpoint_interval": "500ms", "retention": "4s", "node_threads": 1}
# A run picks free ports for its own nodes well before they listen, so two that start together can
# pick the same. APART runs the program with a loopback to itself.
OWN_NETWORK = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"']
APART = [*OWN_NETWORK, "sh", BINARY]


def arguments(**options):
    return ["bench", "harrowgate", "--json", *flags({**LOAD, **options})]


def output_of(*command):
    result = subprocess.run(command, capture_output=True, check=False, text=True, timeout=300)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def bench(**options):
    reaches_out = "node" in options or options.get("store", "").startswith("s3:")
    summary = json.loads(output_of(*([BINARY] if reaches_out else APART), *arguments(**options)))
    assert summary["wrong_answers"] == 0
    return summary


def address_of(cluster):
    """Of a node that lists them all. A run asks once, and a node serves before it is listed."""
    node = cluster.nodes[0]
    wait_until(lambda: len(node.call("NODES")) == len(cluster.nodes), "all to join")
    return node.address


def write_reports(directory, summaries):
    reports = [directory / f"report-{driver}.json" for driver in range(len(summaries))]
    for report, summary in zip(reports, summaries, strict=True):
        report.write_text(json.dumps(summary))
    return reports


def processes_in(directory):
    def mentions(process):
        try:
            return str(directory).encode() in (process / "cmdline").read_bytes()
        except OSError:
            return False

    return [process.name for process in Path("/proc").glob("[0-9]*") if mentions(process)]


def test_bench_checks_its_own_cluster_and_leaves_nothing_behind(tmp_path, new_store):
    summary = bench(dir=tmp_path, store=new_store(), **OWN_CLUSTER)
    assert summary["verdict"] in {"held", "not held", "void"}
    assert summary["answers_checked"] > LOAD["rows"] + 5 * LOAD["reads"]
    assert summary["waits"]["latest_reads"]["per_s"] == pytest.approx(742, abs=5)
    assert summary["waits"]["past_reads"]["per_s"] == pytest.approx(248, abs=5)
    assert summary["waits"]["documents"]["per_s"] == pytest.approx(12, abs=1)
    assert summary["pickups"] > 0
    assert summary["pruned_bytes"] > 0
    assert summary["store_requests"]["written_bytes"] > 0
    assert len(summary["read_p99_ms_by_second"]) == 5
    assert any(scan["finished"] for scan in summary["scans"])
    assert all(node["cores"] > 0 and node["peak_memory_bytes"] > 0 for node in summary["nodes"])
    assert not list(tmp_path.iterdir())
    assert not processes_in(tmp_path)


def test_the_floor_takes_the_same_load_and_says_that_it_checked_nothing(tmp_path):
    summary = bench(floor=True, dir=tmp_path, nodes=3, scan_length="1s", length="3s")
    assert summary["floor"]
    assert summary["answers_checked"] == summary["failed"] == 0
    assert not any("pruned" in reason or "checkpoint" in reason for reason in summary["reasons"])
    assert summary["waits"]["reads"]["per_s"] == pytest.approx(990, abs=5)
    assert summary["commits_per_s"] == pytest.approx(200, abs=2)
    assert summary["document_bytes_read_per_s"] > 9 * 4000
    assert {scan["rows"] for scan in summary["scans"] if scan["finished"]} == {LOAD["rows"] // 4}
    assert summary["seconds_within_limit"]["of"] == len(summary["stolen_cores"]["by_second"]) == 3
    assert summary["follower_us_per_request"] > 0
    assert not list(tmp_path.iterdir())
    assert not processes_in(tmp_path)


@pytest.fixture
def floor_servers(tmp_path):
    """The addresses of two."""
    logs = [tmp_path / f"floor-{number}.log" for number in range(2)]
    servers = [spawn([BINARY, "floor", "--listen=127.0.0.1:0"], log) for log in logs]
    wait_until(lambda: all(log.read_text().endswith("\n") for log in logs), "the floor to listen")
    yield [log.read_text().split()[-1] for log in logs]
    for server in servers:
        server.terminate()
        assert server.wait(PATIENCE) == 0


def test_two_drivers_meet_at_running_floor_servers_and_merge(floor_servers, tmp_path):
    shared = {"floor": True, "node": ",".join(floor_servers), "seed": 7, "length": "2s"}
    with concurrent.futures.ThreadPoolExecutor() as pool:
        first = pool.submit(bench, drivers=2, driver=0, **shared)
        time.sleep(2)
        late_from_ts = time.time() * 1e6
        summaries = [bench(drivers=2, driver=1, **shared), first.result()]
    assert all(summary["timed_from_ts"] > late_from_ts + 1e6 for summary in summaries)
    assert all(summary["follower_us_per_request"] is None for summary in summaries)
    reports = write_reports(tmp_path, summaries)
    merged = json.loads(varve("bench", "harrowgate", "--json", "--merge", *reports).stdout)
    assert merged["floor"]
    assert merged["waits"]["reads"]["per_s"] == pytest.approx(990, abs=5)
    assert len(merged["nodes"]) == 2
    assert merged["follower_us_per_request"] > 0


def test_the_floor_and_a_real_cluster_are_not_taken_for_each_other(floor_servers, steady_cluster):
    node = steady_cluster.nodes[0]
    assert "a real node" in varve(*arguments(floor=True, node=node.address), check=False).stderr
    assert node.call("RANGE", "LATEST")[2] == []
    refused = varve(*arguments(node=floor_servers[0]), check=False)
    assert refused.returncode == 2
    assert "the benchmark's floor" in refused.stderr


@pytest.mark.parametrize(
    "fault", ["kill-leader", "kill-follower", "pause-leader", "pause-follower", "stepdown"]
)
def test_no_answer_is_wrong_through_a_fault(tmp_path, fault):
    summary = bench(dir=tmp_path, fault=fault, fault_at="1s", pause_length="2s", **OWN_CLUSTER)
    struck = next(node for node in summary["nodes"] if node["name"] == summary["struck_node"])
    if fault.startswith("kill"):
        assert struck["role"] == "down"
    elif fault in ("stepdown", "pause-leader"):
        assert summary["leader_changes"] > 0
    else:
        assert struck["longest_wait_ms"] > 1000
        assert summary["catch_up"]["normal_ms"] >= 10
        assert any(
            s["node"] == struck["name"] and s["longest_ms"] > 1000 for s in summary["stalls"]
        )


def test_whole_records_moves_only_documents(tmp_path):
    summary = bench(dir=tmp_path, profile="whole-records", rows=0, reads=100, writes=20, nodes=2)
    assert summary["scenario"]["retention"] == "10s"
    assert summary["scans"] == []
    assert summary["waits"]["reads"]["per_s"] == 0
    assert summary["waits"]["documents"]["per_s"] == pytest.approx(120, abs=1)


def test_two_drivers_share_a_running_cluster_and_find_it_void_without_pickups(
    start_cluster, tmp_path
):
    cluster = start_cluster(checkpoint_interval="1h")
    shared = {"node": address_of(cluster), "drivers": 2, "seed": 7}
    with concurrent.futures.ThreadPoolExecutor() as pool:
        summaries = list(pool.map(lambda driver: bench(driver=driver, **shared), range(2)))
    for summary in summaries:
        assert summary["verdict"] == "void"
        assert "a node picked up no checkpoint" in summary["reasons"]
        assert summary["waits"]["reads"]["per_s"] == pytest.approx(495, abs=5)
        assert len(summary["nodes"]) == 3

    reports = write_reports(tmp_path, summaries)
    merged = json.loads(varve("bench", "harrowgate", "--json", "--merge", *reports).stdout)
    assert merged["waits"]["reads"]["per_s"] == pytest.approx(990, abs=5)
    assert merged["answers_checked"] == sum(summary["answers_checked"] for summary in summaries)
    assert len(merged["nodes"]) == 3
    for files in (reports[:1], [reports[0], __file__]):
        assert varve("bench", "harrowgate", "--merge", *files, check=False).returncode == 2


def test_the_leader_can_be_spared_with_the_rates_unchanged(steady_cluster):
    leader = steady_cluster.leader()
    summary = bench(node=leader.address, avoid_leader=True)
    assert summary["waits"]["reads"]["per_s"] == pytest.approx(990, abs=5)
    for node in summary["nodes"]:
        assert node["cores"] > 0
        assert (node["longest_wait_ms"] == 0) == (node["name"] == leader.name)


def test_a_fast_scan_is_read_in_strands_that_miss_no_key(steady_cluster):
    summary = bench(
        node=steady_cluster.nodes[0].address, writes=0, scan_rows=4999, scan_length="200ms"
    )
    assert {scan["rows"] for scan in summary["scans"] if scan["finished"]} == {4999}


def test_an_uneven_load_keeps_the_rates_and_can_share_a_few_connections(steady_cluster):
    uneven = {"burst": 4, "busy_node_weight": 4, "shared_connections": True, "connections": 6}
    command = [BINARY, *arguments(node=address_of(steady_cluster), scans=0, **uneven)]

    def connections():
        return [node.info()["connected_clients"] for node in steady_cluster.nodes]

    idle = connections()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as run:
        next(line for line in run.stderr if line.startswith(b"warm-up"))
        opened = sorted(now - before for now, before in zip(connections(), idle, strict=True))
        summary = json.loads(run.communicate(timeout=5 * PATIENCE)[0])
    assert opened == [2, 2, 5]  # One on each node is for INFO.
    assert summary["wrong_answers"] == 0
    assert summary["waits"]["reads"]["per_s"] == pytest.approx(990, abs=5)
    assert summary["waits"]["writes"]["per_s"] == pytest.approx(198, abs=2)
    assert summary["waits"]["documents"]["per_s"] == pytest.approx(12, abs=1)


def test_a_rerun_starts_from_the_data_that_the_last_run_left(steady_cluster):
    shared = {"node": steady_cluster.nodes[0].address, "seed": 7, "length": "2s"}
    refused = varve(*arguments(rerun=1, **shared), check=False)
    assert "leave out --rerun" in refused.stderr
    bench(**shared)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        rerun = {"rerun": 1, "drivers": 2, "only_given_nodes": True, **shared}
        for summary in pool.map(lambda driver: bench(driver=driver, **rerun), range(2)):
            assert summary["commits_per_s"] > 0
            assert len(summary["nodes"]) == 1
    other_seed = varve(*arguments(rerun=2, **{**shared, "seed": 8}), check=False)
    assert json.loads(other_seed.stdout)["wrong_answers"] > 0


def test_a_rerun_outwaits_the_writes_that_a_killed_run_left_in_doubt(cluster, tmp_path):
    node = cluster.nodes[0]
    shared = {"node": node.address, "seed": 7, "length": "2s"}
    with spawn([BINARY, *arguments(**{**shared, "length": "1h"})], tmp_path / "log") as killed:
        wait_until(lambda: node.call("PINS"), "the scans to start")
        killed.kill()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        rerun = pool.submit(bench, rerun=1, **shared)
        time.sleep(1.5)
        node.call("DEL", *(f"shipment/{key:09}" for key in range(20)))  # As if it arrived late.
        rerun.result()
    assert "Waiting" not in varve(*arguments(rerun=2, **shared)).stderr


def test_a_new_cluster_at_the_same_address_is_a_breakdown_not_wrong_answers(start_cluster):
    old, new = start_cluster(nodes=1).nodes[0], start_cluster(nodes=1).nodes[0]
    new.interrupt()
    command = [BINARY, *arguments(node=old.address)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        wait_until(lambda: old.call("PINS"), "the scans to start")
        old.kill()
        old.options = {**new.options, "listen": old.address}
        old.start()
        summary = json.loads(run.communicate(timeout=5 * PATIENCE)[0])
    assert run.returncode == 1
    assert summary["wrong_answers"] == 0
    assert "another cluster" in summary["breakdowns"][0]


def test_a_rerun_starts_its_own_cluster_on_the_last_runs_store(tmp_path, new_store):
    shared = {"dir": tmp_path, "store": new_store(), "seed": 7, "length": "2s", **OWN_CLUSTER}
    bench(**shared)
    assert bench(rerun=1, **shared)["commits_per_s"] > 0


def test_a_write_behind_the_benchmarks_back_fails_the_run(steady_cluster):
    node = steady_cluster.nodes[0]
    command = [BINARY, *arguments(node=node.address, writes=0)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        wait_until(lambda: node.call("PINS"), "the scans to start")
        node.call("DELETE", "shipment/000000042")
        summary = json.loads(run.communicate(timeout=5 * PATIENCE)[0])
    assert run.returncode == 1
    assert summary["verdict"] == "not held"
    assert re.match("shipment/000000042: a read at .* found nothing", summary["wrong_examples"][0])


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"scan_rows": 5001}, "--scan-rows"),
        ({"rows": 0}, "--rows"),
        ({"length": "0s"}, "--length"),
        ({"fault": "kill-leader", "fault_at": "1m"}, "--fault-at"),
        ({"fault": "kill-leader", "nodes": 1}, "two nodes"),
        ({"fault": "stepdown", "floor": True}, "--floor has no leader"),
        ({"drivers": 2}, "--seed"),
        ({"drivers": 2, "seed": 1}, "--node"),
        ({"retention": "1ms"}, "retention"),
    ],
)
def test_impossible_options_are_refused_by_name(tmp_path, options, complaint):
    result = varve(*arguments(dir=tmp_path, **options), check=False)
    assert result.returncode == 2
    assert complaint in result.stderr


def test_demo_shows_its_three_events_and_cleans_up(tmp_path):
    shown = output_of(*APART, "demo", "--length=20s", "--cores=1", "--dir", tmp_path)
    assert max(map(int, re.findall(r"A scan pinned .* across (\d+) pickups", shown))) >= 3
    assert "TOOOLD" in shown
    assert "Another node leads" in shown
    assert "checked, 0 wrong" in shown
    assert "up --dir" in shown
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("moment", ["Ctrl-C ends it early", "scan rows"])
def test_demo_cleans_up_after_ctrl_c(tmp_path, moment):
    directory, log = tmp_path / "demo", tmp_path / "log"
    with spawn([*APART, "demo", "--length=20s", "--cores=1", "--dir", directory], log) as demo:
        wait_until(lambda: moment in log.read_text(), "the demo to start")
        demo.send_signal(signal.SIGINT)
        assert demo.wait(PATIENCE) == 2
    assert log.read_text().endswith("interrupted\n")
    assert not list(directory.iterdir())
    assert not processes_in(directory)
