"""A bucket with versioning, in which MinIO gives an object's old bytes while drives are away."""

import contextlib
import os
import re
import subprocess
import time

import pytest
from durability.test_drives_in_turn import NOTICE_SECONDS, STORE, answer, pool  # noqa: F401
from durability.test_expiry_rules import configure
from harness import PATIENCE, varve, wait_until
from minio_server import BUCKET
from release_data import Release, rows_at, upload
from s3_proxy import running_proxy

ADVICE = "Suspend its versioning"
TRIAL_SECONDS = 30


def set_versioning(status):
    body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
    configure("versioning", body.encode())


@pytest.fixture(autouse=True)
def drives(pool):  # noqa: F811
    return pool(3, parity=1)


def test_no_store_is_made_until_versioning_is_suspended():
    init = ("init", "--store", f"s3://{BUCKET}/new")
    set_versioning("Enabled")
    result = varve(*init, check=False)
    assert (result.returncode, ADVICE in result.stderr) == (1, True), result
    set_versioning("Suspended")
    varve(*init)


def test_versioning_is_refused_behind_a_proxy_that_drops_the_versions():
    init = ("init", "--store", f"s3://{BUCKET}/new")
    set_versioning("Enabled")
    with running_proxy():
        result = varve(*init, check=False)
    assert (result.returncode, ADVICE in result.stderr) == (2, True), result
    set_versioning("Suspended")
    with running_proxy():
        varve(*init)


def test_a_leader_behind_such_a_proxy_stops_at_its_next_trial(start_cluster):
    with running_proxy() as proxy:
        node = start_cluster(1, store=STORE).leader()
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", proxy.direct["AWS_ENDPOINT_URL"])
            set_versioning("Enabled")
        assert (node.wait_for_exit(TRIAL_SECONDS + PATIENCE), ADVICE in node.log()) == (2, True)


def test_a_node_upgrades_a_store_that_had_versioning_and_tells_of_that(start_cluster, tmp_path):
    release = Release("0.3.0", tmp_path)
    old = release / "store"
    set_versioning("Enabled")
    upload(old, f"{BUCKET}/old", os.environ)
    set_versioning("Suspended")
    through = release.expected["commits"][-1][0]
    varve("upgrade", "--store", f"s3://{BUCKET}/old", "--through", through)
    node = start_cluster(1, store=f"s3://{BUCKET}/old").leader()
    expected = rows_at(start_cluster(1, store=old).leader(), "LATEST")
    assert wait_until(lambda: rows_at(node, "LATEST")) == expected
    node.stop()
    assert "keeps versions" in node.log()


def request(path, *options, body=None):
    key = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(os.environ)
    command = ["curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", key, *options]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    url = f"{os.environ['AWS_ENDPOINT_URL']}/{BUCKET}/{path}"
    return subprocess.run([*command, url], input=body, capture_output=True, check=True).stdout


@pytest.mark.parametrize("cure", ["copy it again", "--store-is-whole"])
def test_a_copy_that_was_made_with_versioning_is_told_its_cure(drives, start_cluster, cure):
    def copy_latches():
        for name in drives.objects(0, "db/latches"):
            path = f"db/latches/{name}"
            with contextlib.suppress(subprocess.CalledProcessError):  # It may be half deleted.
                request(path, "-X", "PUT", "--data-binary", "@-", body=request(path))

    node = start_cluster(1, store=STORE).leader()
    wait_until(lambda: node.call("PUT", "key", "kept"))
    node.stop()
    time.sleep(NOTICE_SECONDS)  # Its last request may still land.
    set_versioning("Enabled")
    copy_latches()
    varve("verify", "--store", STORE)
    set_versioning("Suspended")
    node.start(wait=False)
    wait_until(lambda: cure in node.log(), "the advice")
    node.kill()
    time.sleep(NOTICE_SECONDS)
    if cure == "copy it again":
        copy_latches()
    else:
        varve("takeover", "--store", STORE, cure)
    node.start()
    wait_until(lambda: node.call("PUT", "other", "kept"))
    assert wait_until(lambda: node.call("GET", "key")) == b"kept"


@pytest.mark.parametrize(("nodes", "killed"), [(1, False), (3, False), (3, True)])
def test_a_running_cluster_waits_while_versioning_is_on(start_cluster, nodes, killed):
    cluster = start_cluster(nodes, store=STORE)
    node = cluster.leader()
    wait_until(lambda: node.call("PUT", "before", "kept"))
    set_versioning("Enabled")
    assert not isinstance(answer(node, "PUT", "during", "unknown"), int)
    wait_until(lambda: any(ADVICE in each.log() for each in cluster.nodes), "the advice")
    if killed:
        for each in cluster.nodes:
            each.kill()
    set_versioning("Suspended")
    if killed:
        node.start()
    wait_until(lambda: node.call("PUT", "after", "kept"))
    assert wait_until(lambda: node.call("MGET", "before", "after")) == [b"kept"] * 2


def test_no_acknowledged_write_is_lost_to_an_old_version_of_a_mark(drives, start_cluster):
    cluster = start_cluster(1, store=STORE)
    old, acknowledged = cluster.leader(), ["first"]
    wait_until(lambda: old.call("PUT", "first", "kept"))
    set_versioning("Enabled")
    with drives.away(0):
        for key in range(50):
            if not isinstance(answer(old, "PUT", key, "kept"), int):
                break
            acknowledged.append(key)
        old.kill()
        time.sleep(NOTICE_SECONDS)  # Or MinIO would heal the last records.
    set_versioning("Suspended")
    with drives.away(1):
        new = cluster.add_node(wait=False)
        wait_until(lambda: re.search("waiting for|cannot |leads epoch", new.log()))
    assert wait_until(lambda: new.call("MGET", *acknowledged)) == [b"kept"] * len(acknowledged)
