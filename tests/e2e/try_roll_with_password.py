"""Rolls a cluster with a password from a real build of 0.3.0, which CI does not have.

VARVE_RELEASED=/its/varve VARVE_OLD= python3 -m pytest tests/e2e/try_roll_with_password.py
"""

import os

from harness import Node, varve, wait_until
from rig.nodes import BINARY
from try_old_nodes import Load


def test_roll_forward_back_and_forward(start_cluster, tmp_path):
    released, store = os.environ["VARVE_RELEASED"], tmp_path / "store"
    (tmp_path / "password").write_text("sesame")
    varve("init", "--store", store, executable=released)
    serve = {"password_file": tmp_path / "password"}
    cluster, load = start_cluster(0, store=store, client_options={"password": "sesame"}), Load()
    nodes = cluster.nodes = [Node(cluster, name, serve) for name in "abc"]
    for node in nodes:
        node.binary = released
        node.start()

    def write_at_each():
        for node in nodes:
            wait_until(lambda node=node: node.call("PUT", "k", node.name), "a write", timeout=10)

    def roll(*binaries):
        for binary in binaries:
            for node in nodes:
                node.stop()
                node.binary = binary
                node.start()
                write_at_each()

    with load.on(*nodes):
        roll(BINARY, released, BINARY)
        epoch = cluster.leader().info()["varve_epoch"]
        (store / "peers-need-password").touch()
        wait_until(lambda: all("must now prove" in node.log() for node in nodes), "the change")
        load.await_more()
        write_at_each()
        assert cluster.leader().info()["varve_epoch"] == epoch
        (store / "peers-need-password").unlink()
        roll(BINARY, released)
    load.expect_in(cluster.leader())
    varve("verify", "--store", store, executable=released)
