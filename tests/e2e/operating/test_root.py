"""Root uses a directory store whose nodes run as another user."""

import os

import pytest
from harness import varve, wait_until

OWNER = (65534, 65533)


@pytest.mark.parametrize("command", ["takeover", "serve"])
def test_all_that_root_writes_belongs_to_the_stores_owner(start_cluster, tmp_path, command):
    store = tmp_path / "store"
    varve("init", "--store", store)
    node = start_cluster(nodes=1, store=store).leader()
    node.kill()
    before = set(store.rglob("*"))
    try:
        for path in before:
            os.chown(path, *OWNER)
    except OSError:
        pytest.skip("only root can give files to another user")

    if command == "takeover":
        varve("takeover", "--store", store, "--store-has-moved")
    else:
        node.start()
        wait_until(lambda: node.call("SET", "large", "v" * 10_000), "a blob")
        node.stop()
    written = [path.stat() for path in set(store.rglob("*")) - before]
    assert {(status.st_uid, status.st_gid) for status in written} == {OWNER}
