"""A failover leaves a claim, a door and a start in the store, which the tools must know."""

import uuid

from backups import back_up
from harness import varve, wait_until


def test_a_store_that_failed_over_is_verified_backed_up_and_restored(
    minio, proxied_store, proxy, start_cluster
):
    cluster = start_cluster(2, store=proxied_store)
    leader, follower = cluster.leader(), cluster.follower()
    leader.call("PUT", "key", "value")
    created = []
    proxy.intercept = lambda method, path: created.append(path) if method == "PUT" else None
    leader.kill()
    wait_until(lambda: follower.call("PUT", "later", "value"), "a failover")
    assert {"claim", "door", "start"} <= {path.rpartition(".")[2] for path in created}

    backups, restored = (f"{minio}/{uuid.uuid4().hex}" for _ in range(2))
    varve("verify", "--store", proxied_store)
    back_up(follower, backups)
    varve("restore", "--from", backups, "--store", restored)
    varve("verify", "--store", restored)
    node = start_cluster(1, store=restored).leader()
    assert [node.call("GET", key) for key in ("key", "later")] == [b"value"] * 2
