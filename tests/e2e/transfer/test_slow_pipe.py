"""An import whose rows trickle in, or break off."""

import fcntl
import os
import signal
import subprocess
import time

import pytest
from harness import wait_until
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


def test_the_half_row_of_a_writer_that_dies_of_the_same_signal_is_not_stored(shared_cluster, key):
    node = shared_cluster.nodes[0]
    command = [BINARY, "import", "--key=id", "--node", node.address, "--prefix", key.decode()]
    for attempt in range(40):  # The signal races with the end of the pipe.
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as tool:
            tool.stdin.write(b"id,n\n%d,5\n99,12" % attempt)
            wait_until(lambda row=attempt: node.call("GET", key + b"%d" % row), "the whole row")
            tool.send_signal(signal.SIGSTOP)
            tool.terminate()
            tool.stdin.close()
            tool.send_signal(signal.SIGCONT)
        assert (tool.returncode, node.call("GET", key + b"99")) == (-signal.SIGTERM, None)


@pytest.mark.xfail(strict=True, reason="journal/bugs/import-holds-rows-that-trickle.md")
def test_a_row_is_committed_though_the_pipe_pauses_within_the_next_line(shared_cluster, key):
    node = shared_cluster.nodes[0]
    command = [BINARY, "import", "-q", "--node", node.address, "--prefix", key.decode()]
    reading, writing = os.pipe()
    with os.fdopen(reading, "rb") as source, os.fdopen(writing, "wb", buffering=0) as pipe:
        # More than one read takes, so that part of a line is waiting when the row is parsed.
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 17)
        pipe.write(b'{"key": "a", "value": "v"}\n{"key": "b", "value": "' + b"v" * 70_000)
        with subprocess.Popen(command, stdin=source) as tool:
            try:
                wait_until(lambda: node.call("GET", key + b"a"), "the whole row", timeout=5)
            finally:
                tool.kill()
