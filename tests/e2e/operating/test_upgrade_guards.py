"""Until every node runs varve-next, nothing may shut this release out."""

import time
import uuid

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until
from rig.nodes import BINARY
from s3_proxy import failure

NEXT = BINARY.with_name("varve-next")


def test_new_leader_refuses_an_upgrade_just_after_an_old_node_ran(start_cluster):
    cluster = start_cluster(2, lease=STEADY_LEASE)
    for node in cluster.nodes:
        node.binary = NEXT
        node.stop()
        node.start()
    leader, heir = cluster.leader(), cluster.follower()
    old = cluster.add_node(never_lead=True)
    wait_until(lambda: len(heir.call("NODES")) == 3, "the old node to be listed")
    old.pause()
    try:
        wait_until(lambda: leader.call("STEPDOWN", heir.name), "a handover")
        time.sleep(3)  # A leader refuses every upgrade in its first 2 s.
        with pytest.raises(redis.ResponseError, match=old.name):
            heir.call("UPGRADE", 4)
    finally:
        old.kill()


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="journal/bugs/smaller-refusals.md")
def test_leader_that_has_just_started_refuses_an_upgrade_too(start_cluster):
    cluster = start_cluster(1)
    leader, old = cluster.leader(), cluster.add_node(never_lead=True)

    def upgrade():
        try:
            return leader.call("UPGRADE", 4)
        except redis.ResponseError as error:
            return old.name in str(error)

    old.pause()
    try:
        leader.binary = NEXT
        leader.stop()
        leader.start()
        if wait_until(upgrade, "a verdict") == b"OK":
            pytest.fail("the paused node can no longer read the store")
    finally:
        old.kill()


def test_backup_follows_a_first_one_that_the_next_release_left_unfinished(
    minio, proxy, start_cluster, tmp_path
):
    varve("init", "--store", tmp_path / "store")
    node = start_cluster(1, store=tmp_path / "store").leader()
    node.call("SET", "k", "v")
    backup = ("backup", "--node", node.address, "--to", f"{minio}/{uuid.uuid4().hex}")
    proxy.answer("PUT", "/tables/", *failure(403, "AccessDenied"))
    assert varve(*backup, executable=NEXT, check=False).returncode != 0
    varve(*backup, env=proxy.direct)


def test_this_release_serves_what_the_next_one_restored(start_cluster, new_store):
    node, backups, restored = start_cluster(1).leader(), new_store(), new_store()
    node.call("SET", "k", "v")
    varve("backup", "--node", node.address, "--to", backups)
    varve("restore", "--from", backups, "--store", restored, executable=NEXT)
    assert start_cluster(1, store=restored).leader().call("GET", "k") == b"v"
