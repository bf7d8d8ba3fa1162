"""On a slow store, neither a date nor an age shows a write long before it took effect."""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from rig.resp import frame

LONGEST_UNDER_WAY = 0.5
# The cluster's clock may be slewed meanwhile.
SLACK = 0.05


def test_no_write_is_shown_that_latest_lacked_half_a_second_later(start_cluster, connect):
    node = start_cluster(0, lease="10s").add_node(store_delay="400ms", trust_clock=True)
    wait_until(lambda: node.call("PUT", "k", "v"))
    began = time.time()
    latest = []

    def repeat(number):
        wire = connect(node)
        time.sleep(number / 20)
        while (sent := time.time()) < began + 8 or not latest:
            wire.send(frame("NOW") if number % 2 else frame("PUT", "k", "v"))
            if isinstance(reply := wire.read(), int) and number % 2:
                latest.append((sent, reply))
            time.sleep(0.1)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(repeat, range(20)))

    def version_at(when):
        return wait_until(lambda: node.call("GETAT", when, "k"))[1][0][1]

    def is_too_soon(version, moment):
        return any(ts < version for sent, ts in latest if sent > moment + LONGEST_UNDER_WAY + SLACK)

    for step in range(600):
        date = datetime.datetime.fromtimestamp(began + step / 100, datetime.UTC)
        assert not is_too_soon(version_at(date.isoformat()), date.timestamp())
    for step in range(10):
        age = time.time() - (began + 1 + step / 2)
        version = version_at(f"-{age * 1000:.0f}ms")
        assert not is_too_soon(version, time.time() - age)
