"""An import that was stopped for longer than a token lasts sends no further copy of a commit."""

import contextlib
import socketserver
import subprocess
import threading

import pytest
from harness import PATIENCE
from rig.clocks import Clock
from rig.nodes import BINARY
from rig.resp import read_reply


class ForgetfulNode(socketserver.ThreadingTCPServer):
    """Hangs up at each commit. After the first, it answers only `greetings` INFOs until `woken`."""

    daemon_threads = True

    def __init__(self, greetings):
        super().__init__(("127.0.0.1", 0), Conversation)
        self.greetings = threading.Semaphore(greetings)
        self.committed, self.stalled, self.woken = (threading.Event() for _ in range(3))
        self.late_copies = 0


class Conversation(socketserver.StreamRequestHandler):
    def handle(self):
        node = self.server
        with contextlib.suppress(OSError):
            while (command := read_reply(self.rfile, "utf-8")[0]) != b"COMMIT":
                if command == b"NODES":
                    self.wfile.write(b"*0\r\n")
                    continue
                if node.committed.is_set() and not node.greetings.acquire(blocking=False):
                    node.stalled.set()
                    node.woken.wait()
                self.wfile.write(b"+varve_cluster_id:0a\r\n")
            node.late_copies += node.woken.is_set()
            node.committed.set()


# The stop comes while it looks for another node, or while the copy waits for its connection.
@pytest.mark.parametrize("greetings", [0, 1])
def test_no_copy_is_sent_after_a_long_stop(tmp_path, greetings):
    clock, file = Clock(tmp_path / "clock"), tmp_path / "rows.jsonl"
    file.write_text('{"key":"a","value":"1"}\n')
    with ForgetfulNode(greetings) as node:
        threading.Thread(target=node.serve_forever, args=(0.05,), daemon=True).start()
        address = f"--node=127.0.0.1:{node.server_address[1]}"
        command = [*clock.prefix, BINARY, "import", address, file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as load:
            assert node.stalled.wait(PATIENCE)
            clock.miss(-300)
            node.woken.set()
            said = load.communicate(timeout=PATIENCE)[1]
        node.shutdown()
    assert (node.late_copies, load.returncode) == (0, 1)
    assert "may or may not commit" in said
