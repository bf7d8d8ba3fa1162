"""Deadlines at a new node, whose leader is a real build of 0.3.0, which CI does not have.

VARVE_RELEASED=/its/varve python3 -m pytest tests/e2e/try_old_leader.py
"""

import os

import pytest
from harness import Node, varve

NEVER = 2**62


@pytest.mark.parametrize(
    ("command", "refusal"),
    [
        (f"PUT k v NOTAFTER {NEVER}", "LATE"),
        (f"PUT k v TOKEN t NOTAFTER {NEVER}", "OVERLOADED"),
        ("PIN LATEST 60", "OVERLOADED"),
        ("CONFIG SET retention 77s", "OVERLOADED"),
        ("STEPDOWN", "OVERLOADED"),
    ],
)
def test_a_change_takes_effect_only_in_time(start_cluster, connect, tmp_path, command, refusal):
    released, store = os.environ["VARVE_RELEASED"], tmp_path / "store"
    varve("init", "--store", store, executable=released)
    cluster = start_cluster(0, store=store)
    old = Node(cluster, "old", {})
    cluster.nodes.append(old)
    old.binary = released
    old.start()
    wire = connect(cluster.add_node())

    def send(deadline):
        return getattr(wire("WITHDEADLINE", *command.split(), "NOTAFTER", deadline), "word", None)

    assert (send(wire("NOW")), send(0)) == (refusal, refusal)
    assert (wire("GET", "k"), wire("PINS"), cluster.leader()) == (None, [], old)
    assert send(wire("NOW") + 3_000_000) is None
