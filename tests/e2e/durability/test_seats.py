"""With `durability deputies`, a successor gets the writes that only the seats' disks hold."""

import contextlib
import itertools
import re
import shutil
import subprocess
import tempfile
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import varve, wait_until
from images import after_a_boot, on_image, with_image

# A panel whose disks may be images is outwaited for 32 s.
LONG_PATIENCE = 180
HALVES = ("tail-0", "tail-1")
BLOCK = 4096


class Seats:
    """Three nodes behind the proxy, which can keep their leader's records from the store."""

    def __init__(self, cluster, proxy):
        self.cluster = cluster
        self.acknowledged = {}
        self.refused = []
        proxy.intercept = self._intercept

    def _intercept(self, method, path):
        is_refused = any(part in path for part in self.refused) and ".seat-" not in path
        return (503, b"") if method == "PUT" and is_refused else None

    def add(self, **options):
        directory = self.cluster.directory / f"log{len(self.cluster.nodes)}"
        return self.cluster.add_node(**{"log_dir": directory, **options})

    def await_panel(self):
        def sits():
            leader = self.cluster.leader()
            leader.call("CONFIG", "SET", "deputies", 2, "durability", "deputies", "lease", "1s")
            return leader.info()["varve_commit_proof"] == "deputies" and leader

        return wait_until(sits, "a durable panel")

    def write(self, node):
        key = uuid.uuid4().hex
        self.acknowledged[key] = [key.encode(), node.call("PUT", key, key)]

    def write_a_tail(self):
        """Gives the leader, once it has acknowledged writes that will never reach the store."""

        def attempt():
            self.refused = []
            leader = self.await_panel()
            folder = f"/log/{leader.info()['varve_epoch']:016x}"
            # Nor may an election begin, which would store them.
            self.refused = [folder, "/epochs/"]
            for _ in range(20):
                self.write(leader)
            return leader

        # On a busy machine a late seat may send the writes to the store, which refuses them.
        return wait_until(attempt, "a tail", timeout=LONG_PATIENCE)

    def kill(self, nodes):
        for node in nodes:
            node.pause()
        for node in nodes:
            node.kill()
        self.refused = self.refused[:1]

    def kill_all(self):
        self.kill(self.cluster.nodes)

    def start_all(self):
        for node in self.cluster.nodes:
            if not node.running:
                node.start(wait=False)

    def expect_nothing_lost(self):
        for node in self.cluster.nodes:
            if not node.running:
                continue
            _, rows = wait_until(
                lambda node=node: node.call("GETAT", "LATEST", *self.acknowledged),
                "a fresh read",
                timeout=LONG_PATIENCE,
            )
            assert dict(zip(self.acknowledged, rows, strict=True)) == self.acknowledged


@pytest.fixture
def no_seats(start_cluster, proxy, proxied_store):
    return Seats(start_cluster(0, store=proxied_store), proxy)


@pytest.fixture
def seats(no_seats):
    for _ in range(3):
        no_seats.add()
    return no_seats


def test_one_live_seat_has_the_tail_whatever_disks_the_others_return_with(seats):
    leader = seats.await_panel()
    old = seats.cluster.directory / "old"
    shutil.copytree(leader.options["log_dir"], old)
    leader = seats.write_a_tail()
    other = next(node for node in seats.cluster.nodes if node is not leader)
    seats.kill([leader, other])
    for node in (leader, other):
        shutil.rmtree(node.options["log_dir"])
    shutil.copytree(old, leader.options["log_dir"])
    seats.expect_nothing_lost()
    seats.start_all()
    seats.expect_nothing_lost()


def test_every_disk_gives_the_tail_though_two_are_old(seats):
    seats.await_panel()
    halves = [node.options["log_dir"] / name for node in seats.cluster.nodes[1:] for name in HALVES]
    old = {half: half.read_bytes() for half in halves}
    seats.write_a_tail()
    seats.kill_all()
    for half, contents in old.items():
        half.write_bytes(contents)
    seats.start_all()
    seats.expect_nothing_lost()
    assert any("the seats hold the log up to" in node.log() for node in seats.cluster.nodes)


def damage_all_but_the_last_group(directory):
    """Each group is a block of 4 KiB here, and the halves have yet to take turns."""
    half = directory / HALVES[0]
    contents = bytearray(half.read_bytes())
    last = len(contents.rstrip(b"\0")) // BLOCK * BLOCK
    for block in range(0, last, BLOCK):
        contents[block + 30] ^= 1
    half.write_bytes(contents)


