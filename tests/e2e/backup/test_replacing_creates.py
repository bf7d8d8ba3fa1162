"""Commands that run at once, on a MinIO that lets a create replace an object, as it does while its
drives come and go."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from backup.test_backup_races import (  # noqa: F401
    BACKUPS,
    expect_restores,
    folder,
    held,
    proxy,
    serve,
)
from harness import varve, wait_until
from minio_server import BUCKET
from s3_proxy import failure, running_proxy, strip_header

# ruff: noqa: F811

INIT = ("init", "--store", BACKUPS)


@pytest.fixture(autouse=True)
def creates_replace(proxy, monkeypatch):
    """For commands that go through the proxy, once the store has passed its trial."""
    ask_store = proxy.RequestHandlerClass.ask_store

    def ask_without_condition(request, body):
        if "If-None-Match" in request.headers and "/probes/" not in request.path:
            strip_header(request, "If-None-Match")
        return ask_store(request, body)

    monkeypatch.setattr(proxy.RequestHandlerClass, "ask_store", ask_without_condition)


def test_a_slow_init_replaces_no_cluster(proxy):
    bids = set()
    with (
        ThreadPoolExecutor(1) as thread,
        running_proxy() as front,
        held(front, "PUT", "/backups/cluster", *INIT) as slow,
    ):
        proxy.intercept = lambda _, path: bids.add(path) if "/probes/bid-" in path else None
        quick = thread.submit(varve, *INIT, env=front.direct, check=False)
        # Not until it gives up, since the slow one would do so soon after.
        wait_until(lambda: len(bids) > 1 or quick.done(), "the quick one to yield")
    assert quick.result().returncode != 0, slow.output
    assert slow.returncode == 0, slow.output
    varve("verify", "--store", BACKUPS)


@pytest.fixture
def later(proxy):
    """The result of an `init` that follows one which was killed just as it claimed the store."""
    with held(proxy, "PUT", "/backups/cluster", *INIT) as killed:
        killed.kill()
        return varve(*INIT, env=proxy.direct, check=False)


def test_an_init_names_the_bid_of_a_killed_one_whose_id_may_yet_land(later):
    assert (later.returncode, "probes/bid-" in later.stderr) == (1, True), later


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/two-inits-replace-an-id.md")
def test_an_init_goes_on_from_a_killed_one(later):
    assert later.returncode == 0


def test_a_slow_first_backup_replaces_no_backup_store(serve, proxy, tmp_path):
    node = serve()
    node.call("PUT", "key", "value")
    command = ("backup", "--node", node.address, "--to", BACKUPS)
    with held(proxy, "PUT", "/backups/backup", *command):
        varve(*command, env=proxy.direct, check=False)
    varve(*command)
    expect_restores(serve, node, tmp_path / "restored")


@pytest.mark.parametrize(
    ("at_once", "refusal"), [(True, "no backup was made"), (False, "may not count")]
)
def test_a_backup_that_a_hidden_rival_replaces_does_not_report_success(
    serve, proxy, tmp_path, at_once, refusal
):
    """A slow backup's root lands after a rival has run, which could not see its manifest. The drive
    is reported away from the rival's start, or once that has put a table."""
    node = serve()
    command = ("backup", "--node", node.address, "--to", BACKUPS)
    varve(*command)
    uploads = []

    def hide_manifests(method, path):
        if method == "PUT" and "/tables/" in path:
            uploads.append(path)
        if (at_once or uploads) and path.endswith("/storageinfo"):
            return 200, b'{"Disks": [{"state": "ok"}, {"state": "ok"}, {"state": "offline"}]}'
        return (200, b"<ListBucketResult/>") if "manifests%2F" in path else None

    node.call("PUT", "key", "slow")
    with held(proxy, "PUT", "/roots/", *command) as slow, running_proxy() as other:
        other.store, other.intercept = proxy.store, hide_manifests
        node.call("PUT", "key", "quick")
        quick = varve(*command, check=False)
    assert (quick.returncode, refusal in quick.stderr) == (1, True), quick
    varve("verify", "--store", BACKUPS)
    varve("restore", "--from", BACKUPS, "--store", tmp_path / "restored")
    restored = serve(tmp_path / "restored").call("GET", "key")
    assert (restored, slow.returncode) == (b"slow", 0), slow.output
    varve(*command)
    expect_restores(serve, node, tmp_path / "again")


@pytest.mark.parametrize("after", ["/probes/bid-", "/backups/backup"])
def test_a_first_backup_goes_on_from_one_that_lost_the_store(serve, proxy, tmp_path, after):
    node, puts = serve(), []
    node.call("PUT", "key", "value")

    def fail_for_good(method, path):
        if puts or (method, path) == ("PUT", f"/{BUCKET}{after}"):
            return failure(503, "SlowDownWrite")
        return puts.append(path) if method == "PUT" and after in path else None

    proxy.intercept = fail_for_good
    command = ("backup", "--node", node.address, "--to", BACKUPS)
    assert varve(*command, check=False).returncode == 1
    varve(*command, env=proxy.direct)
    proxy.intercept = lambda *_: None
    expect_restores(serve, node, tmp_path / "restored")


def test_an_init_bids_again_after_a_failure(proxy):
    failures = [failure(503, "SlowDownWrite")]
    proxy.intercept = lambda _, path: failures.pop() if failures and "/bid-" in path else None
    varve(*INIT)
    assert not failures
    varve("verify", "--store", BACKUPS)
