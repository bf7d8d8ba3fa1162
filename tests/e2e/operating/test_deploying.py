"""The files in packaging/deploy, as far as they can be run with no container engine."""

import os
import re
import subprocess

import redis
import yaml
from harness import PATIENCE, STEADY_LEASE, fetch, varve, wait_until
from prometheus_client.parser import text_string_to_metric_families
from rig.nodes import BINARY, ROOT
from rig.ports import HTTP_OFFSET, PORT
from rig.processes import spawn

DEPLOY = ROOT / "packaging/deploy"


def test_haproxy_prefers_followers_and_falls_back_to_the_leader(start_cluster, tmp_path, free_port):
    cluster = start_cluster(1, lease=STEADY_LEASE)
    leader, followers = cluster.nodes[0], [cluster.add_node(never_lead=True) for _ in range(2)]
    config = (DEPLOY / "haproxy.cfg").read_text().replace(":6379", f"127.0.0.1:{free_port}")
    for number, node in enumerate(cluster.nodes, 1):
        ours = f"{node.address} port {node.port + HTTP_OFFSET}"
        config = config.replace(f"db{number}.example:7400 port 9400", ours)
    assert "example" not in config
    (tmp_path / "haproxy.cfg").write_text(config)

    def nodes_reached():
        """Connections that are open together go to different nodes."""
        clients = [redis.Redis("127.0.0.1", free_port, socket_timeout=PATIENCE) for _ in range(4)]
        return {client.info()["varve_name"] for client in clients}

    with spawn(["haproxy", "-f", tmp_path / "haproxy.cfg"], tmp_path / "haproxy.log") as haproxy:
        try:
            for left in (followers, followers[1:], [leader]):
                for node in set(followers) - set(left):
                    if node.running:
                        node.kill()
                names = {node.name for node in left}
                wait_until(lambda names=names: nodes_reached() == names, f"only {names}")
                client = redis.Redis("127.0.0.1", free_port, socket_timeout=PATIENCE)
                wait_until(lambda client=client, names=names: client.set("left", len(names)))
                assert int(leader.call("GET", "left")) == len(names)
        finally:
            haproxy.terminate()


def test_the_alerts_are_valid_and_name_only_metrics_that_exist(shared_cluster):
    subprocess.run(["promtool", "check", "rules", DEPLOY / "alerts.yml"], check=True)
    [group] = yaml.safe_load((DEPLOY / "alerts.yml").read_text())["groups"]
    named = {name for rule in group["rules"] for name in re.findall(r"varve_\w+", rule["expr"])}
    assert "varve_role" in named
    text = fetch(shared_cluster.leader().url + "/metrics")[1]
    served = {family.name for family in text_string_to_metric_families(text)}
    assert named - served == set()


def test_a_node_runs_with_the_stateful_sets_variables_and_passes_its_probes(
    new_store, tmp_path, free_port
):
    objects = yaml.safe_load_all((DEPLOY / "kubernetes.yaml").read_text())
    [pods] = (each["spec"]["template"] for each in objects if each["kind"] == "StatefulSet")
    [container] = pods["spec"]["containers"]
    variables = {each["name"]: each.get("value", "from-the-pod") for each in container["env"]}
    variables |= dict(re.findall(r"(VARVE_\w+)=(\S+)", (DEPLOY / "Dockerfile").read_text()))
    known = set(re.findall(r"Env:(VARVE_\w+)", varve(*container["args"], "--help").stdout))
    assert {name for name in variables if name.startswith("VARVE_")} <= known

    (tmp_path / "password").write_text("a long and random password\n")
    variables |= {
        "VARVE_STORE": new_store(),
        "VARVE_LISTEN": f"127.0.0.1:{free_port}",
        "VARVE_ADVERTISE": "127.0.0.1",
        "VARVE_CACHE_DIR": str(tmp_path / "cache"),
        "VARVE_CACHE_MEMORY": "64MiB",
        "VARVE_CACHE_DISK": "256MiB",
        "VARVE_PASSWORD_FILE": str(tmp_path / "password"),
    }
    varve("init", "--store", variables["VARVE_STORE"])
    command = [BINARY, *container["args"]]
    with spawn(command, tmp_path / "node.log", env=os.environ | variables) as node:
        try:
            for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
                target = container[probe]["httpGet"]
                url = f"http://127.0.0.1:{target['port'] - PORT + free_port}{target['path']}"
                wait_until(lambda url=url: fetch(url)[0] == 200, probe)
        finally:
            node.terminate()
    assert node.returncode == 0
