"""Upgrades from a real build of the previous release, which reads up to format 3."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import varve, wait_until
from previous_release import PREVIOUS, add_previous, needs_previous, restart, start_previous
from rig.nodes import BINARY

pytestmark = needs_previous

TOO_OLD = "is in format 4, and this release reads up to format 3"
PASSING_ERRORS = ("NOLEADER", "LAGGING", "UNKNOWN", "OVERLOADED")


class Counters:
    """Each thread counts up a key of its own, on all nodes in turn. It sends each write until
    it is answered, under one token, and reads the key back on the next node. So a write that is
    lost or doubled, or a read that is stale, gives a wrong number or a CONFLICT."""

    def __init__(self, cluster, threads=6):
        self.counts = [0] * threads
        self._nodes = list(cluster.nodes)
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(threads)
        self._runs = [self._pool.submit(self._count, index) for index in range(threads)]

    def wait_for_progress(self):
        goal = max(self.counts) + 20

        def reached():
            assert not [run.result() for run in self._runs if run.done()]
            return min(self.counts) >= goal

        wait_until(reached, "every counter to advance")

    def close(self):
        self._stop.set()
        self._pool.shutdown()
        for run in self._runs:
            run.result()

    def _count(self, index):
        clients = [node.client() for node in self._nodes]
        key = f"counter/{index}"

        def ask_next_node(*command):
            clients.append(clients.pop(0))
            try:
                return [clients[0].execute_command(*command)]
            except redis.ResponseError as error:
                if not str(error).startswith(PASSING_ERRORS):
                    raise AssertionError(command) from error
                raise

        def ask(*command):
            return wait_until(lambda: ask_next_node(*command), command)[0]

        while not self._stop.is_set():
            count = self.counts[index] + 1
            row = f"row/{index}/{count}"
            ask("COMMIT", "TOKEN", row, "PUT", key, count, "INSERT", row, "v" * 500)
            assert ask("GET", key) == b"%d" % count
            self.counts[index] = count


def formats(node):
    """What each node says the cluster's format is, and the newest that it reads."""
    report = json.loads(varve("status", "--json", "--node", node.address, check=False).stdout)
    return [(entry["format"], entry["newest_format"]) for entry in report["nodes"]]


def lead_and_checkpoint(cluster, node):
    wait_until(lambda: node.call("STEPDOWN", node.name))
    cluster.checkpoint()


@pytest.mark.parametrize("deputies", [0, 2])
def test_upgrade_rolls_forth_and_back_under_load_and_is_then_confirmed(
    start_cluster, new_store, deputies
):
    cluster = start_previous(
        start_cluster, new_store(), checkpoint_interval="1s", deputies=deputies
    )
    first, second, last = cluster.nodes
    with contextlib.closing(Counters(cluster)) as load:

        def roll(nodes, binary):
            for node in nodes:
                restart(node, binary)
                load.wait_for_progress()

        roll([first, second], BINARY)
        # Each release leads the other, and adopts its checkpoints.
        for leader in (first, last, second):
            lead_and_checkpoint(cluster, leader)
            load.wait_for_progress()

        roll([last], BINARY)
        cluster.checkpoint()
        wait_until(lambda: formats(first) == [(3, 4)] * 3)
        roll(cluster.nodes, PREVIOUS)
        wait_until(lambda: formats(first) == [(3, 3)] * 3)

        roll(cluster.nodes, BINARY)
        assert cluster.follower().call("UPGRADE", 4) == b"OK"
        load.wait_for_progress()
        wait_until(lambda: formats(first) == [(4, 4)] * 3)

    for node in cluster.nodes:
        node.kill()
    varve("verify", "--store", cluster.store)
    first.start()
    assert first.info()["varve_format"] == 4
    assert first.digest()[0] == len(load.counts) + sum(load.counts)


def test_format_rises_only_to_one_that_every_node_reads(start_cluster, new_store):
    cluster = start_previous(start_cluster, new_store(), nodes=2)
    new, old = cluster.nodes
    restart(new, BINARY)
    for leader in (new, old):
        wait_until(lambda leader=leader: leader.call("STEPDOWN", leader.name))
        with pytest.raises(redis.ResponseError, match=f"{old.name} reads up to format 3, not 4"):
            new.call("UPGRADE", 4)
    assert "3 (reads 4)" in varve("status", "--node", new.address, check=False).stdout
    assert new.call("UPGRADE", 3) == b"OK"

    restart(old, BINARY)
    for _ in range(2):
        assert new.call("UPGRADE", 4) == b"OK"
    refusals = {3: "cannot go back", 5: "not 5", 260: "1 to 255", 0: "1 to 255", "next": "integer"}
    for number, reason in refusals.items():
        with pytest.raises(redis.ResponseError, match=reason):
            new.call("UPGRADE", number)


@pytest.mark.parametrize("finds_it_in", ["log", "checkpoint"])
def test_node_that_missed_the_upgrade_stops_and_says_why(start_cluster, new_store, finds_it_in):
    cluster = start_previous(start_cluster, new_store(), checkpoint_interval="1h")
    new, stopped, paused = cluster.nodes
    restart(new, BINARY)
    lead_and_checkpoint(cluster, new)
    stopped.stop()
    paused.pause()
    wait_until(lambda: new.call("UPGRADE", 4), "the leader to forget the silent nodes")
    if finds_it_in == "checkpoint":
        for _ in range(3):
            new.call("CHECKPOINT")

    paused.resume()
    stopped.start(wait=False)
    for node in (paused, stopped):
        assert node.wait_for_exit() == 2
        assert TOO_OLD in node.log()
    verified = varve("verify", "--store", cluster.store, check=False, executable=PREVIOUS)
    assert verified.returncode == 2
    assert TOO_OLD in verified.stderr
    wait_until(lambda: new.call("SET", "after", 1))


def test_new_cluster_starts_in_the_newest_format(lone):
    assert formats(lone) == [(4, 4)]


def test_backup_by_this_release_is_restored_after_going_back(start_cluster, new_store):
    node = start_previous(start_cluster, new_store(), nodes=1).nodes[0]
    backups, store = new_store(), new_store()
    restart(node, BINARY)
    node.call("SET", "key", "value")
    varve("backup", "--node", node.address, "--to", backups)
    varve("restore", "--from", backups, "--store", store, executable=PREVIOUS)
    assert add_previous(start_cluster(0, store=store)).call("GET", "key") == b"value"


def test_first_backup_after_the_upgrade_shuts_older_tools_out(start_cluster, new_store):
    node, backups = start_previous(start_cluster, new_store(), nodes=1).nodes[0], new_store()
    backup = ("backup", "--node", node.address, "--to", backups)
    varve(*backup, executable=PREVIOUS)
    restart(node, BINARY)
    wait_until(lambda: node.call("UPGRADE", 4))
    node.call("SET", "key", "value")
    varve(*backup)
    for command in backup, ("restore", "--from", backups, "--store", new_store()):
        refused = varve(*command, executable=PREVIOUS, check=False)
        assert (refused.returncode, TOO_OLD in refused.stderr) == (2, True), refused

    store = new_store()
    varve("restore", "--from", backups, "--store", store)
    restored = start_cluster(1, store=store).leader()
    assert (restored.call("GET", "key"), formats(restored)) == (b"value", [(4, 4)])
