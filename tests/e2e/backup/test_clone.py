"""`varve clone`, on real nodes and stores."""

import datetime
import random
import re
import shutil
from pathlib import Path

import pytest
import redis
from backups import back_up, cluster_id
from harness import varve, wait_until
from load import writing

LARGE = 20_000


def timestamp_of(done):
    assert done.returncode == 0, done.stderr
    return int(re.search(r"at timestamp (\d+)", done.stdout)[1])


def clone(source, to, *options):
    """Gives the timestamp that it cloned."""
    return timestamp_of(varve("clone", "--store", source, "--to", to, *options))


def refusal(source, to, *options):
    result = varve("clone", "--store", source, "--to", to, *options, check=False)
    assert result.returncode in (1, 2), result.stdout + result.stderr
    return result.stderr


def write_round(node, name):
    pipeline = node.client().pipeline(transaction=False)
    for i in random.Random(name).sample(range(300), 150):
        if i % 7 == len(name):
            pipeline.delete(f"k{i}")
        else:
            pipeline.set(f"k{i}", name * (LARGE if i % 10 == 0 else 1))
    pipeline.execute()
    return node.call("NOW")


def test_each_instant_is_exact_and_the_two_go_their_own_ways(start_cluster, new_store):
    source = start_cluster(nodes=1, checkpoint_interval="1h")
    node = source.nodes[0]
    write_round(node, "a")
    source.checkpoint()
    in_a_table = write_round(node, "bb")
    write_round(node, "ccc")
    source.checkpoint()
    in_the_log = write_round(node, "dddd")
    write_round(node, "eeeee")

    stores = {ts: new_store() for ts in (in_a_table, in_the_log)}
    digests = {ts: node.call("DIGEST", ts) for ts in stores}
    for ts, store in stores.items():
        assert clone(source.store, store, "--at", ts) == ts
    # A clone of a clone that has never run.
    stores[in_the_log], first = new_store(), stores[in_the_log]
    clone(first, stores[in_the_log])

    node.client().delete(*(f"k{i}" for i in range(300)))
    deleted = node.call("NOW")
    node.call("CONFIG", "SET", "retention", "1s", "checkpoint-interval", "200ms")
    wait_until(lambda: node.info()["varve_horizon_ts"] > deleted, "the horizon")
    source.checkpoint()

    for ts, store in stores.items():
        varve("verify", "--store", store)
        copy = start_cluster(nodes=1, store=store)
        own = copy.nodes[0]
        assert cluster_id(own) != cluster_id(node)
        assert own.call("DIGEST", ts) == digests[ts]
        assert own.digest() == digests[ts][1:]
        with pytest.raises(redis.ResponseError, match="TOOOLD"):
            own.call("DIGEST", ts + 1)
        assert write_round(own, "ffffff") > deleted
        written = own.digest()
        copy.checkpoint()
        own.restart()
        assert own.digest() == written
    assert node.digest()[0] == 0


def test_keys_expire_in_a_clone_as_they_would_have_then(start_cluster, new_store):
    source = start_cluster(nodes=1, checkpoint_interval="1h")
    node = source.nodes[0]
    node.call("SET", "lasting", "v" * LARGE, "EX", 100_000)
    past = node.call("PUT", "brief", "v", "PX", 2000)
    node.call("SET", "brief", "for good")
    node.call("PERSIST", "lasting")
    source.checkpoint()
    logged = node.call("PUT", "logged", "v", "PX", 2000)

    for at, ends in ((past, b"brief"), (logged, b"logged")):
        store = new_store()
        clone(source.store, store, "--at", at)
        own = start_cluster(nodes=1, store=store).nodes[0]
        assert own.call("DIGEST", at) == node.call("DIGEST", at)
        assert (own.call("TTL", "lasting") > 90_000) == (at == past)
        wait_until(lambda own=own: own.info()["varve_expired_keys"] == 1, "the leader's delete")
        assert own.call("GET", ends) is None


