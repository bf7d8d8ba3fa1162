"""A node works only in the store that it started on, and only with nodes on that same store."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import redis
from availability.test_deputies import Panel
from harness import PATIENCE, varve, wait_until
from images import after_a_boot, on_image, with_image
from minio_server import BUCKET, running_minio


@pytest.fixture
def store(tmp_path):
    """A directory whatever VARVE_TEST_STORE says, since these tests move its files."""
    varve("init", "--store", tmp_path / "store", "--checkpoint-interval=1s", "--lease=1s")
    return tmp_path / "store"


def contents(folder):
    return {path for path in folder.rglob("*") if path.is_file() and ".tmp" not in path.parts}


def empty(folder):
    for path in folder.iterdir():
        path.rename(folder.parent / f"lost-{path.name}")


def expect_exit(node, words):
    code = node.wait_for_exit(PATIENCE / 3)
    assert (code != 0, words in node.log()) == (True, True), node.log()


def is_acknowledged(node, *command):
    with contextlib.suppress(redis.RedisError):
        return node.call(*command)
    return False


@pytest.mark.parametrize("replacement", ["restore", "init"])
def test_nodes_that_outlive_their_store_leave_its_replacement_alone(
    start_cluster, store, tmp_path, replacement
):
    old = start_cluster(nodes=2, store=store)
    old.leader().call("SET", "k", "backed up")
    varve("backup", "--node", old.leader().address, "--to", tmp_path / "backups")
    old.checkpoint()
    for node in old.nodes:
        node.pause()
    empty(store)
    source = ["--from", tmp_path / "backups"] if replacement == "restore" else []
    varve(replacement, *source, "--store", store)
    new = start_cluster(nodes=1, store=store).nodes[0]
    new.call("SET", "new", "acknowledged")
    new.kill()  # Or it would collect its own objects.
    before = contents(store)

    for node in old.nodes:
        node.resume()
        assert not is_acknowledged(node, "SET", "old", "lost")
        expect_exit(node, "the store has been replaced")
    assert before <= contents(store)
    new.start()
    assert new.call("MGET", "k", "new") == [b"backed up" if source else None, b"acknowledged"]
    new.stop()
    varve("verify", "--store", store)


@pytest.mark.parametrize("replaced", [False, True])
def test_leader_acknowledges_nothing_once_the_id_is_not_its_own(
    start_cluster, store, tmp_path, replaced
):
    node = start_cluster(nodes=1, store=store).nodes[0]
    varve("init", "--store", tmp_path / "other")
    node.call("SET", "k", "1")
    if replaced:
        (tmp_path / "other" / "cluster").replace(store / "cluster")
    else:
        (store / "cluster").unlink()
    assert not is_acknowledged(node, "SET", "k", "2")
    expect_exit(node, "replaced" if replaced else "emptied")


@pytest.mark.parametrize("folder", ["reserve", "complaints"])
def test_nested_store_is_left_alone(start_cluster, store, folder):
    nested = store / folder / "nested"
    varve("init", "--store", nested)
    # The leader deletes these with all else that it takes for its own.
    bait = store / "complaints" / f"{1:016x}-{1:016x}-{1:016x}-gone"
    surplus = [store / "reserve" / f"{number:016x}" for number in (1, 2)]
    for path in bait, *surplus:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    for path in surplus:
        os.truncate(path, 1 << 30)
    before = contents(nested)
    node = start_cluster(nodes=1, store=store).nodes[0]
    node.call("CONFIG", "SET", "checkpoint-interval", "100ms")
    wait_until(lambda: not bait.exists(), "the old complaint to go")
    wait_until(lambda: not all(path.exists() for path in surplus), "the reserve to shrink")
    node.stop()
    assert contents(nested) == before


def copy_while_paused(node, store, copy):
    node.pause()
    shutil.copytree(store, copy)
    node.resume()


def test_node_on_a_copy_does_not_join_the_original(start_cluster, store, tmp_path):
    cluster = start_cluster(nodes=1, store=store)
    original = cluster.nodes[0]
    # So long that the copy's node meets this leader before it could take the lead itself.
    original.call("CONFIG", "SET", "lease", "30s")
    original.call("SET", "k", "real")
    copy_while_paused(original, store, tmp_path / "copy")
    staging = cluster.add_node(wait=False, store=tmp_path / "copy")
    expect_exit(staging, "uses another store")
    assert len(original.call("NODES")) == 1
    assert cluster.add_node().call("GET", "k") == b"real"


def test_node_on_a_copy_does_not_lead_if_the_original_is_silent(start_cluster, store, tmp_path):
    cluster = start_cluster(nodes=1, store=store)
    original = cluster.nodes[0]
    original.call("SET", "k", "real")
    original.call("CHECKPOINT")
    original.pause()
    shutil.copytree(store, tmp_path / "copy")
    staging = cluster.add_node(wait=False, store=tmp_path / "copy")
    expect_exit(staging, "--store-has-moved")
    assert "claimed" not in staging.log()

    original.kill()
    varve("takeover", "--store-has-moved", "--store", tmp_path / "copy")
    staging.start()
    assert staging.call("GET", "k") == b"real"


@pytest.mark.parametrize("tool", ["takeover", "takeover --store-is-whole", "upgrade --through {}"])
def test_no_tool_accepts_a_copy_unless_told_of_a_move(start_cluster, store, tmp_path, tool):
    cluster, copy = start_cluster(nodes=3, store=store), tmp_path / "copy"
    cluster.leader().call("CONFIG", "SET", "deputies", 2)
    written = Panel(cluster).leader.call("PUT", "k", "real")
    for node in cluster.nodes:
        node.kill()
    shutil.copytree(store, copy)
    before = contents(copy)
    refused = varve(*tool.format(written).split(), "--store", copy, check=False, timeout=120)
    assert (refused.returncode, "--store-has-moved" in refused.stderr) == (2, True), refused
    assert contents(copy) == before
    expect_exit(cluster.add_node(wait=False, store=copy), "uses another store")


def test_node_on_a_copy_at_the_same_address_does_not_lead(start_cluster, store, tmp_path):
    """As in a second container of the same name, whose volume is mounted at the same path."""
    cluster = start_cluster(nodes=1, store=store)
    cluster.leader().call("SET", "k", "real")
    cluster.leader().stop()
    shutil.copytree(store.rename(tmp_path / "original"), store)
    staging = cluster.add_node(wait=False)
    expect_exit(staging, "--store-has-moved")
    assert "claimed" not in staging.log()
    assert start_cluster(1, store=tmp_path / "original").leader().call("GET", "k") == b"real"


def test_node_on_a_copy_under_another_prefix_does_not_lead(start_cluster, tmp_path):
    bucket = tmp_path / "data" / BUCKET
    bucket.mkdir(parents=True)
    with running_minio(tmp_path, "data"):
        varve("init", "--store", f"s3://{BUCKET}/original")
        cluster = start_cluster(nodes=1, store=f"s3://{BUCKET}/original")
        cluster.leader().call("CHECKPOINT")
        cluster.leader().kill()
        # MinIO may still be finishing a delete.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(bucket / "original", bucket / "copy")
        expect_exit(cluster.add_node(wait=False, store=f"s3://{BUCKET}/copy"), "--store-has-moved")


def test_node_on_a_copy_of_a_new_bucket_store_does_not_lead(start_cluster, tmp_path):
    bucket = tmp_path / "data" / BUCKET
    bucket.mkdir(parents=True)
    with running_minio(tmp_path, "data"):
        varve("init", "--store", f"s3://{BUCKET}/original")
        shutil.copytree(bucket / "original", bucket / "copy")
        cluster = start_cluster(nodes=0, store=f"s3://{BUCKET}/original")
        expect_exit(cluster.add_node(wait=False, store=f"s3://{BUCKET}/copy"), "--store-has-moved")
        node = cluster.add_node()
        wait_until(lambda: node.call("SET", "k", "original"))
        node.stop()


class ForkError(Exception):
    """A fresh read at one node lacks what another of its cluster has acknowledged."""


def expect_one_cluster(nodes):
    writer, reader = nodes
    wait_until(lambda: writer.call("PUT", "key", "value"))
    if wait_until(lambda: reader.call("MGET", "key")) != [b"value"]:
        raise ForkError


def test_a_stopped_cluster_and_its_copy_do_not_both_take_writes(start_cluster, store, tmp_path):
    cluster = start_cluster(nodes=1, store=store)
    original = cluster.leader()
    original.call("SET", "k", "real")
    original.stop()
    shutil.copytree(store, tmp_path / "copy")
    staging = cluster.add_node(wait=False, store=tmp_path / "copy")
    expect_exit(staging, "--store-has-moved")
    assert "claimed" not in staging.log()
    original.start()
    assert original.call("GET", "k") == b"real"


@pytest.mark.parametrize("maker", ["init", "restore", "takeover"])
def test_node_on_a_copy_from_before_the_first_leader_does_not_lead(
    start_cluster, store, tmp_path, maker
):
    original, copy, backups = store, tmp_path / "copy", tmp_path / "backups"
    if maker != "init":
        node = start_cluster(nodes=1, store=store).leader()
        varve("backup", "--node", node.address, "--to", backups)
        node.stop()
        original = tmp_path / "original"
    if maker == "restore":
        varve("restore", "--from", backups, "--store", original)
    elif maker == "takeover":
        varve("takeover", "--store-has-moved", "--store", shutil.copytree(store, original))
    shutil.copytree(original, copy)

    cluster = start_cluster(nodes=0, store=original)
    staging = cluster.add_node(wait=False, store=copy)
    expect_exit(staging, "--store-has-moved")
    assert "claimed" not in staging.log()
    assert varve("takeover", "--store-is-whole", "--store", copy, check=False).returncode == 2
    node = cluster.add_node()
    wait_until(lambda: node.call("SET", "k", "original"))

    node.stop()
    varve("takeover", "--store-has-moved", "--store", copy)
    staging.start()
    wait_until(lambda: staging.call("SET", "k", "moved"))


def cut_back_to_first_record(node, store):
    """Lets the node lead once more, and then leaves only its epoch's first record in the store."""
    before = shutil.copytree(store, store.with_name("before"))
    old_epochs = {path.name for path in store.glob("log/*")}
    node.options["store_delay"] = "100ms"  # It is then far from collecting that record.
    node.start(wait=False)
    records = wait_until(
        lambda: [path for path in store.glob("log/*/*") if path.parent.name not in old_epochs]
    )
    node.kill()
    kept = {min(records), *store.glob("epochs/*")}
    for path in contents(store) - kept:
        if not (before / path.relative_to(store)).exists():
            path.unlink()
    for path in contents(before):
        if not (place := store / path.relative_to(before)).exists():
            place.parent.mkdir(exist_ok=True)
            shutil.copy(path, place)


