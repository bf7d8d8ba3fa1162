"""A real build of the release before this one, which `make previous-release` leaves in build/."""

import os
from pathlib import Path

import pytest
from harness import Node, varve
from rig.nodes import ROOT
from rig.processes import flags

PREVIOUS = Path(os.environ.get("VARVE_PREVIOUS", ROOT / "build" / "previous" / "varve")).resolve()

needs_previous = pytest.mark.skipif(
    not PREVIOUS.exists() and "CI" not in os.environ,
    reason="run `make previous-release` first, in a clone with the project's history",
)


def add_previous(cluster, wait=True, **options):
    node = Node(cluster, f"node{len(cluster.nodes)}", options)
    node.binary = PREVIOUS
    cluster.nodes.append(node)
    node.start(wait)
    return node


def start_previous(start_cluster, store, nodes=3, **settings):
    """A ready cluster that the previous release has made and runs. `settings` go to its init."""
    varve("init", "--store", store, *flags(settings), executable=PREVIOUS)
    cluster = start_cluster(0, store=store)
    for node in [add_previous(cluster, wait=False) for _ in range(nodes)]:
        node.wait_until_ready()
    return cluster


def restart(node, binary):
    node.stop()
    node.binary = binary
    node.start()
