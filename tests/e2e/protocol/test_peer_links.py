"""Links between nodes that were given no certificates."""

import pytest
from harness import wait_until
from rig.delay import delayed

# The leader gives this address to its peers, and does not listen on it.
PROXY_HOST = "127.0.0.2"
VALUE = b"as it was sent " * 200


def flipped(piece):
    middle = len(piece) // 2
    return piece[:middle] + bytes([piece[middle] ^ 1]) + piece[middle + 1 :]


def replayed(piece):
    return piece + piece


@pytest.mark.parametrize("change", [flipped, replayed])
def test_a_write_that_was_changed_on_its_way_is_not_believed(start_cluster, connect, change):
    cluster = start_cluster(1, advertise=PROXY_HOST)
    leader, changed = cluster.leader(), []

    def edit(piece):
        if changed or len(piece) < len(VALUE):
            return piece
        changed.append(piece)
        return change(piece)

    port = leader.peer_port
    with delayed((PROXY_HOST, port), ("127.0.0.1", port), lambda: 0, edit=edit):
        db = connect(cluster.add_node(advertise="127.0.0.1", never_lead=True))
        wait_until(lambda: db("SET", "first", 1) == "OK")
        assert db("SET", "k", VALUE) == "OK"
        assert [value for _, value in leader.call("HISTORY", "k")] == [VALUE]
    assert b"as it was sent" not in changed[0]
    assert leader.info()["varve_peer_links_damaged"] == 1
