"""With right clocks, a date beside a crash is served, and is exact."""

import datetime
import time


def test_each_date_shows_the_write_that_was_acknowledged_before_it(start_cluster):
    cluster = start_cluster(nodes=1)
    node, dates = cluster.nodes[0], []
    for quarter in range(4):
        # S3 gives its date in whole seconds, so the crashes come in each part of one.
        crash = int(time.time()) + 2 + quarter / 4
        while time.time() < crash or not dates:
            node.call("PUT", "k", len(dates))
            dates.append(datetime.datetime.now(datetime.UTC).isoformat())
            time.sleep(0.02)
        # Its record says that the others were confirmed, or the last date would be in doubt.
        node.call("PUT", "other", "v")
        node.kill()
        node = cluster.add_node()
    found = [int(node.call("GETAT", date, "k")[1][0][0]) for date in dates]
    assert found == list(range(len(dates)))
