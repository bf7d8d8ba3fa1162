"""Tables that outgrow the nodes' disk caches, so that each range of keys has an owner."""

import bisect
import json
import random
import zlib

import varve
from harness import PATIENCE, STEADY_LEASE, wait_until
from harness import varve as run
from previous_release import PREVIOUS, add_previous, needs_previous, restart, start_previous
from rig.nodes import BINARY
from varve import ops

# About 12 MB of tables.
SMALL_DISK = {"cache_disk": "8MiB"}
ROWS = {b"row/%05d" % n: random.Random(n).randbytes(1000).hex().encode() for n in range(6000)}
SOME_KEYS = list(ROWS)[::23]


def load(cluster):
    wait_until(lambda: len(cluster.leader().call("NODES")) == len(cluster.nodes), "all to join")
    with varve.connect(cluster.leader().address, patience=PATIENCE) as db:
        keys = list(ROWS)
        for first in range(0, len(keys), 500):
            db.commit(ops.put(key, ROWS[key]) for key in keys[first : first + 500])
    cluster.checkpoint()


def owners(node):
    """Waits until `node` gives every range an owner, and gives a function from key to address."""

    def whole_map():
        _, ranges, slots = node.call("OWNERS")
        return ranges and all(owner for _, owner in ranges) and (ranges, slots)

    ranges, slots = wait_until(whole_map, "an owner for every range")
    first_keys = [key for key, _ in ranges]
    assert first_keys == sorted(first_keys)
    assert first_keys[0] == b""
    assert slots[zlib.crc32(b"any key") % len(slots)]
    return lambda key: ranges[bisect.bisect_right(first_keys, key) - 1][1].decode()


def reads_at(node):
    return node.call("INFO", "commandstats").get("cmdstat_getat", {}).get("calls", 0)


def test_reads_go_to_owners_and_a_frozen_or_dead_one_costs_only_time(start_cluster):
    cluster = start_cluster(4, lease=STEADY_LEASE, **SMALL_DISK)
    load(cluster)
    leader, followers = cluster.leader(), cluster.followers()
    owner_of = owners(followers[0])
    assert {owner_of(key) for key in ROWS} == {node.address for node in followers}
    assert [node[2] for node in leader.call("OWNERS")[0]] == [b"follower"] * 3

    def reads_only_at_owners(key):
        owner = next(node for node in followers if node.address == owner_of(key))
        with varve.connect(leader.address, patience=PATIENCE) as db:
            before = reads_at(owner)
            assert db.get(key).value == ROWS[key]
            return reads_at(owner) > before and db.info()["varve_role"] == "follower"

    # A node that is slow just then is rightly passed over.
    for key in SOME_KEYS[::40]:
        wait_until(lambda key=key: reads_only_at_owners(key), "a read at its key's owner")
    with varve.connect(leader.address, patience=PATIENCE, route=False) as db:
        assert db.info()["varve_name"] == leader.name

    with varve.connect(followers[0].address, patience=PATIENCE) as db, db.snapshot() as past:
        followers[1].pause()
        assert all(past.get(key).value == ROWS[key] for key in SOME_KEYS)
        followers[1].resume()
        followers[2].kill()
        assert all(db.get(key).value == ROWS[key] for key in SOME_KEYS)

    exported = run("export", "--node", leader.address).stdout.splitlines()
    assert [json.loads(line)["key"].encode() for line in exported] == list(ROWS)


@needs_previous
def test_ranges_begin_only_once_every_node_is_upgraded(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), nodes=0)
    old = add_previous(cluster, never_lead=True, wait=False, **SMALL_DISK)
    new = [cluster.add_node(**SMALL_DISK) for _ in range(2)]
    old.wait_until_ready()

    def read_everywhere():
        for node in cluster.nodes:
            with varve.connect(node.address, patience=PATIENCE) as db:
                assert [row.value for row in db.get_many(SOME_KEYS)] == [ROWS[k] for k in SOME_KEYS]

    load(cluster)
    assert new[0].call("OWNERS")[1:] == [[], []]
    read_everywhere()

    restart(old, BINARY)
    wait_until(lambda: cluster.checkpoint() and new[0].call("OWNERS")[1], "ranges")
    read_everywhere()

    # The previous release opens a manifest that has ranges.
    restart(old, PREVIOUS)
    read_everywhere()
    wait_until(lambda: cluster.checkpoint() and not new[0].call("OWNERS")[1], "ranges to end")
