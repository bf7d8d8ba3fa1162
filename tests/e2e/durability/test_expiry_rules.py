"""Lifecycle rules, which would have a bucket delete objects that are in use."""

import base64
import hashlib
import os
import subprocess

import pytest
from harness import varve
from minio_server import BUCKET, running_minio

STORE = f"s3://{BUCKET}/db"
EXPIRE = "<Expiration><Days>30</Days></Expiration>"


def configure(part, body):
    key = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(os.environ)
    command = ["curl", "-fsS", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", key]
    command += ["-H", f"Content-MD5: {base64.b64encode(hashlib.md5(body).digest()).decode()}"]
    command += ["-H", f"x-amz-content-sha256: {hashlib.sha256(body).hexdigest()}"]
    url = f"{os.environ['AWS_ENDPOINT_URL']}/{BUCKET}?{part}="
    subprocess.run([*command, "--data-binary", body, url], check=True)


def node_with_a_table(start_cluster):
    varve("init", "--store", STORE, "--checkpoint-interval=1h")
    node = start_cluster(1, store=STORE).leader()
    node.call("SET", "key", "value")
    node.call("CHECKPOINT")
    return node


@pytest.fixture
def set_rule(tmp_path):
    """Runs a MinIO of the test's own. Gives a function that sets its bucket's one rule."""

    def put(prefix, action=EXPIRE, sizes=""):
        covered = f"<Prefix>{prefix}</Prefix>"
        if sizes:
            covered = f"<And>{covered}{sizes}</And>"
        body = (
            "<LifecycleConfiguration><Rule><ID>tidy-up</ID><Status>Enabled</Status>"
            f"<Filter>{covered}</Filter>{action}</Rule></LifecycleConfiguration>"
        )
        configure("lifecycle", body.encode())

    (tmp_path / "drive" / BUCKET).mkdir(parents=True)
    with running_minio(tmp_path, "drive"):
        yield put


def test_no_store_is_made_under_an_expiry_rule(start_cluster, set_rule, tmp_path):
    node, backups = start_cluster(1).leader(), tmp_path / "backups"
    varve("backup", "--node", node.address, "--to", backups)
    set_rule("")
    for command in (
        ["init", "--store", STORE],
        ["backup", "--node", node.address, "--to", STORE],
        ["restore", "--from", backups, "--store", STORE],
    ):
        result = varve(*command, check=False)
        assert (result.returncode, "tidy-up" in result.stderr) == (2, True), result


def test_rules_that_spare_the_live_objects_are_accepted(set_rule):
    set_rule("elsewhere/")
    varve("init", "--store", f"{STORE}/a")
    set_rule(
        "",
        "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
        "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>"
        "</NoncurrentVersionExpiration>",
    )
    varve("init", "--store", f"{STORE}/b")


def test_a_rule_that_is_added_for_old_tables_alone_stops_an_idle_cluster(start_cluster, set_rule):
    node = node_with_a_table(start_cluster)
    set_rule("db/tables/")
    assert node.wait_for_exit() == 2
    assert "a lifecycle rule of the bucket would delete db/tables/" in node.log()
    node.start(wait=False)
    assert node.wait_for_exit() == 2

    set_rule("elsewhere/")
    node.start()
    assert node.call("GET", "key") == b"value"
    node.stop()


def test_a_rule_for_a_size_that_no_object_has_yet_is_refused(set_rule):
    set_rule("db/", sizes="<ObjectSizeGreaterThan>1000000</ObjectSizeGreaterThan>")
    result = varve("init", "--store", STORE, check=False)
    assert (result.returncode, "tidy-up" in result.stderr) == (2, True), result


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/bucket-expires-live-objects.md")
def test_a_new_rule_that_is_already_due_loses_no_table(start_cluster, set_rule):
    node_with_a_table(start_cluster).stop()
    set_rule("db/tables/", "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>")
    varve("verify", "--store", STORE)
