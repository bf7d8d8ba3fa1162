"""Deputies vouch for fresh reads in the store's place."""

import json
import shutil
import subprocess
import tempfile
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import STEADY_LEASE, varve, wait_until
from images import on_image, with_image


class Panel:
    """A cluster's leader and its two deputies, once the log names them and all of them run."""

    def __init__(self, cluster, among=None):
        nodes = {node.name: node for node in among or cluster.nodes if node.running}

        def named():
            leader = cluster.leader(list(nodes.values()))
            names = leader.info()["varve_deputies"].split(",")
            return set(names) <= nodes.keys() and (leader, [nodes[name] for name in names])

        self.leader, self.deputies = wait_until(named, "deputies")
        self.members = [self.leader, *self.deputies]
        self.others = [node for node in nodes.values() if node not in self.members]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(5, deputies=2)


def wait_for_value(node, value):
    def read():
        try:
            return node.call("GET", "k")
        except redis.ResponseError:
            return None

    assert wait_until(read, "a fresh read") == value


def test_the_setting_decides_what_fresh_reads_wait_for(start_cluster):
    cluster = start_cluster(lease=STEADY_LEASE, deputies=0)
    node = cluster.follower()
    assert node.client().config_get("deputies") == {"deputies": "0"}
    assert node.info()["varve_read_proof"] == "store"
    assert not (node.cache_dir / "ledger").exists()
    with pytest.raises(redis.ResponseError, match="deputies must be from 0 to 6"):
        node.call("CONFIG", "SET", "deputies", "7")
    for count, proof in ((2, "deputies"), (0, "store")):
        node.call("CONFIG", "SET", "deputies", count)
        wait_until(lambda proof=proof: node.info()["varve_read_proof"] == proof, proof)
        assert node.call("SET", "k", count)
    assert cluster.leader().info()["varve_vouches"] > 0


def notes(node):
    return json.loads(varve("status", "--json", "--node", node.address, check=False).stdout)[
        "notes"
    ]


def test_status_says_what_slows_fresh_reads(start_cluster):
    cluster = start_cluster(2, deputies=2, lease=STEADY_LEASE, store_delay="20ms")
    node = cluster.follower()
    status = varve("status", "--node", node.address)
    assert "no deputies sit. That takes 3 nodes" in status.stderr
    assert (node.info()["varve_read_proof"], node.info()["varve_commit_proof"]) == ("store",) * 2

    cluster.add_node(store_delay="20ms")
    wait_until(lambda: node.info()["varve_read_proof"] == "deputies", "deputies")
    assert notes(node) == []

    done = threading.Event()

    def write():
        client = cluster.leader().client()
        while not done.is_set():
            client.execute_command(
                "PUT", "k", "v", "NOTAFTER", client.execute_command("NOW") + 3_000_000
            )

    def is_slowed():
        node.call("GET", "k")
        info = node.info()
        return (info["varve_read_proof"], info["varve_reads_slowed_by"]) == ("store", "notafter")

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            wait_until(is_slowed, "reads that wait for the store")
            wait_until(lambda: is_slowed() and "NOTAFTER" in "".join(notes(node)), "a note")
        finally:
            done.set()
        writing.result()
    wait_until(
        lambda: not is_slowed() and node.info()["varve_read_proof"] == "deputies", "deputies"
    )


def test_a_panel_outlives_the_loss_of_its_leaders_zone(start_cluster):
    cluster = start_cluster(4, deputies=2, zone="a")
    far = cluster.add_node(zone="b")
    assert far.info()["varve_zone"] == "b"
    wait_until(lambda: far in Panel(cluster).members, "a seat in each zone")
    far.call("SET", "k", "old")
    lost = [node for node in cluster.nodes if node is not far]
    for node in lost:
        node.pause()
    for node in lost:
        node.kill()
    wait_for_value(far, b"old")


def test_fresh_reads_outlast_a_stall_of_the_store(start_cluster, proxy, proxied_store):
    cluster = start_cluster(4, store=proxied_store)
    cluster.leader().call("CONFIG", "SET", "deputies", 2)
    panel = Panel(cluster)
    panel.leader.call("SET", "k", "old")
    epoch = panel.leader.info()["varve_epoch"]
    store_is_back = threading.Event()
    proxy.intercept = lambda *_: store_is_back.wait() and None
    try:
        # Each takes a request's whole time, so together they outlast a leader without deputies.
        for _ in range(3):
            with pytest.raises(redis.ResponseError):
                panel.others[0].client().set("other", "value")
            assert [node.call("GET", "k") for node in cluster.nodes] == [b"old"] * 4
            assert (panel.leader.info()["varve_role"], panel.leader.info()["varve_epoch"]) == (
                "leader",
                epoch,
            )
    finally:
        store_is_back.set()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_deputy_is_replaced(cluster, fault):
    panel = Panel(cluster)
    lost = panel.deputies[0]
    getattr(lost, fault)()
    panel.others[0].call("SET", "k", "new")
    assert panel.others[1].call("GET", "k") == b"new"
    Panel(cluster, among=[node for node in cluster.nodes if node is not lost])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_one_deputy_is_enough_for_a_failover(cluster, fault):
    panel = Panel(cluster)
    panel.leader.call("SET", "k", "old")
    for node in panel.members[:2]:
        getattr(node, fault)()
    successor = Panel(cluster, among=[panel.deputies[1], *panel.others]).leader
    assert successor.call("GET", "k") == b"old"
    successor.call("SET", "k", "new")
    if fault == "pause":
        for node in panel.members[:2]:
            node.resume()
            wait_for_value(node, b"new")


