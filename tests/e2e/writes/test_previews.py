"""Followers stage large records before the leader confirms them (F14)."""

from harness import wait_until
from previous_release import PREVIOUS, add_previous, needs_previous, start_previous


class Commits:
    """Commits that each give all the keys one new value. Large values would bypass the log."""

    def __init__(self, keys, key_bytes):
        self.keys = [b"%0*d" % (key_bytes, number) for number in range(keys)]
        self.history = []

    def add(self, node):
        value = b"%d" % len(self.history)
        ops = [word for key in self.keys for word in ("PUT", key, value)]
        command = ("COMMIT", "TOKEN", len(self.history), *ops)
        self.history.append([wait_until(lambda: node.call(*command), "a commit"), value])

    def expect_at(self, node):
        version, value = self.history[-1]
        _, rows = wait_until(lambda: node.call("GETAT", "LATEST", *self.keys), "a fresh read")
        assert rows == [[value, version]] * len(self.keys)
        for key in self.keys[0], self.keys[-1]:
            assert wait_until(lambda key=key: node.call("HISTORY", key)) == self.history[::-1]

    def add_until_staged(self, leader, follower):
        """Only a follower that has just had a fresh read asks for previews."""
        before = follower.info()["varve_staged_records"]

        def is_staged():
            self.add(leader)
            self.expect_at(follower)
            return follower.info()["varve_staged_records"] > before

        wait_until(is_staged, "a staged record")


def test_staged_rows_are_shown_once_across_a_cut_and_a_crash(start_cluster):
    cluster = start_cluster(1, deputies=0)
    leader, follower = cluster.nodes[0], cluster.add_node(never_lead=True)
    commits = Commits(keys=400, key_bytes=300)
    start = wait_until(lambda: leader.call("NOW"))
    commits.add_until_staged(leader, follower)
    cluster.checkpoint()
    commits.add_until_staged(leader, follower)
    leader.restart()
    commits.add_until_staged(leader, follower)

    changes = []

    def has_all_changes():
        nonlocal start
        start, page = follower.call("CHANGES", start, "PREFIX", commits.keys[0])
        changes.extend([version, value] for _, value, version in page)
        return start >= commits.history[-1][0]

    wait_until(has_all_changes, "the last change")
    assert changes == commits.history


@needs_previous
def test_previous_release_reads_larger_records_than_it_writes(start_cluster, new_store):
    cluster = start_previous(
        start_cluster, new_store(), nodes=0, deputies=0, checkpoint_interval="1h"
    )
    leader, follower = cluster.add_node(), cluster.add_node(never_lead=True)
    old = add_previous(cluster, never_lead=True)
    commits = Commits(keys=3000, key_bytes=1000)
    commits.add_until_staged(leader, follower)
    commits.expect_at(old)

    # With no handover, so that the records are read back from the store.
    leader.interrupt()
    leader.binary = PREVIOUS
    leader.start()
    commits.expect_at(leader)
    commits.add(leader)
    commits.expect_at(follower)
