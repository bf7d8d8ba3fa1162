"""Steps that the tests of backup stores share. Their stores are directories."""

from harness import varve


def back_up(node, store, *options, check=True):
    return varve("backup", "--node", node.address, "--to", store, *options, check=check)


def timestamps(store):
    listed = varve("restore", "--from", store, "--list").stdout
    return [int(line.split()[0]) for line in listed.splitlines()]


def contents(store):
    return {path: path.read_bytes() for path in store.rglob("*") if path.is_file()}


def expect_refused(node, store, *causes, code=2):
    """The refusal gives the cause and the remedy, and leaves nothing behind."""
    before, pins = contents(store), len(node.call("PINS"))
    result = back_up(node, store, check=False)
    assert result.returncode == code, result.stdout + result.stderr
    for words in causes:
        assert words in result.stderr, result.stderr
    assert "to an empty store" in result.stderr or "another store" in result.stderr
    assert contents(store) == before
    assert len(node.call("PINS")) == pins
