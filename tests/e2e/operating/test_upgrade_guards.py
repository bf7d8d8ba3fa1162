"""Until every node runs this release, nothing may shut the previous one out."""

import time
import uuid

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until
from previous_release import PREVIOUS, add_previous, needs_previous, restart, start_previous
from rig.nodes import BINARY
from s3_proxy import failure

pytestmark = needs_previous


def test_new_leader_refuses_an_upgrade_just_after_an_old_node_ran(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), 2, lease=STEADY_LEASE)
    for node in cluster.nodes:
        restart(node, BINARY)
    leader, heir = cluster.leader(), cluster.follower()
    old = add_previous(cluster, never_lead=True)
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
def test_leader_that_has_just_started_refuses_an_upgrade_too(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), 1)
    leader, old = cluster.leader(), add_previous(cluster, never_lead=True)

    def upgrade():
        try:
            return leader.call("UPGRADE", 4)
        except redis.ResponseError as error:
            return old.name in str(error)

    old.pause()
    try:
        restart(leader, BINARY)
        if wait_until(upgrade, "a verdict") == b"OK":
            pytest.fail("the paused node can no longer read the store")
    finally:
        old.kill()


def test_previous_release_follows_a_first_backup_that_this_one_left_unfinished(
    minio, proxy, start_cluster, tmp_path
):
    node = start_previous(start_cluster, tmp_path / "store", 1).leader()
    node.call("SET", "k", "v")
    backup = ("backup", "--node", node.address, "--to", f"{minio}/{uuid.uuid4().hex}")
    proxy.answer("PUT", "/tables/", *failure(403, "AccessDenied"))
    assert varve(*backup, check=False).returncode != 0
    varve(*backup, env=proxy.direct, executable=PREVIOUS)


def test_previous_release_serves_what_this_one_took_over(start_cluster, new_store):
    store = new_store()
    node = start_previous(start_cluster, store, nodes=1).leader()
    node.call("SET", "k", "v")
    node.stop()
    varve("takeover", "--store-has-moved", "--store", store)
    varve("verify", "--store", store, executable=PREVIOUS)
    node.start()
    assert node.call("GET", "k") == b"v"
    assert node.call("SET", "k", "later")


def test_previous_release_serves_what_this_one_restored(start_cluster, new_store):
    node = start_previous(start_cluster, new_store(), 1).leader()
    backups, restored = new_store(), new_store()
    node.call("SET", "k", "v")
    varve("backup", "--node", node.address, "--to", backups, executable=PREVIOUS)
    varve("restore", "--from", backups, "--store", restored)
    assert add_previous(start_cluster(0, store=restored)).call("GET", "k") == b"v"