def test_node_on_a_copy_from_just_after_an_election_does_not_lead(start_cluster, store, tmp_path):
    cluster = start_cluster(nodes=1, store=store)
    cluster.leader().call("CHECKPOINT")
    cluster.leader().kill()
    cut_back_to_first_record(cluster.nodes[0], store)
    shutil.copytree(store, tmp_path / "copy")
    expect_exit(cluster.add_node(wait=False, store=tmp_path / "copy"), "--store-has-moved")
    original = cluster.add_node()
    wait_until(lambda: original.call("SET", "k", "real"))


def test_a_move_outlasts_the_death_of_the_first_leader_after_it(start_cluster, store, tmp_path):
    node = start_cluster(nodes=1, store=store).leader()
    node.call("SET", "k", "real")
    node.stop()
    moved = shutil.copytree(store, tmp_path / "moved")
    varve("takeover", "--store-has-moved", "--store", moved)
    node.options["store"] = moved
    cut_back_to_first_record(node, moved)
    assert start_cluster(nodes=3, store=moved).leader().call("GET", "k") == b"real"


def test_node_waits_until_the_store_shows_its_place(start_cluster, proxy, proxied_store):
    empty_listing = 200, b"<ListBucketResult/>"
    proxy.intercept = lambda _, path: empty_listing if "cluste&" in f"{path}&" else None
    node = start_cluster(nodes=0, store=proxied_store).add_node(wait=False)
    wait_until(lambda: "cannot tell it from a copy" in node.log() or "claimed" in node.log())
    assert "claimed" not in node.log()
    proxy.intercept = lambda *_: None
    wait_until(lambda: node.call("SET", "k", "real"))


