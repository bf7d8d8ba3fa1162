"""Links between nodes that do not use TLS."""

import pytest
from harness import wait_until
from rig.delay import delayed

# The leader gives this address to its peers, and does not listen on it.
PROXY_HOST = "127.0.0.2"


class BelievedError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=BelievedError, reason="without TLS, only the start of a link is checked"
)
def test_a_message_that_was_changed_on_a_plain_link_is_not_believed(start_cluster, connect):
    cluster = start_cluster(1, advertise=PROXY_HOST)
    leader, changes = cluster.leader(), []

    def edit(piece):
        changes.extend([piece] * (b"as it was sent" in piece))
        return piece.replace(b"as it was sent", b"changed midway")

    port = leader.peer_port
    with delayed((PROXY_HOST, port), ("127.0.0.1", port), lambda: 0, edit=edit):
        db = connect(cluster.add_node(advertise="127.0.0.1", never_lead=True))
        wait_until(lambda: db("SET", "k", "as it was sent") == "OK" and changes)
        wait_until(lambda: db("SET", "later", 1) == "OK")
        if leader.call("GET", "k") == b"changed midway":
            raise BelievedError
