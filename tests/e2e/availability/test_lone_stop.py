"""SIGTERM to a node that has no other to hand over to."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from rig.resp import Failure, frame


@pytest.mark.parametrize("when", ["LATEST", "-1ms"])
@pytest.mark.parametrize("follower", [False, True])
def test_a_lone_node_answers_the_reads_that_it_has_received(start_cluster, connect, when, follower):
    cluster = start_cluster(nodes=1, trust_clock=False, lease="30s")
    [node] = cluster.nodes
    if follower:
        cluster.add_node(never_lead=True)
    node.call("PUT", "k", "v")
    db = connect(node)
    replies = []

    def read_until_closed():
        with contextlib.suppress(OSError):
            while True:
                db.send(frame("GETAT", when, "k"))
                replies.append(db.read())

    with ThreadPoolExecutor() as pool:
        reader = pool.submit(read_until_closed)
        try:
            wait_until(lambda: replies, "a reply")
            before = len(replies)
        finally:
            node.stop()
        reader.result()
    assert [reply for reply in replies[before:] if isinstance(reply, Failure)] == []
