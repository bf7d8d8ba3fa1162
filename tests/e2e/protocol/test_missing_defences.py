"""What only a private network protects. Each test is expected to fail."""

import contextlib
import socket
import ssl

import pytest
from harness import PATIENCE, fetch, wait_until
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


def test_a_user_can_be_limited_to_reads(locked, connect):
    wire = connect(locked.leader())
    assert wire("AUTH", "old") == "OK"
    if wire("ACL", "SETUSER", "reader", "on", ">other", "~*", "+@read") != "OK":
        raise UndefendedError


def test_the_status_page_needs_the_password(locked):
    if fetch(f"{locked.leader().url}/status.json")[0] not in (401, 403):
        raise UndefendedError


def test_the_peer_port_signs_no_handshake_for_a_stranger(locked):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with (
        socket.create_connection((LOOPBACK, locked.leader().peer_port), PATIENCE) as plain,
        contextlib.suppress(ssl.SSLError),
        context.wrap_socket(plain),
    ):
        raise UndefendedError


def test_the_password_can_be_changed_one_node_at_a_time(locked, tmp_path):
    (tmp_path / "new").write_text("new")
    leader = locked.leader()
    locked.add_node(wait=False, never_lead=True, password_file=tmp_path / "new")

    def has_joined():
        return len(leader.call("NODES")) == 2

    wait_until(lambda: has_joined() or leader.info()["varve_peer_links_failed"] > 3)
    if not has_joined():
        raise UndefendedError