@pytest.mark.xfail(raises=ForkError, reason="the image looks like the disk after a reboot")
def test_a_cluster_and_an_image_of_its_disk_do_not_both_take_writes(start_cluster, tmp_path):
    disk, image, point = (tmp_path / name for name in ("disk", "image", "point"))
    subprocess.run(["mkfs.ext4", "-q", disk, "256M"], check=True)
    on_image(disk, point, "init", "--store", point / "store")
    cluster = start_cluster(nodes=0, store=point / "store")
    original = cluster.add_node(prefix=with_image(disk, point))
    wait_until(lambda: original.call("CHECKPOINT"))
    original.pause()
    subprocess.run(["sync", "-f", f"/proc/{original.process.pid}/root{point}"], check=True)
    subprocess.run(["cp", disk, image], check=True)
    cluster.add_node(prefix=with_image(image, point))
    original.resume()
    expect_one_cluster(cluster.nodes)


def test_a_cluster_and_its_hard_linked_copy_do_not_both_take_writes(start_cluster, store, tmp_path):
    cluster = start_cluster(nodes=1, store=store)
    original = cluster.leader()
    original.stop()
    shutil.copytree(store, tmp_path / "copy", copy_function=os.link)
    staging = cluster.add_node(wait=False, store=tmp_path / "copy")
    expect_exit(staging, "--store-has-moved")


