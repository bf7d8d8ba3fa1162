"""A new node, while MinIO's absent drives hide some of its store and not the rest."""

import shutil

import pytest
from durability.test_failed_drives import (  # noqa: F401
    expect_to_serve,
    started_behind,
    stopped_node,
)
from harness import wait_until
from s3_proxy import failure

# ruff: noqa: F811

TWO_AWAY = 200, b'{"Disks": [{"state": "ok"}, {"state": "offline"}, {"state": "offline"}]}'


def listing(store, *names):
    prefix = store.split("/", 3)[3]
    rows = "".join(
        f"<Contents><Key>{prefix}/{name}</Key><Size>1</Size></Contents>" for name in names
    )
    return 200, f"<ListBucketResult>{rows}</ListBucketResult>".encode()


@pytest.mark.parametrize(
    ("listed", "complaint"),
    [
        (["cluster"], "but does not give it"),
        (["roots/0000000000000001"], "has lost the object"),
        (["tables/1"], "but is not empty"),
        ([], "has no root"),
    ],
)
def test_it_waits_while_drives_are_away(stopped_node, proxied_store, listed, complaint):
    def intercept(_, path):
        if path.endswith("/storageinfo"):
            return TWO_AWAY
        if "list-type" in path:
            return listing(proxied_store, *listed)
        return failure(404, "NoSuchKey") if listed and path.endswith("/cluster") else None

    def waits():
        assert stopped_node.process.poll() is None, stopped_node.log()
        lines = stopped_node.log().splitlines()
        return any("waiting for the store" in line and complaint in line for line in lines)

    shutil.rmtree(stopped_node.cache_dir)
    with started_behind(stopped_node, intercept) as proxy:
        wait_until(waits, "a warning")
        proxy.intercept = lambda *_: None
        expect_to_serve(stopped_node)


def test_it_exits_if_no_drive_is_away(stopped_node):
    def intercept(_, path):
        return failure(404, "NoSuchKey") if path.endswith("/cluster") else None

    shutil.rmtree(stopped_node.cache_dir)
    with started_behind(stopped_node, intercept):
        assert stopped_node.wait_for_exit() == 1
    assert "but does not give it" in stopped_node.log()