def date_now():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def test_under_load_while_leaders_die(start_cluster, new_store):
    source = start_cluster(checkpoint_interval="200ms")
    made = []

    def served_date():
        source.leader().call("GETAT", date := date_now(), "k")
        return date

    with writing(source.nodes) as acknowledged:
        for at in ("LATEST", "a write", "a served date", "the last date"):
            count = len(acknowledged)
            wait_until(lambda count=count: len(acknowledged) > count + 50, "writes")
            least = max(acknowledged) if at == "LATEST" else acknowledged[count]
            date = wait_until(served_date) if at == "a served date" else date_now()
            when = {"LATEST": at, "a write": least}.get(at, date)
            leader = source.leader()
            leader.kill()
            store = new_store()
            done = varve("clone", "--store", source.store, "--to", store, "--at", when, check=False)
            # A busy leader dies with a write in doubt, which may cost the dates since it landed.
            if at != "the last date" or "what had been written at that date" not in done.stderr:
                made.append((store, timestamp_of(done)))
                assert made[-1][1] >= least
            leader.start()
    for store, ts in made:
        own = start_cluster(nodes=1, store=store).nodes[0]
        assert own.digest() == source.leader().call("DIGEST", ts)[1:]


def test_nothing_takes_a_clone_for_its_source(start_cluster, new_store, tmp_path):
    source = start_cluster(nodes=1)
    node = source.nodes[0]
    write_round(node, "a")
    back_up(node, tmp_path / "backups")
    node.stop()
    # Into a directory, so from S3 the objects are streamed.
    store = str(tmp_path / "clone")
    clone(source.store, store)

    node.options["store"] = store
    node.start(wait=False)
    assert node.wait_for_exit() != 0
    assert "this node last served cluster" in node.log()

    own = start_cluster(nodes=1, store=store).nodes[0]
    assert own.digest()[0] > 100
    assert "another cluster" in back_up(own, tmp_path / "backups", check=False).stderr
    back_up(own, tmp_path / "its own")
    varve("restore", "--from", tmp_path / "its own", "--store", restored := new_store())
    assert start_cluster(nodes=1, store=restored).nodes[0].digest() == own.digest()


def test_a_refusal_names_its_cause_and_makes_nothing(start_cluster, new_store):
    source = start_cluster(nodes=1, retention="1s", checkpoint_interval="200ms")
    node = source.nodes[0]
    old = write_round(node, "a")
    wait_until(lambda: node.info()["varve_horizon_ts"] > old, "the horizon")
    source.checkpoint()
    store = new_store()
    assert "horizon" in refusal(source.store, store, "--at", old)
    assert "ahead of" in refusal(source.store, store, "--at", old + 10**10)
    assert "is not a time" in refusal(source.store, store, "--at", "noon")
    assert "already holds a cluster" in refusal(source.store, source.store)
    assert not Path(store).exists()
    clone(source.store, store)


def test_a_damaged_source_leaves_an_empty_store_and_a_killed_clone_no_cluster(
    start_cluster, tmp_path
):
    varve("init", "--store", source := tmp_path / "source")
    cluster = start_cluster(nodes=1, store=str(source))
    write_round(cluster.nodes[0], "a")
    cluster.checkpoint()
    clone(source, to := tmp_path / "to")
    blob = next((to / "blobs").iterdir())
    assert blob.samefile(source / "blobs" / blob.name)

    # The root is written last, so this is the most that a killed clone leaves.
    shutil.rmtree(to / "roots")
    assert "empty the store" in refusal(source, to)
    cluster.store = str(to)
    stranded = cluster.add_node(wait=False)
    assert stranded.wait_for_exit() != 0
    assert "no root" in stranded.log()

    blob.write_bytes(b"cut short")
    assert "should have" in refusal(source, tmp_path / "again")
    varve("init", "--store", tmp_path / "again")
    assert not list(source.glob("manifests/hold-*"))