def test_node_on_a_new_volume_with_the_same_inodes_does_not_lead(start_cluster, store, tmp_path):
    real, copy, point = (tmp_path / name for name in ("real", "copy", "point"))

    def fill(volume, *reading):
        subprocess.run(["mkfs.ext4", "-q", volume, "256M"], check=True)
        on_image(volume, point, "--version")
        script = (
            f"cp -a {store}/cluster {point} && cp -an {store}/. {point} && ls -i {point}/cluster"
        )
        command = [*reading, *with_image(volume, point), "sh", "-c", script]
        return subprocess.run(command, check=True, capture_output=True).stdout.split()[-2]

    inode = fill(real)
    assert on_image(real, point, "takeover", "--store", point, "--store-has-moved").returncode == 0
    assert fill(copy, *with_image(real, store)) == inode
    cluster = start_cluster(nodes=0, store=point)
    expect_exit(cluster.add_node(wait=False, prefix=with_image(copy, point)), "--store-has-moved")
    original = cluster.add_node(prefix=with_image(real, point))
    wait_until(lambda: original.call("SET", "k", "real"))


def in_a_container(name):
    return ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh"]


def under_another_name(tmp_path):
    library, source = tmp_path / "other_name.so", Path(__file__).with_name("other_name.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    return ["env", f"LD_PRELOAD={library}"]


def skip_unless_it_runs(prefix):
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("cannot make a namespace here")


def test_node_on_an_image_on_another_machine_does_not_lead(start_cluster, tmp_path):
    if Path("/proc/self/ns/uts").stat().st_ino != 0xEFFFFFFE:
        pytest.skip("a container cannot tell its machine")
    disk, image, point = (tmp_path / name for name in ("disk", "image", "point"))
    subprocess.run(["mkfs.ext4", "-q", disk, "256M"], check=True)
    on_image(disk, point, "init", "--store", point / "store")
    elsewhere = [*after_a_boot(tmp_path, "second"), *under_another_name(tmp_path)]
    skip_unless_it_runs(elsewhere)
    cluster = start_cluster(nodes=0, store=point / "store")
    original = cluster.add_node(prefix=with_image(disk, point))
    for _ in range(2):
        wait_until(lambda: original.call("SET", "k", "real"))
    original.pause()
    subprocess.run(["sync", "-f", f"/proc/{original.process.pid}/root{point}"], check=True)
    subprocess.run(["cp", disk, image], check=True)
    staging = cluster.add_node(wait=False, prefix=[*with_image(image, point), *elsewhere])
    expect_exit(staging, "--store-has-moved")
    assert "claimed" not in staging.log()


@pytest.mark.parametrize("change", ["reboot", "new name", "reboot and new container", "move"])
def test_node_leads_on_its_own_disk_after_a_crash(start_cluster, store, tmp_path, change):
    reboot, renamed = after_a_boot(tmp_path, "second"), under_another_name(tmp_path)
    before, after = {
        "reboot": ([], reboot),
        "new name": ([], renamed),
        "reboot and new container": (in_a_container("one"), [*reboot, *in_a_container("two")]),
        "move": ([], [*reboot, *renamed]),
    }[change]
    skip_unless_it_runs(after)
    cluster = start_cluster(nodes=0, store=store)
    node = cluster.add_node(prefix=before)
    for _ in range(2):
        wait_until(lambda: node.call("SET", "k", "real"))
    node.kill()
    if change == "move":
        varve("takeover", "--store-has-moved", "--store", store)
    node = cluster.add_node(prefix=after)
    assert wait_until(lambda: node.call("GET", "k")) == b"real"
    wait_until(lambda: node.call("SET", "k", "later"))


def test_store_that_is_renamed_needs_no_operator(start_cluster, store, tmp_path):
    node = start_cluster(nodes=1, store=store).nodes[0]
    node.call("SET", "k", "real")
    node.call("CHECKPOINT")
    node.kill()
    store.rename(tmp_path / "moved")
    assert start_cluster(nodes=1, store=tmp_path / "moved").leader().call("GET", "k") == b"real"


def test_node_that_is_moved_to_an_old_copy_says_so(start_cluster, store, tmp_path):
    node = start_cluster(nodes=1, store=store).nodes[0]
    copy_while_paused(node, store, tmp_path / "copy")
    node.call("SET", "k", "after the copy")
    wait_until_noted(node, store)
    node.kill()
    node.options["store"] = tmp_path / "copy"
    node.start(wait=False)
    expect_exit(node, "CORRUPT this node saw log/")


def wait_until_noted(node, store):
    """Until the node's note covers all that is in the log now."""
    newest = max(path.name for path in store.glob("log/*/*"))
    note = node.cache_dir / "confirmed"
    wait_until(
        lambda: note.exists() and note.read_bytes()[-16:].decode() >= newest, "the note", timeout=20
    )


def test_lost_end_of_the_log_is_reported_until_it_is_accepted(start_cluster, tmp_path):
    store = tmp_path / "store"
    varve("init", "--store", store, "--checkpoint-interval=1h")
    node = start_cluster(nodes=1, store=store).nodes[0]
    node.call("SET", "k", "old")
    # Its first two roots name the checkpoint that it inherited (L10).
    wait_until(lambda: len(list(store.glob("roots/*"))) > 3, "the new leader's checkpoint")
    kept = set(store.glob("log/*/*"))
    node.call("SET", "k", "new")
    wait_until_noted(node, store)
    node.kill()
    for record in set(store.glob("log/*/*")) - kept:
        record.unlink()

    node.start(wait=False)
    expect_exit(node, f"delete {node.cache_dir}/confirmed")
    (node.cache_dir / "confirmed").unlink()
    shutil.rmtree(store / "reached", ignore_errors=True)
    node.start()
    assert node.call("GET", "k") == b"old"


def test_old_or_damaged_note_is_harmless(start_cluster, store):
    node = start_cluster(nodes=1, store=store).nodes[0]
    wait_until_noted(node, store)
    note = node.cache_dir / "confirmed"
    old = note.read_bytes()
    node.call("SET", "k", "v")
    in_cluster_id = old[:15] + bytes([old[15] ^ 1]) + old[16:]
    for content in old, in_cluster_id, old[:-1] + b"!", old + b"!", b"":
        node.stop()
        note.write_bytes(content)
        node.start()
        assert node.call("GET", "k") == b"v"


def test_missing_manifest_is_named(start_cluster, store):
    cluster = start_cluster(nodes=0, store=store)
    (manifest,) = store.glob("manifests/*")
    manifest.unlink()
    expect_exit(
        cluster.add_node(wait=False), f"CORRUPT the store has lost manifests/{manifest.name}"
    )


def test_no_name_that_a_sweep_deletes_is_in_another_store(start_cluster, tmp_path):
    """A sweep that is paused after it has checked the store's id deletes by name alone."""
    names = []
    for store in tmp_path / "one", tmp_path / "other":
        varve("init", "--store", store)
        kept = contents(store)
        node = start_cluster(nodes=1, store=store).nodes[0]
        node.call("SET", "k", "v" * 5000)
        node.call("CHECKPOINT")
        wait_until(lambda: len(list(store.glob("roots/*"))) > 1)  # noqa: B023
        node.stop()
        kept |= set(store.glob(f"log/{0:016x}-*/*"))
        names.append({path.relative_to(store) for path in contents(store) - kept})
    assert not names[0] & names[1]