@pytest.mark.parametrize("old_disks", [1, 3])
def test_no_node_leads_without_the_tail_if_every_disk_is_old_or_damaged(seats, old_disks):
    leader = seats.await_panel()
    directories = [node.options["log_dir"] for node in seats.cluster.nodes]
    halves = [directory / name for directory in directories for name in HALVES]
    old = {half: half.read_bytes() for half in halves[: 2 * old_disks]}
    seats.write(leader)
    seats.cluster.checkpoint()
    seats.write_a_tail()
    seats.kill_all()
    current = {half: half.read_bytes() for half in halves[:2]}
    for half, contents in old.items():
        half.write_bytes(contents)
    for directory in directories[old_disks:]:
        damage_all_but_the_last_group(directory)
    seats.start_all()
    node = seats.cluster.nodes[0]
    wait_until(lambda: "is damaged, or is an old copy" in node.log(), "a refusal in the log")

    node.kill()
    for half, contents in current.items():
        half.write_bytes(contents)
    seats.start_all()
    seats.expect_nothing_lost()


def test_a_power_cut_of_every_seat_under_load_loses_nothing(no_seats, tmp_path):
    """A copy of a mounted file system's image has only what was sent to its disk."""
    seats = no_seats
    disks = [tmp_path / f"disk{index}" for index in range(3)]
    for disk in disks:
        subprocess.run(["mkfs.ext4", "-q", "-I", "256", disk, "96M"], check=True)
        point = disk.with_suffix(".point")
        on_image(disk, point, "--version")
        seats.add(prefix=with_image(disk, point), log_dir=point / "log")
    seats.write_a_tail()
    cut = threading.Event()

    def keep_writing(node):
        client = node.client()
        for number in itertools.takewhile(lambda _: not cut.is_set(), itertools.count()):
            key = f"{node.name}/{number}"
            with contextlib.suppress(redis.RedisError):
                seats.acknowledged[key] = [b"v", client.execute_command("PUT", key, "v")]

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(keep_writing, node) for node in seats.cluster.nodes]
        try:
            wait_until(lambda: len(seats.acknowledged) > 200, "writes")
            for node in seats.cluster.nodes:
                node.pause()
            for disk in disks:
                shutil.copy(disk, disk.with_suffix(".cut"))
        finally:
            cut.set()
            seats.kill_all()
    for writer in writers:
        writer.result()
    for disk, node in zip(disks, seats.cluster.nodes, strict=True):
        mounted = with_image(disk.with_suffix(".cut"), disk.with_suffix(".point"))
        node.prefix = [*after_a_boot(tmp_path, node.name), *mounted]
    seats.start_all()
    seats.expect_nothing_lost()


def test_only_an_operator_gives_up_a_tail(seats):
    seats.write(seats.await_panel())
    [(kept, (_, kept_ts))] = seats.acknowledged.items()
    seats.cluster.checkpoint()
    seats.write_a_tail()
    lost, (_, lost_ts) = seats.acknowledged.popitem()
    seats.kill_all()
    for node in seats.cluster.nodes:
        shutil.rmtree(node.options["log_dir"])
    seats.start_all()
    node = seats.cluster.nodes[0]
    wait_until(lambda: "varve takeover --accept-loss" in node.log(), "a line in the log")
    refused = varve("takeover", "--store", seats.cluster.store, check=False)
    assert (refused.returncode, "--accept-loss" in refused.stderr) == (2, True)

    said = varve("takeover", "--store", seats.cluster.store, "--accept-loss").stdout
    first, last = map(int, re.search(r"from (\d+) to (\d+) is lost", said).groups())
    assert kept_ts < first <= lost_ts <= last
    assert wait_until(lambda: node.call("PUT", "k", "new")) > last
    assert node.call("MGET", kept, lost) == [kept.encode(), None]
    for command in (["GETAT", lost_ts, lost], ["CHANGES", lost_ts], ["PIN", lost_ts, 60]):
        with pytest.raises(redis.ResponseError, match=r"TOOOLD .* were lost"):
            node.call(*command)


def test_a_node_refuses_a_log_directory_that_it_cannot_rely_on(start_cluster, tmp_path):
    def refusal(cluster, directory):
        node = cluster.add_node(wait=False, log_dir=directory)
        assert node.wait_for_exit() == 2
        return node.log()

    cluster = start_cluster(0, deputies=1)
    owner = cluster.add_node(log_dir=tmp_path / "one")
    cluster.add_node(log_dir=tmp_path / "two")
    owner.call("CONFIG", "SET", "durability", "deputies")
    wait_until(lambda: owner.info()["varve_commit_proof"] == "deputies", "a durable panel")
    assert "give each node its own --log-dir" in refusal(cluster, tmp_path / "one")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        assert "use a volume" in refusal(cluster, memory)
    owner.stop()
    assert "belongs to cluster" in refusal(start_cluster(0), tmp_path / "one")
