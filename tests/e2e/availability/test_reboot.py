"""A cluster with the default deputies needs nobody after all its machines have rebooted."""

import uuid

from harness import varve, wait_until
from images import after_a_boot


def test_a_leader_is_elected_after_the_whole_panel_reboots(start_cluster, minio, tmp_path):
    store = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", store)
    cluster = start_cluster(store=store)
    node = cluster.nodes[0]
    wait_until(lambda: node.info()["varve_read_proof"] == "deputies", "deputies")
    wait_until(lambda: node.call("SET", "k", "old"), "a write")
    for member in cluster.nodes:
        member.pause()
    for member in cluster.nodes:
        member.kill()
    for member in cluster.nodes:
        member.prefix = after_a_boot(tmp_path, member.name)
        member.start(wait=False)
    assert wait_until(lambda: node.call("GET", "k"), "a fresh read", timeout=180) == b"old"
    assert wait_until(lambda: node.call("SET", "k", "new"), "a write")
