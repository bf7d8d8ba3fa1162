"""A proxy before MinIO, with which a test can answer or hold up chosen requests."""

import contextlib
import hashlib
import hmac
import http.client
import http.server
import os
import re
import threading
import time
from urllib.parse import urlsplit

import pytest
from harness import PATIENCE


def failure(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode()


def strip_header(request, header):
    """Takes a header out of a request that has no query, and signs the rest again."""
    headers = request.headers
    key_id, scope, signed = re.search(
        r"Credential=([^/]+)/([^,]+),SignedHeaders=([^,]+)", headers["Authorization"]
    ).groups()
    names = [name for name in signed.split(";") if name != header.lower()]
    signed = ";".join(names)
    lines = [request.command, request.path, "", *(f"{name}:{headers[name]}" for name in names)]
    lines += ["", signed, headers["x-amz-content-sha256"]]
    digest = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    mac = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{headers['x-amz-date']}\n{scope}\n{digest}",
    ]:
        mac = hmac.digest(mac, part.encode(), "sha256")
    del headers[header]
    headers.replace_header(
        "Authorization",
        f"AWS4-HMAC-SHA256 Credential={key_id}/{scope},SignedHeaders={signed},"
        f"Signature={mac.hex()}",
    )


class _Forward(http.server.BaseHTTPRequestHandler):
    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, answer = self.server.intercept(self.command, self.path) or self.ask_store(body)
        self.send_response(status)
        self.send_header("Content-Length", len(answer))
        self.send_header("X-Amz-Request-Id", "1")
        with contextlib.suppress(ConnectionError):  # Its other copy was answered first.
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else answer)

    def ask_store(self, body):
        with contextlib.closing(http.client.HTTPConnection(self.server.store.netloc)) as store:
            store.request(self.command, self.path, body, dict(self.headers))
            reply = store.getresponse()
            return reply.status, reply.read()

    def date_time_string(self, timestamp=None):
        return super().date_time_string(self.server.clock())

    def log_message(self, *_):
        pass

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward


class Proxy(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Forward)
        self.store = urlsplit(os.environ["AWS_ENDPOINT_URL"])
        # The environment of a process that goes around the proxy.
        self.direct = dict(os.environ)
        # Takes a method and a path. Gives a status and a body, or None to pass the request on.
        self.intercept = lambda *_: None
        # Gives a reply's date, on the thread that ran `intercept` for its request.
        self.clock = time.time

    def answer(self, method, part, status, body=b""):
        """From now on, to each request whose path has this part."""
        self.intercept = lambda m, path: (status, body) if m == method and part in path else None

    @contextlib.contextmanager
    def holding(self, method, part):
        """Holds up such requests meanwhile. Gives a function that waits for the first.

        In `part`, `$` stands for the end of the path.
        """
        arrived, released, first_copies = threading.Event(), threading.Event(), {}

        def hold(its_method, path):
            if its_method != method or part not in f"{path}$" or released.is_set():
                return None
            copy = first_copies.setdefault(path, threading.get_ident())
            arrived.set()
            released.wait()
            # Only one copy goes on, so that none lands after its sender has moved on.
            return None if copy == threading.get_ident() else failure(500, "InternalError")

        def wait():
            assert arrived.wait(PATIENCE), f"no {method} of {part} came"

        self.intercept = hold
        try:
            yield wait
        finally:
            released.set()


@contextlib.contextmanager
def running_proxy():
    """The AWS_ variables point at it meanwhile."""
    with Proxy() as server, pytest.MonkeyPatch.context() as patch:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        try:
            yield server
        finally:
            server.shutdown()
