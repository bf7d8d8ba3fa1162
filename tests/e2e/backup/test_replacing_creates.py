"""Commands that run at once, on a MinIO that lets a create replace an object, as it does while its
drives come and go."""

import pytest
from backup.test_backup_races import (  # noqa: F401
    BACKUPS,
    expect_restores,
    folder,
    held,
    proxy,
    serve,
)
from harness import varve
from s3_proxy import strip_header

# ruff: noqa: F811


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
    with held(proxy, "PUT", "/backups/cluster", "init", "--store", BACKUPS) as slow:
        quick = varve("init", "--store", BACKUPS, env=proxy.direct, check=False)
    assert (quick.returncode, "probes/bid-" in quick.stderr) == (1, True), slow.output
    assert slow.returncode == 0, slow.output
    varve("verify", "--store", BACKUPS)


def test_a_slow_first_backup_replaces_no_backup_store(serve, proxy, tmp_path):
    node = serve()
    node.call("PUT", "key", "value")
    command = ("backup", "--node", node.address, "--to", BACKUPS)
    with held(proxy, "PUT", "/backups/backup", *command):
        varve(*command, env=proxy.direct, check=False)
    varve(*command)
    expect_restores(serve, node, tmp_path / "restored")
