"""A pin of the present is granted however long it takes to reach a leader."""

import pytest
import redis
from harness import wait_until


@pytest.mark.parametrize("when", ["LATEST", "RECENT"])
def test_a_pin_that_waits_past_the_retention_is_not_too_old(start_cluster, when):
    cluster = start_cluster(nodes=2, retention="1s", lease="2s", trust_clock=True)
    leader = cluster.leader()
    [follower] = [node for node in cluster.nodes if node is not leader]
    written = wait_until(lambda: follower.call("PUT", "k", "v"), "a write")
    leader.kill()

    def pin():
        try:
            return follower.call("PIN", when, 600)
        except redis.ResponseError as error:
            if "TOOOLD" in str(error):
                pytest.fail(str(error))
            raise

    pin_id, ts = wait_until(pin, "a pin")
    assert [pin_id, ts] in [listed[:2] for listed in follower.call("PINS")]
    assert follower.call("GETAT", ts, "k") == [ts, [[b"v", written]]]
