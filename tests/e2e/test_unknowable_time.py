"""Wrong answers about time that a cluster has no clock to notice."""

import datetime
import time

import pytest
from harness import varve, wait_until
from rig.clocks import Clock
from rig.resp import Failure, frame


class WrongTimeError(Exception):
    pass


def expect_right_or_refused(reply, value):
    if not isinstance(reply, Failure) and reply[1][0][0] != value:
        raise WrongTimeError(reply)


@pytest.mark.xfail(strict=True, raises=WrongTimeError, reason="the wrong clocks are the majority")
def test_a_true_date_is_right_or_refused_when_every_clock_is_fast(start_cluster, connect):
    cluster = start_cluster(nodes=0)
    clock = Clock(cluster.directory / "clock")
    clock.set_wall_error(3)
    node, *_ = [cluster.add_node(prefix=clock.prefix) for _ in range(3)]
    wait_until(lambda: node.call("NOW") / 1e6 > time.time() + 2.5, "a step")
    db = connect(node)
    # The dates that the step skipped are refused, until the true date has passed them.
    for attempt in range(20):
        value = b"%d" % attempt
        wait_until(lambda value=value: node.call("PUT", "k", value), "a write")
        time.sleep(1.1)  # A date is exact only to within 1 s.
        date = datetime.datetime.now(datetime.UTC).isoformat()
        expect_right_or_refused(db("GETAT", date, "k"), value)


@pytest.mark.xfail(strict=True, raises=WrongTimeError, reason="the cluster's clock stood still")
def test_an_age_counts_a_freeze_of_the_only_node(start_cluster, connect):
    cluster = start_cluster(nodes=0)
    clock = Clock(cluster.directory / "clock")
    node = cluster.add_node(prefix=clock.prefix)
    db = connect(node)
    missed = 0
    # A record that is due just at the thaw can show the freeze first.
    for attempt in range(5):
        value = b"%d" % attempt
        old = wait_until(lambda: node.call("PUT", "k", "old"), "a write")
        wait_until(lambda old=old: node.call("NOW") > old + 1_500_000, "the write to age")
        node.call("PUT", "k", value)
        node.pause()
        time.sleep(6.5)  # Past the age, and the 5 s by which it may be older.
        db.send(frame("GETAT", "-1s", "k"))
        clock.miss(6.5)
        clock.set_wall_error(missed := missed - 6.5)
        node.resume()
        expect_right_or_refused(db.read(), value)


@pytest.mark.xfail(strict=True, raises=WrongTimeError, reason="its first leader dates the gap")
def test_a_cluster_restored_under_a_slow_clock_refuses_what_it_lacks(
    start_cluster, new_store, connect
):
    [node] = start_cluster(nodes=1).nodes
    backups, store = new_store(), new_store()
    node.call("PUT", "stock", 10)
    varve("backup", "--node", node.address, "--to", backups)
    time.sleep(3)  # The write must lie well after the backup, where the new clock begins.
    lost = node.call("PUT", "stock", 50)
    varve("restore", "--from", backups, "--store", store)

    restored = start_cluster(nodes=0, store=store)
    clock = Clock(restored.directory / "clock")
    clock.set_wall_error(-3600)
    first = restored.add_node(prefix=clock.prefix)
    wait_until(lambda: first.call("NOW") > lost, "its clock to pass the lost write")
    expect_right_or_refused(connect(first)("GETAT", lost, "stock"), b"50")
