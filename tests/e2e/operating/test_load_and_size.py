"""The load and the data's size, as `status` and Redis's own tools show them."""

import json
import subprocess

from harness import PATIENCE, varve, wait_until


def load(node, count, value="v"):
    node.call("MSET", *(word for i in range(count) for word in (f"k/{i}", value)))


def test_the_count_of_keys_follows_writes_deletes_and_checkpoints(start_cluster):
    cluster = start_cluster(1, checkpoint_interval="1h")
    [node] = cluster.nodes
    load(node, 300)
    load(node, 100)
    node.call("DEL", *(f"k/{i}" for i in range(200, 300)))
    assert node.call("DBSIZE") == node.info()["db0"]["keys"] == 200
    node.call("MSET", *(word for i in range(200, 5000) for word in (f"k/{i}", "v")))
    cluster.checkpoint()
    assert node.info()["varve_stored_bytes"] > 5000
    for _ in range(3):
        load(node, 5000)
        cluster.checkpoint()
    assert 4000 < node.call("DBSIZE") < 6000
    node.call("DEL", *(f"k/{i}" for i in range(5000)))
    assert node.call("DBSIZE") < 1000
    cluster.checkpoint()
    assert node.call("DBSIZE") == 0


def test_redis_cli_finds_big_keys_and_counts(lone):
    load(lone, 50)
    lone.call("SET", "large", "x" * 3000)
    cli = ["redis-cli", "-p", str(lone.port)]
    done = subprocess.run([*cli, "--bigkeys"], capture_output=True, timeout=PATIENCE, check=True)
    assert b'"large"\' has 3000 bytes' in done.stdout
    with subprocess.Popen(["stdbuf", "-oL", *cli, "--stat"], stdout=subprocess.PIPE) as tool:
        line = [tool.stdout.readline() for _ in range(3)][-1]
        tool.terminate()
    keys, memory, *_ = line.split()
    assert (keys, memory != b"0B", b"-9" in line) == (b"51", True, False), line
    assert lone.client().config_get("databases") == {"databases": "1"}


def test_status_shows_rates_errors_the_size_and_a_node_that_has_gone(steady_cluster):
    leader, gone = steady_cluster.leader(), steady_cluster.follower()
    wait_until(lambda: len(leader.call("NODES")) == 3)
    gone.stop()

    def shows_all():
        load(leader, 10)
        leader.call("GET", "k/1")
        leader.client().pipeline(transaction=False).execute_command("NONSENSE").execute(False)
        done = varve("status", "--json", "--node", leader.address, check=False)
        report = json.loads(done.stdout)
        [own] = [node for node in report["nodes"] if node["name"] == leader.name]
        fields = "reads_per_second writes_per_second errors_per_second read_p99_ms write_p99_ms"
        return (
            all(own.get(field, 0) > 0 for field in [*fields.split(), "keys"])
            and "ERR" in own["recent_errors"]
            and f"{gone.name} has left in the last 10 minutes" in report["notes"]
            and "commits for the store" in report["summary"]
        )

    wait_until(shows_all)
    done = varve("status", "--node", leader.address, check=False)
    assert ("READS/S" in done.stdout, "in tables and blobs" in done.stderr) == (True, True)
