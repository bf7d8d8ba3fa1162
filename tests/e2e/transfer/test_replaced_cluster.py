"""A tool whose node gives way to a new cluster at the same address must not go on with that one."""

import json
import subprocess

from harness import PATIENCE, varve, wait_until
from rig.nodes import BINARY


def replace_cluster(node, store):
    varve("init", "--store", store)
    node.change_store(store)
    node.restart()


def run(*arguments):
    pipe = subprocess.PIPE
    return subprocess.Popen([BINARY, *arguments], stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def expect_failure(process, rest=""):
    errors = process.communicate(rest, timeout=PATIENCE)[1]
    assert (process.returncode != 0, "another cluster" in errors) == (True, True), errors


def test_export_fails_and_is_not_cut_short(start_cluster, new_store):
    node = start_cluster(nodes=1).nodes[0]
    for first in range(0, 100_000, 10_000):
        node.client().mset({f"{key:06}": "v" * 100 for key in range(first, first + 10_000)})
    with run("export", "--node", node.address) as export:
        export.stdout.readline()  # The full pipe now holds it up.
        replace_cluster(node, new_store())
        expect_failure(export)


def test_import_fails_and_is_not_split(start_cluster, new_store):
    node = start_cluster(nodes=1).nodes[0]
    lines = "".join(
        json.dumps({"key": str(key), "value": "v" * 100}) + "\n" for key in range(30_000)
    )
    with run("import", "--node", node.address, "-") as load:
        load.stdin.write(lines)
        load.stdin.flush()
        wait_until(lambda: node.call("GET", "0"))
        replace_cluster(node, new_store())
        expect_failure(load, lines)
    assert node.call("DIGEST", "LATEST")[1] == 0


def test_an_import_fails_while_its_pipe_is_quiet(start_cluster, new_store):
    node = start_cluster(nodes=1).nodes[0]
    with run("import", "--node", node.address) as load:
        # The row is not held back for the half of a line that follows it.
        load.stdin.write('{"key":"a","value":"1"}\n{"key":"b",')
        load.stdin.flush()
        wait_until(lambda: node.call("GET", "a"))
        replace_cluster(node, new_store())
        load.stdin.write('"value":"2"}\n')
        load.stdin.flush()
        assert load.wait(PATIENCE) != 0
        assert "another cluster" in load.stderr.read()
