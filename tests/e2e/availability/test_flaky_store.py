"""A store that fails or holds up some requests, for every node alike."""

import threading
import uuid

from harness import varve
from s3_proxy import failure, running_proxy


def test_a_node_waits_though_only_one_step_of_its_trial_met_an_outage(minio, start_cluster):
    url = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", url)
    cleaned_up = threading.Event()

    def fail_the_first_trials_listing(method, path):
        if method == "POST":
            cleaned_up.set()
        fails = "prefix=" in path and "probes" in path and not cleaned_up.is_set()
        return failure(503, "SlowDown") if fails else None

    with running_proxy() as proxy:
        proxy.intercept = fail_the_first_trials_listing
        [node] = start_cluster(1, store=url).nodes
        assert "waiting for the store" in node.log()
        assert node.call("SET", "k", 1)
        node.stop()
