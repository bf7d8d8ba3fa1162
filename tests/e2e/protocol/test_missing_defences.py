"""What only a private network protects. Each test is expected to fail."""

import contextlib
import socket
import ssl

import pytest
from harness import PATIENCE
from rig.ports import LOOPBACK


class UndefendedError(Exception):
    pass


pytestmark = pytest.mark.xfail(
    strict=True, raises=UndefendedError, reason="journal/bugs/missing-defences.md"
)


@pytest.fixture
def locked(start_cluster, tmp_path):
    (tmp_path / "old").write_text("old")
    return start_cluster(1, password_file=tmp_path / "old", client_options={"password": "old"})


def test_the_peer_port_signs_no_handshake_for_a_stranger(locked):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with (
        socket.create_connection((LOOPBACK, locked.leader().peer_port), PATIENCE) as plain,
        contextlib.suppress(ssl.SSLError),
        context.wrap_socket(plain),
    ):
        raise UndefendedError
