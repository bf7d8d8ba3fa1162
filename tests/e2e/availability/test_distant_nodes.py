"""Nodes so far apart that a link takes longer to open than an open one may stay silent."""

from harness import wait_until
from rig.delay import delayed

# Behind a proxy, the leader's first answer takes two of these. A link may be silent for 2 s.
DELAY = 1.2
# The leader gives this address to its peers, and does not listen on it.
PROXY_HOST = "127.0.0.2"


def test_a_distant_follower_joins_its_leader(start_cluster):
    cluster = start_cluster(1, advertise=PROXY_HOST)
    leader = cluster.leader()
    leader.call("SET", "k", "v")
    port = leader.peer_port
    with delayed((PROXY_HOST, port), ("127.0.0.1", port), lambda: DELAY):
        follower = cluster.add_node(advertise="127.0.0.1", never_lead=True)
        wait_until(lambda: follower.call("GET", "k") == b"v", "a current read")
