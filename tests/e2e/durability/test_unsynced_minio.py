"""MinIO shows an object before it has synced. The proxy here does not pass on MinIO's name."""

import contextlib
import os
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
import s3_proxy
from harness import varve, wait_until


def test_minio_behind_a_proxy_is_refused_until_it_is_said_to_sync(minio, proxy):
    init = ("init", "--store", f"{minio}/{uuid.uuid4().hex}")
    unsaid = {name: value for name, value in os.environ.items() if name != "VARVE_S3_SYNCS"}
    result = varve(*init, check=False, env=unsaid)
    assert (result.returncode, "VARVE_S3_SYNCS=yes" in result.stderr) == (2, True), result
    varve(*init)


def test_a_resent_create_waits_for_a_sync_of_a_full_minio(
    proxied_store, proxy, start_cluster, monkeypatch
):
    handler = proxy.RequestHandlerClass
    ask_store, has_room, refused = handler.ask_store, threading.Event(), []

    def lose_the_answer_to_the_write(request, body):
        """From then on no create is confirmed, until there is room."""
        if request.command != "PUT" or has_room.is_set():
            return ask_store(request, body)
        if b"unconfirmed" in body:
            status, answer = ask_store(request, body)
            refused.append(request.path)
            return s3_proxy.failure(500, "InternalError") if status == 200 else (status, answer)
        return (507, b"") if refused or "/probes/" in request.path else ask_store(request, body)

    node = start_cluster(1, store=proxied_store).leader()
    monkeypatch.setattr(handler, "ask_store", lose_the_answer_to_the_write)
    with ThreadPoolExecutor() as pool:
        write = pool.submit(node.call, "PUT", "key", "unconfirmed")
        try:
            wait_until(lambda: write.done() or len(refused) > 8, "more attempts")
            assert not write.done() or write.exception(), "acknowledged before a sync"
        finally:
            has_room.set()
    wait_until(lambda: node.call("GET", "key") == b"unconfirmed", "the write")


STEPS = (".door", ".claim", ".start")  # A candidate knocks at a door before it claims.


@pytest.mark.parametrize("step", STEPS)
def test_a_follower_waits_for_a_sync_of_minio(
    proxied_store, proxy, start_cluster, monkeypatch, step
):
    handler = proxy.RequestHandlerClass
    ask_store, sent, landed = handler.ask_store, threading.Event(), threading.Event()
    killed, healed, tries = threading.Event(), threading.Event(), []

    def confirm_no_create_from_the_write_on(request, body):
        """Records still show, as they do before MinIO has synced them."""
        if b"unconfirmed" in body:
            sent.set()
        if request.command != "PUT" or not sent.is_set() or healed.is_set():
            return ask_store(request, body)
        latch = step == ".start" and "/latches/" in request.path and killed.is_set()
        if latch or request.path.endswith(STEPS[: STEPS.index(step)]):
            # Or the candidate would never get to that step. Nor would it after a second copy
            # was told that the door exists, since it then waits for another create's answer.
            status, answer = ask_store(request, body)
            return (200, b"") if request.path.endswith(".door") else (status, answer)
        if request.path.endswith(step):
            tries.append(request.path)
        if "/log/" in request.path or "/epochs/" in request.path:
            ask_store(request, body)
            if b"unconfirmed" in body:
                landed.set()
        return s3_proxy.failure(500, "InternalError")

    def write():
        with contextlib.suppress(redis.RedisError):
            leader.client(socket_timeout=0.5).execute_command("PUT", "key", "unconfirmed")
        return landed.is_set()

    def shows(node):
        return "unconfirmed" in str(node.call("GETAT", node.info()["varve_applied_ts"], "key"))

    cluster = start_cluster(2, store=proxied_store)
    leader, candidate = cluster.leader(), cluster.follower()
    follower = cluster.add_node(never_lead=True)
    monkeypatch.setattr(handler, "ask_store", confirm_no_create_from_the_write_on)
    wait_until(write, "the record")
    leader.kill()
    killed.set()
    wait_until(lambda: shows(follower) or tries, "a campaign")
    time.sleep(3)  # Three leases.
    assert (shows(follower), shows(candidate)) == (False, False)
    healed.set()
    wait_until(lambda: follower.call("PUT", "other", "value"), "a leader")
