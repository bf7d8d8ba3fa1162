"""A lone node whose clock is right, beside a store whose clock is slow."""

import datetime
import time

from rig.clocks import Clock
from rig.resp import Failure

STORE_BEHIND = 6


def test_a_read_by_date_sees_no_later_write(start_cluster, connect):
    cluster = start_cluster(nodes=0)
    clock = Clock(cluster.directory / "clock")
    clock.set_wall_error(STORE_BEHIND)
    db = connect(cluster.add_node(prefix=clock.prefix))
    time.sleep(3)
    db("PUT", "k", "old")
    time.sleep(1.5)
    date = datetime.datetime.fromtimestamp(time.time() + STORE_BEHIND, datetime.UTC).isoformat()
    time.sleep(3)
    db("PUT", "k", "new")
    time.sleep(STORE_BEHIND)

    answer = db("GETAT", date, "k")
    assert isinstance(answer, Failure) or answer[1][0][0] == b"old"
