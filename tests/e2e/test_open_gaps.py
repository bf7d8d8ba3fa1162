"""Known gaps in the guards around stores. Only `pytest.fail` counts as showing one."""

import contextlib
import os
import shutil
import threading
import uuid

import pytest
import redis
import s3_proxy
from backups import back_up
from harness import varve, wait_until
from test_naming_stores import with_mounts


def open_gap(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@pytest.fixture
def proxy(minio):
    """It does not pass on MinIO's name."""
    with s3_proxy.running_proxy() as server:
        yield server


@open_gap("a follower trusts each record that it can read")
def test_a_follower_waits_for_a_sync_of_minio(minio, proxy, start_cluster, monkeypatch):
    handler, store = proxy.RequestHandlerClass, f"{minio}/{uuid.uuid4().hex}"
    ask_store, sent, landed = handler.ask_store, threading.Event(), threading.Event()

    def confirm_no_create_from_the_write_on(request, body):
        """Records still show, as they do before MinIO has synced them."""
        if b"unconfirmed" in body:
            sent.set()
        if request.command != "PUT" or not sent.is_set():
            return ask_store(request, body)
        if "/log/" in request.path:
            ask_store(request, body)
            if b"unconfirmed" in body:
                landed.set()
        return s3_proxy.failure(500, "InternalError")

    def write():
        with contextlib.suppress(redis.RedisError):
            leader.client(socket_timeout=0.5).execute_command("PUT", "key", "unconfirmed")
        return landed.is_set()

    def shown():
        return follower.call("GETAT", follower.info()["varve_applied_ts"], "key")[1][0]

    varve("init", "--store", store)
    cluster = start_cluster(2, store=store)
    follower, leader = cluster.add_node(never_lead=True), cluster.leader()
    monkeypatch.setattr(handler, "version_string", lambda _: "MinIO")
    monkeypatch.setattr(handler, "ask_store", confirm_no_create_from_the_write_on)
    wait_until(write, "the record")
    leader.kill()  # The fence of the other node, which is not confirmed either, follows the record.
    with contextlib.suppress(AssertionError):
        wait_until(lambda: "unconfirmed" in str(shown()))
        pytest.fail("a write shows, though MinIO has confirmed no create since")


@open_gap("a full store refuses the create that would show a sync")
def test_a_resent_create_waits_for_a_sync_of_a_full_minio(minio, proxy, start_cluster, monkeypatch):
    handler, store = proxy.RequestHandlerClass, f"{minio}/{uuid.uuid4().hex}"
    ask_store = handler.ask_store

    def confirm_no_create(request, body):
        if request.command == "PUT" and "/log/" not in request.path:
            return 507, b""
        status, answer = ask_store(request, body)
        if request.command == "PUT" and status == 200:
            return s3_proxy.failure(500, "InternalError")
        return status, answer

    varve("init", "--store", store)
    node = start_cluster(1, store=store).leader()
    monkeypatch.setattr(handler, "version_string", lambda _: "MinIO")
    monkeypatch.setattr(handler, "ask_store", confirm_no_create)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: node.call("PUT", "key", "value"))
        pytest.fail("a write was acknowledged, though MinIO has confirmed no create since")


@open_gap("MinIO is known only by its Server header")
def test_minio_behind_a_proxy_is_refused_until_it_is_said_to_sync(minio, proxy):
    def init(environment):
        unsaid = {name: value for name, value in environment.items() if name != "VARVE_S3_SYNCS"}
        return varve("init", "--store", f"{minio}/{uuid.uuid4().hex}", check=False, env=unsaid)

    assert "VARVE_S3_SYNCS" in init(proxy.direct).stderr
    result = init(os.environ)
    if result.returncode == 0:
        pytest.fail("the store was taken")
    assert "VARVE_S3_SYNCS" in result.stderr


@open_gap("nothing tells such a mount point from a new store")
def test_no_store_is_made_where_an_unknown_volume_is_missing(tmp_path):
    point = tmp_path / "point"
    point.mkdir()
    init = ("init", "--if-needed", "--store", point / "store")
    mount = f"mount -t tmpfs tmpfs '{point}'"
    try:
        first = with_mounts(mount, *init, XDG_STATE_HOME=str(tmp_path / "lost state"))
    except pytest.fail.Exception as error:
        raise RuntimeError("the harness is broken") from error
    assert first.returncode == 0, first.stderr

    varve(*init, check=False, env=os.environ | {"XDG_STATE_HOME": str(tmp_path / "state")})
    if (point / "store").exists():
        pytest.fail("a new cluster was made on the disk below")


@open_gap("a cluster remembers only its last 32 leaders")
def test_a_copy_of_the_store_is_refused_after_many_leaders(start_cluster, tmp_path):
    store, backups = tmp_path / "store", tmp_path / "backups"
    varve("init", "--store", store)
    original = start_cluster(1, store=store).leader()
    original.call("PUT", "key", "value")
    original.stop()
    shutil.copytree(store, tmp_path / "copy")
    original.start()
    back_up(original, backups)
    original.stop()

    copy = start_cluster(2, store=tmp_path / "copy")
    assert "a copy of" in back_up(copy.leader(), backups, check=False).stderr
    for _ in range(33):
        wait_until(lambda: copy.leader().call("STEPDOWN"), "a change of leader")
        wait_until(lambda: copy.leader().call("PUT", "other", "value"), "a write")
    result = back_up(copy.leader(), backups, check=False)
    if result.returncode == 0:
        pytest.fail("the copy was taken for the cluster")
    assert "a copy of" in result.stderr
