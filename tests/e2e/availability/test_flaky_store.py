"""A store that fails or holds up some requests, for every node alike."""

import uuid

from harness import varve
from s3_proxy import failure, running_proxy


def test_a_node_waits_though_only_one_step_of_its_trial_met_an_outage(minio, start_cluster):
    url = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", url)
    looked_at: dict[str, str] = {}

    def fail_the_first_probes_looks(method, path):
        if method != "HEAD" or "/probes/" not in path:
            return None
        return failure(503, "SlowDown") if looked_at.setdefault("first", path) == path else None

    with running_proxy() as proxy:
        proxy.intercept = fail_the_first_probes_looks
        [node] = start_cluster(1, store=url).nodes
        assert "waiting for the store" in node.log()
        assert node.call("SET", "k", 1)
        node.stop()
