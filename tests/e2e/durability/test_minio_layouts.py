"""The trial of a MinIO with several drives, which are safe only in some layouts."""

import json
import os
import subprocess
import uuid
from xml.etree import ElementTree

import pytest
from harness import varve, wait_until
from minio_server import BUCKET, running_minio
from s3_proxy import running_proxy


def minio_on_drives(directory, count):
    for drive in range(1, count + 1):
        (directory / f"d{drive}" / BUCKET).mkdir(parents=True)
    return running_minio(directory, f"d{{1...{count}}}")


def complaint(**variables):
    store = f"s3://{BUCKET}/{uuid.uuid4().hex}"
    return varve("init", "--store", store, check=False, env=os.environ | variables).stderr


def key_allowed(*admin_actions, s3_actions=("s3:*",)):
    """The variables of a new key for the buckets, or None while MinIO is starting."""
    allowed = [{"Effect": "Allow", "Action": s3_actions, "Resource": "arn:aws:s3:::*"}]
    allowed += [{"Effect": "Allow", "Action": action} for action in admin_actions]
    policy = json.dumps({"Version": "2012-10-17", "Statement": allowed})
    root = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(os.environ)
    command = ["curl", "-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:sts", "-u", root]
    form = ["-d", "Action=AssumeRole&Version=2011-06-15", "--data-urlencode", f"Policy={policy}"]
    asked = subprocess.run(
        [*command, *form, os.environ["AWS_ENDPOINT_URL"]], capture_output=True, check=False
    )
    if asked.returncode != 0:
        return None
    key = ElementTree.fromstring(asked.stdout)
    return {
        "AWS_ACCESS_KEY_ID": key.findtext(".//{*}AccessKeyId"),
        "AWS_SECRET_ACCESS_KEY": key.findtext(".//{*}SecretAccessKey"),
        "AWS_SESSION_TOKEN": key.findtext(".//{*}SessionToken"),
    }


def test_several_drives_need_a_key_that_may_list_them(tmp_path):
    with minio_on_drives(tmp_path, 3):
        key = wait_until(key_allowed, "a key")
        # MinIO gives its quorums only once it has read its settings.
        wait_until(lambda: "admin:StorageInfo" in complaint(**key), "a refusal")
        assert complaint(**key_allowed("admin:StorageInfo")) == ""


def test_minio_needs_a_key_that_may_ask_about_versioning(minio):
    least = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:ListBucket"]
    key = wait_until(lambda: key_allowed(s3_actions=least), "a key")
    assert "s3:GetBucketVersioning" in complaint(**key)
    assert complaint(**key_allowed(s3_actions=[*least, "s3:GetBucketVersioning"])) == ""


def test_one_drive_needs_no_such_key(minio):
    assert complaint(**wait_until(key_allowed, "a key")) == ""


@pytest.mark.parametrize(("sets", "refused"), [(["abc", "def"], True), (["abc", "abc"], False)])
def test_erasure_sets_are_judged_while_a_server_is_away(minio, proxy, sets, refused):
    drives = [
        {
            "endpoint": f"http://{server}:9000/drive{index}",
            "state": "offline" if server == "c" else "ok",
            "set_index": index,
        }
        for index, servers in enumerate(sets)
        for server in servers
    ]
    proxy.answer("GET", "/storageinfo", 200, json.dumps({"Disks": drives}).encode())
    assert ("erasure sets" if refused else "drives are away") in complaint()


def test_two_drives_are_not_told_to_give_up_their_parity(tmp_path):
    with minio_on_drives(tmp_path, 2):
        advice = wait_until(complaint, "a refusal")
    assert "three or more, with MINIO_STORAGE_CLASS_STANDARD=EC:1" in advice


def test_half_parity_is_refused_behind_a_proxy_that_drops_the_quorums(tmp_path):
    with minio_on_drives(tmp_path, 4), running_proxy():
        assert "STANDARD=EC:1" in complaint()


def test_a_second_pool_is_refused_though_no_race_shows_it(minio, proxy):
    proxy.answer("GET", "/storageinfo", 200, b'{"Backend": {"TotalSets": [1, 1]}}')
    assert "2 pools" in complaint()


@pytest.mark.parametrize("setting", [None, "off", "on"])
def test_minio_is_asked_whether_it_syncs(tmp_path, setting):
    (tmp_path / "drive" / BUCKET).mkdir(parents=True)
    with (
        running_minio(tmp_path, "drive", **({"MINIO_FS_OSYNC": "off"} if setting else {})),
        running_proxy() as proxy,
    ):
        if setting == "on":  # A real one would sync every disk of this machine for each create.
            servers = [{"minio_env_vars": {"MINIO_FS_OSYNC": "on"}}, {"state": "offline"}]
            proxy.answer("GET", "/v3/info", 200, json.dumps({"servers": servers}).encode())
        said = complaint(VARVE_ACCEPT_NO_JOURNAL="no")
    assert said == "" if setting == "on" else "MINIO_FS_OSYNC=on" in said


def test_minio_that_does_not_sync_is_refused_by_a_key_that_may_not_ask(minio):
    key = wait_until(key_allowed, "a key")
    assert "admin:ServerInfo" in complaint(VARVE_ACCEPT_NO_JOURNAL="no", **key)
    key = key_allowed("admin:ServerInfo")
    assert "answers before it syncs" in complaint(VARVE_ACCEPT_NO_JOURNAL="no", **key)
