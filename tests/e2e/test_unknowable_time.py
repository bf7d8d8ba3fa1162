"""Wrong answers about time that a cluster has no clock to notice."""

import time

import pytest
from harness import varve, wait_until
from rig.clocks import Clock
from rig.resp import Failure


class WrongTimeError(Exception):
    pass


def expect_right_or_refused(reply, value):
    if not isinstance(reply, Failure) and reply[1][0][0] != value:
        raise WrongTimeError(reply)


@pytest.mark.xfail(strict=True, raises=WrongTimeError, reason="its first leader dates the gap")
def test_a_cluster_restored_under_a_slow_clock_refuses_what_it_lacks(
    start_cluster, new_store, connect
):
    [node] = start_cluster(nodes=1).nodes
    backups, store = new_store(), new_store()
    wait_until(lambda: node.call("PUT", "stock", 10), "a write")
    varve("backup", "--node", node.address, "--to", backups)
    time.sleep(3)  # The write must lie well after the backup, where the new clock begins.
    lost = wait_until(lambda: node.call("PUT", "stock", 50), "a write")
    varve("restore", "--from", backups, "--store", store)

    restored = start_cluster(nodes=0, store=store)
    clock = Clock(restored.directory / "clock")
    clock.set_wall_error(-3600)
    first = restored.add_node(prefix=clock.prefix)
    wait_until(lambda: first.call("NOW") > lost, "its clock to pass the lost write")
    expect_right_or_refused(connect(first)("GETAT", lost, "stock"), b"50")
