"""An import that was stopped for longer than a token lasts sends no copy that could outlive it."""

import contextlib
import socketserver
import subprocess
import threading

import pytest
from harness import PATIENCE
from rig.clocks import Clock
from rig.nodes import BINARY
from rig.resp import read_reply

STOP, TOKEN_LIFE = 300, 210


class ForgetfulNode(socketserver.ThreadingTCPServer):
    """Hangs up at each commit. After the first, it answers only `greetings` INFOs until `woken`."""

    daemon_threads = True

    def __init__(self, greetings):
        super().__init__(("127.0.0.1", 0), Conversation)
        self.greetings = threading.Semaphore(greetings)
        self.committed, self.stalled, self.woken = (threading.Event() for _ in range(3))
        self.deadlines = []


class Conversation(socketserver.StreamRequestHandler):
    def handle(self):
        node = self.server
        with contextlib.suppress(OSError):
            while (words := read_reply(self.rfile, "utf-8"))[0] != b"COMMIT":
                if words[0] == b"NODES":
                    self.wfile.write(b"*0\r\n")
                    continue
                if node.committed.is_set() and not node.greetings.acquire(blocking=False):
                    node.stalled.set()
                    node.woken.wait()
                now = (1000 + STOP * node.woken.is_set()) * 10**6
                info = b"varve_cluster_id:0a\r\nvarve_applied_ts:%d" % now
                self.wfile.write(b"$%d\r\n%s\r\n" % (len(info), info))
            node.deadlines.append(int(words[words.index(b"MAXTS") + 1]) / 1e6)
            node.committed.set()


# The stop comes while it looks for another node, or while the copy waits for its connection.
@pytest.mark.parametrize("greetings", [0, 1])
def test_no_copy_can_commit_after_a_long_stop(tmp_path, greetings):
    clock, file = Clock(tmp_path / "clock"), tmp_path / "rows.jsonl"
    file.write_text('{"key":"a","value":"1"}\n')
    with ForgetfulNode(greetings) as node:
        threading.Thread(target=node.serve_forever, args=(0.05,), daemon=True).start()
        address = f"--node=127.0.0.1:{node.server_address[1]}"
        command = [*clock.prefix, BINARY, "import", address, file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as load:
            assert node.stalled.wait(PATIENCE)
            clock.miss(-STOP)
            node.woken.set()
            said = load.communicate(timeout=PATIENCE)[1]
        node.shutdown()
    assert max(node.deadlines) < node.deadlines[0] + TOKEN_LIFE < 1000 + STOP
    assert load.returncode == 1
    assert "may or may not have committed" in said
