"""What MinIO's answer to a create does not show about its disks."""

import json

import pytest
import redis
from harness import varve, wait_until
from s3_proxy import failure


@pytest.mark.parametrize(("sets", "code"), [(["abc", "def"], 2), (["abc", "abc"], 0)])
def test_erasure_sets_must_share_their_servers(minio, proxy, sets, code):
    drives = [
        {"endpoint": f"http://{server}:9000/drive{index}", "state": "ok", "set_index": index}
        for index, servers in enumerate(sets)
        for server in servers
    ]
    proxy.answer("GET", "/storageinfo", 200, json.dumps({"Disks": drives}).encode())
    result = varve("init", "--store", f"{minio}/sets-{code}", check=False)
    assert (result.returncode, "erasure sets" in result.stderr) == (code, code != 0)


def test_erasure_sets_that_the_key_may_not_see_are_refused(minio, proxy):
    proxy.answer("GET", "/storageinfo", 403, b"{}")
    result = varve("init", "--store", f"{minio}/sets-unseen", check=False)
    assert (result.returncode, "admin:StorageInfo" in result.stderr) == (1, True)


def test_a_write_is_not_acknowledged_if_the_disk_fails_in_its_sync(
    start_cluster, proxied_store, proxy, monkeypatch
):
    """MinIO answers that create as usual, and goes on serving reads from memory."""
    handler = proxy.RequestHandlerClass
    ask_store, failed = handler.ask_store, []

    def fail_from_the_record_on(request, body):
        if failed and request.command == "PUT":
            return failure(500, "InternalError")
        if b"precious" in body:
            failed.append(request.path)
        return ask_store(request, body)

    node = start_cluster(1, store=proxied_store).leader()
    wait_until(lambda: node.call("SET", "k", "v"), "a write")
    monkeypatch.setattr(handler, "ask_store", fail_from_the_record_on)
    with pytest.raises(redis.ResponseError):
        node.client().set("k", "precious")
    assert failed
