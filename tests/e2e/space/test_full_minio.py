"""A MinIO whose drives have over 1% free, but too little for an upload, does not say so."""

import random
import time

from durability.test_drives_in_turn import NOTICE_SECONDS, STORE, answer, pool  # noqa: F401
from harness import wait_until


def test_a_value_that_does_not_fit_gets_full(pool, start_cluster):  # noqa: F811
    drives = pool(3, parity=1)
    [node] = start_cluster(1, store=STORE).nodes
    value = random.Random(1).randbytes(16 << 20)

    def verdict():
        word = answer(node, "SET", "large", value)
        return word in (True, "FULL", "UNAVAILABLE") and word

    # The drives must be over half full, and MinIO must have measured them.
    for disk in range(3):
        drives.leave_room(disk, 22 << 20)
        (drives.machine / f"disk{disk}" / "ballast").write_bytes(bytes(16 << 20))
    time.sleep(NOTICE_SECONDS)
    assert wait_until(verdict) == "FULL"
    for disk in range(3):
        drives.leave_room(disk, 256 << 20)
    wait_until(lambda: node.call("SET", "large", value))
