"""The example that uses the feed, counters, expiry, filters and indexes together."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, varve, wait_until
from rig.nodes import ROOT

EXAMPLES = ROOT / "clients/python/examples"


def test_the_tracker_counts_each_scan_once_and_misses_none_as_its_leader_dies(start_cluster):
    cluster = start_cluster(3)
    nodes = ",".join(node.address for node in cluster.nodes)
    varve("import", EXAMPLES / "shipments.csv", "--key=id", "--prefix=shipment/", "--node", nodes)
    command = [sys.executable, EXAMPLES / "tracker.py", nodes]
    options = {"env": os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}, "text": True}

    def tracker(*words):
        return subprocess.check_output([*command, *words], timeout=PATIENCE, **options).splitlines()

    def notified_until(line):
        lines, limited = [], ["timeout", str(PATIENCE), *command, "notify"]
        with subprocess.Popen(limited, stdout=subprocess.PIPE, **options) as notify:
            while (read := notify.stdout.readline()) != line + "\n":
                assert read, lines
                lines.append(read.strip())
            notify.terminate()
        return lines

    notified_until("following")
    assert tracker("find", "Ashby Mills") == ["shipment/1002 loaded", "shipment/1004 delivered"]
    scans = [("scan", f"e{i}", shipment, "held") for i, shipment in enumerate(["1001", "1002"] * 2)]
    with ThreadPoolExecutor(4) as pool:
        replies = pool.map(lambda words: tracker(*words), scans * 2)
        first = next(replies)
        cluster.leader().kill()
        assert {first[0], *(reply[0] for reply in replies)} == {"recorded", "already recorded"}
    assert tracker("scan", "last", "1005", "lost") == ["recorded"]

    assert tracker("count") == ["held 4", "lost 1"]
    leader = cluster.leader()
    assert 3600 < leader.call("TTL", "event/e0") <= 24 * 3600
    wait_until(lambda: leader.call("INDEX", "LIST")[0][3] == b"ready")
    assert tracker("find", "Ashby Mills", "10") == ["shipment/1002 held"]
    changes = notified_until("shipment/1005 lost")[1:]
    assert sorted(changes) == ["shipment/1001 held"] * 2 + ["shipment/1002 held"] * 2
