"""Steps that the tests of backup stores share. Their stores are directories."""

import re

from harness import varve, wait_until


def back_up(node, store, *options, check=True):
    return varve("backup", "--node", node.address, "--to", store, *options, check=check)


def take_over(node, store, *options, check=True):
    """The first backup of a restored cluster to the store that it came from."""
    return back_up(node, store, "--take-over", cluster_id(node), *options, check=check)


def forget_history(node, until=None):
    """Moves the horizon up to then, or to now. So the next backup has no feed, and must scan."""
    until = until or node.call("NOW") + 1
    retention = node.client().config_get("retention")["retention"]
    node.call("CONFIG", "SET", "retention", "1s")
    wait_until(lambda: node.call("CHECKPOINT") and node.info()["varve_horizon_ts"] >= until)
    node.call("CONFIG", "SET", "retention", retention)


def cluster_id(node):
    """redis-py would read some ids as numbers."""
    return re.search(r"cluster ([0-9a-f]{16})", node.log())[1]


def timestamps(store):
    listed = varve("restore", "--from", store, "--list").stdout
    return [int(line.split()[0]) for line in listed.splitlines()]


def contents(store):
    return {path: path.read_bytes() for path in store.rglob("*") if path.is_file()}


def expect_refused(node, store, *causes, code=2, options=()):
    """The refusal gives the cause and the remedy, and leaves nothing behind."""
    before, pins = contents(store), len(node.call("PINS"))
    result = back_up(node, store, *options, check=False)
    assert result.returncode == code, result.stdout + result.stderr
    for words in causes:
        assert words in result.stderr, result.stderr
    assert "to an empty store" in result.stderr or "another store" in result.stderr
    assert contents(store) == before
    assert len(node.call("PINS")) == pins