def test_a_restart_of_everything_needs_nobody(cluster):
    panel = Panel(cluster)
    panel.leader.call("SET", "k", "old")
    # Not even if their ledgers were deleted while they ran.
    ledgers = [node.cache_dir / "ledger" for node in panel.members]
    for ledger in ledgers:
        ledger.unlink()
    wait_until(lambda: all(path.exists() and path.read_text() for path in ledgers), "new ledgers")
    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start(wait=False)
    for node in cluster.nodes:
        node.wait_until_ready()
        assert node.call("GET", "k") == b"old"


def test_only_an_operator_takes_over_from_a_panel_that_is_gone(cluster):
    panel = Panel(cluster)
    panel.leader.call("SET", "k", "old")
    refused = varve("takeover", "--store", cluster.store, check=False)
    assert (refused.returncode, "still writing" in refused.stderr) == (2, True)

    panel = Panel(cluster)
    for node in panel.members:
        node.pause()
    # A copy of a node's directory does not speak for it.
    copy = cluster.directory / "copy"
    copy.mkdir()
    shutil.copy(panel.deputies[0].cache_dir / "ledger", copy)
    stranger = cluster.add_node(wait=False, cache_dir=copy)
    for node in (*panel.others, stranger):
        wait_until(lambda node=node: "run `varve takeover`" in node.log(), "a line in the log")
    status = varve("status", "--node", panel.others[0].address, check=False)
    assert (status.returncode, "run `varve takeover`" in status.stderr) == (1, True)

    for node in panel.members:
        node.kill()
    assert panel.leader.name in varve("takeover", "--store", cluster.store).stdout
    wait_for_value(stranger, b"old")
    assert panel.others[0].call("SET", "k", "new")


def test_an_image_of_a_live_members_disk_allows_no_stale_read(
    start_cluster, proxy, proxied_store, tmp_path
):
    disk, image, point = (tmp_path / name for name in ("disk", "image", "point"))
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", disk, "64M"], check=True)
    on_image(disk, point, "--version")
    cluster = start_cluster(1, store=proxied_store)
    cache = {"cache_dir": point / "cache", "cache_disk": "16MiB"}
    cluster.add_node(prefix=with_image(disk, point), **cache)
    cluster.leader().call("CONFIG", "SET", "deputies", 1)
    panel = Panel(cluster)
    panel.leader.call("SET", "k", "old")
    for node in panel.members:
        node.pause()
    shutil.copy(disk, image)
    stranger = cluster.add_node(wait=False, prefix=with_image(image, point), **cache)
    # The leader's disk is not back.
    wait_until(lambda: "run `varve takeover`" in stranger.log(), "a line in the log")
    assert "claimed epoch" not in stranger.log()
    varve("takeover", "--store", cluster.store, timeout=120)
    wait_until(lambda: "leads epoch" in stranger.log(), "a new leader", timeout=120)
    stranger.wait_until_ready()
    wait_until(lambda: stranger.call("SET", "k", "new"), "a write")
    stranger.kill()

    store_is_back = threading.Event()
    proxy.intercept = lambda *_: store_is_back.wait() and None
    try:
        for node in panel.members:
            node.resume()
        with pytest.raises(redis.ResponseError, match="LAGGING"):
            panel.leader.client().get("k")
    finally:
        store_is_back.set()
    wait_for_value(panel.leader, b"new")


def test_a_new_cluster_has_deputies_only_on_s3(start_cluster, minio, tmp_path):
    for store, options, count in (
        (tmp_path / "store", [], "0"),
        (f"{minio}/{uuid.uuid4().hex}", [], "2"),
        (f"{minio}/{uuid.uuid4().hex}", ["--deputies", 0], "0"),
    ):
        varve("init", "--store", store, *options)
        varve("init", "--store", store, "--if-needed")
        node = start_cluster(1, store=str(store)).nodes[0]
        assert node.client().config_get("deputies") == {"deputies": count}


@pytest.mark.parametrize("nodes", [1, 2])
def test_new_nodes_succeed_a_cluster_that_was_too_small_for_a_panel(start_cluster, nodes):
    expect_new_disks_to_do(start_cluster(nodes, deputies=2))


def test_new_nodes_succeed_nodes_whose_disks_could_not_last(start_cluster):
    cluster = start_cluster(0, deputies=2)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        for index in range(3):
            cluster.add_node(cache_dir=f"{memory}/{index}", cache_disk=0)
        wait_until(lambda: "use a volume" in cluster.follower().log(), "a refusal to serve")
        expect_new_disks_to_do(cluster)


def expect_new_disks_to_do(cluster):
    cluster.leader().call("SET", "k", "old")
    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
    assert cluster.add_node().call("GET", "k") == b"old"


def test_a_cluster_without_deputies_needs_no_takeover(start_cluster):
    cluster = start_cluster(1)
    assert "need no takeover" in varve("takeover", "--store", cluster.store).stdout
    assert cluster.leader().info()["varve_epoch"] == 1
