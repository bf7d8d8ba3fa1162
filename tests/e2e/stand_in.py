"""A server that the Python client takes for a node, and whose answers a test chooses."""

import contextlib
import socketserver
import threading
import time

from rig.resp import frame
from varve._login import proof


class Relay(socketserver.StreamRequestHandler):
    """Lets `server.script` answer writes and reads of keys. NODES gives `server.nodes`."""

    def handle(self):
        while header := self.rfile.readline():
            words = [self.read_word() for _ in range(int(header[1:]))]
            if b"TOKEN" in words or words[0] in (b"WITHDEADLINE", b"GETAT", b"CONFIG", b"REPIN"):
                self.server.copies.append(words)
                reply = self.server.script(words)
            elif words[0] == b"NODES":
                nodes = b"".join(frame(*node) for node in self.server.nodes)
                reply = (b"*%d\r\n" % len(self.server.nodes) + nodes).removesuffix(b"\r\n")
            elif words[0] == b"NOW":
                reply = b":%d" % self.server.clock()
            elif words == [b"LOGIN"]:
                reply = b"+challenge"
            elif words[0] == b"LOGIN":
                terms = b" ".join([b"challenge", *words[1:3]]).decode()
                reply = b"+" + proof(b"sesame", "node", terms).encode()
            elif words[0] == b"INFO":
                info = b"varve_cluster_id:1\r\nvarve_name:" + self.server.name.encode()
                info += b"\r\nvarve_applied_ts:%d" % self.server.clock()
                reply = b"$%d\r\n%s" % (len(info), info)
            else:
                reply = {b"HELLO": b"%1\r\n+proto\r\n:3"}.get(words[0], b"+OK")
            if reply is None:
                return
            self.wfile.write(reply + b"\r\n")

    def read_word(self):
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]


@contextlib.contextmanager
def stand_in(name="a"):
    with serving(Relay) as server:
        server.name = name
        server.clock = lambda: time.time_ns() // 1000
        server.copies = []
        server.nodes = []
        yield server


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 64


@contextlib.contextmanager
def serving(handler, port=0, host="127.0.0.1"):
    with _Server((host, port), handler) as server:
        server.address = f"{host}:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
