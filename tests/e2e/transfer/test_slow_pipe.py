"""An import whose rows trickle in."""

import subprocess
import time

from rig.nodes import BINARY

FEWER_THAN_A_COMMIT = 1999


def test_rows_are_committed_though_the_pipe_never_pauses(shared_cluster, key):
    node = shared_cluster.nodes[0]
    command = [BINARY, "import", "-q", "--node", node.address, "--prefix", key.decode()]
    with (
        node.client() as client,
        subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as tool,
    ):
        for row in range(FEWER_THAN_A_COMMIT):
            tool.stdin.write(b'{"key": "%d", "value": "v"}\n' % row)
            if committed := client.get(key + b"0"):
                break
            time.sleep(0.02)
    assert (committed, tool.returncode) == (b"v", 0)
