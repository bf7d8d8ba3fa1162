"""A dispatcher's report: shipments by depot and status, all as of one moment.

Usage: dispatcher_report.py NODES [WHEN]

However long the scan takes, and whatever is written or fails meanwhile, each shipment is counted
exactly once.
"""

import json
import sys
from collections import Counter

import varve


def depot_and_status(value: bytes) -> tuple[str, str]:
    try:
        shipment = json.loads(value)
        return str(shipment["depot"]), str(shipment["status"])
    except (ValueError, KeyError, TypeError):
        return "?", "unreadable"


def report(db: varve.Client, at: varve.When = "LATEST") -> None:
    counts: Counter[tuple[str, str]] = Counter()
    with db.snapshot(at) as snapshot:
        for row in snapshot.scan(prefix="shipment/"):
            counts[depot_and_status(row.value)] += 1
    print(f"{counts.total()} shipments at timestamp {snapshot.ts}")
    for (depot, status), count in sorted(counts.items()):
        print(f"{depot:<12} {status:<12} {count:>9}")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    with varve.connect(sys.argv[1]) as cluster:
        report(cluster, *sys.argv[2:])
