"""On S3, the looks that fresh reads need share one queue with the log's own."""

import time

from rig.resp import frame

WARNING = "too long for a lease"


def test_reads_do_not_make_a_store_seem_too_slow(start_behind_link, connect):
    delay = 0
    node = start_behind_link(lambda: delay)
    readers = [connect(node) for _ in range(100)]
    try:
        for tenths in range(1, 8):
            delay = tenths / 10
            time.sleep(1)
        assert WARNING not in node.log(), "it seems too slow with no reads"
        for reader in readers * 15:
            reader.send(frame("GET", "k"))
            time.sleep(0.01)
            assert WARNING not in node.log()
    finally:
        delay = 0
