"""The pin of an export whose output nobody reads."""

import subprocess

from harness import PATIENCE, wait_until
from rig.nodes import BINARY

ROWS = 1000  # More than a pipe holds.


def test_an_export_leaves_an_operators_unpin_alone(start_cluster, tmp_path):
    [node] = start_cluster(1, retention="1h").nodes
    node.client().mset({f"row/{number}": "v" * 1000 for number in range(ROWS)})
    log = tmp_path / "log"
    command = [BINARY, "export", f"--node={node.address}"]
    with (
        log.open("w") as errors,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as export,
    ):
        [[pin, *_]] = wait_until(lambda: node.call("PINS"))
        node.call("UNPIN", pin)
        wait_until(lambda: "has been removed" in log.read_text() or node.call("PINS"))
        assert node.call("PINS") == []
        assert export.communicate(timeout=PATIENCE)[0].count(b"row/") == ROWS
    assert export.returncode == 0
