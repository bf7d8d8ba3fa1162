"""A cluster whose keys for the store come from a mock of a container's endpoint."""

import http.server
import json
import os
import subprocess
import threading
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

import pytest
from harness import STEADY_LEASE
from s3_proxy import failure


def temporary_key(minio_url: str) -> dict[str, str]:
    root = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(os.environ)
    signed = ["curl", "-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:sts", "-u", root]
    answer = ElementTree.fromstring(
        subprocess.check_output([*signed, "-d", "Action=AssumeRole&Version=2011-06-15", minio_url])
    )
    fields = {name: name for name in ("AccessKeyId", "SecretAccessKey", "Expiration")}
    fields["Token"] = "SessionToken"
    return {name: answer.findtext(f".//{{*}}{tag}", "") for name, tag in fields.items()}


@pytest.fixture
def keys(
    proxied_store: str, proxy: Any, monkeypatch: pytest.MonkeyPatch
) -> Iterator[list[dict[str, str]]]:
    """MinIO's keys. Nodes are given the first, and the proxy says that any other has expired."""
    keys = [temporary_key(proxy.store.geturl()) for _ in range(3)]

    class Endpoint(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(keys[0]).encode())

    forward = proxy.RequestHandlerClass.ask_store

    def ask_store(request: Any, body: bytes) -> Any:
        good = request.headers["x-amz-security-token"] == keys[0]["Token"]
        return forward(request, body) if good else failure(400, "ExpiredToken")

    monkeypatch.setattr(proxy.RequestHandlerClass, "ask_store", ask_store)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Endpoint) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            if name != "AWS_ENDPOINT_URL":
                monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        url = f"http://127.0.0.1:{server.server_port}/"
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", url)
        yield keys
        server.shutdown()


def test_no_request_fails_when_keys_expire_without_notice(
    keys: list[dict[str, str]], proxied_store: str, start_cluster: Any
) -> None:
    node = start_cluster(1, store=proxied_store).leader()
    node.call("CONFIG", "SET", "lease", STEADY_LEASE)
    secrets = [key[part] for key in keys for part in ("SecretAccessKey", "Token")]
    for renewals in (1, 2):
        del keys[0]
        node.call("SET", "large", bytes([renewals]) * 100_000)
        assert node.call("GET", "large") == bytes([renewals]) * 100_000
        assert node.info()["varve_store_key_renewals"] == renewals
    assert node.info()["varve_store_key_refusals"] == 0
    assert not [secret for secret in secrets if secret in node.log()]
