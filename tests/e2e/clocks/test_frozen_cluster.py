"""A freeze that only the store's clock shows."""

import time

from harness import wait_until
from rig.clocks import Clock
from rig.resp import Failure, frame

FREEZE = 6.5  # Past the age, and the 5 s by which it may be older.


def test_an_age_counts_a_freeze_of_the_only_node(start_cluster, connect):
    cluster = start_cluster(nodes=0)
    clock = Clock(cluster.directory / "clock")
    node = cluster.add_node(prefix=clock.prefix)
    db = connect(node)
    for freezes in (1, 2):
        old = wait_until(lambda: node.call("PUT", "k", "old"), "a write")
        wait_until(lambda old=old: node.call("NOW") > old + 1_500_000, "the write to age")
        wait_until(lambda: node.call("PUT", "k", "new"), "a write")
        node.pause()
        time.sleep(FREEZE)
        db.send(frame("GETAT", "-1s", "k"))
        clock.miss(FREEZE)
        clock.set_wall_error(-freezes * FREEZE)
        node.resume()
        reply = db.read()
        assert isinstance(reply, Failure) or reply[1][0][0] == b"new"
        wait_until(lambda: node.call("GETAT", "-1s", "k")[1][0][0] == b"new", "ages to work")
