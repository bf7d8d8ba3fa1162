"""A safe status update: a shipment only moves forward, and no one else's change is overwritten.

Usage: update_status.py NODES SHIPMENT STATUS
"""

import json
import sys

import varve

STATUSES = ["booked", "loaded", "in-transit", "delivered"]


def advance(db: varve.Client, shipment_id: str, status: str) -> int:
    """Gives the commit timestamp. The client retries through failures, and applies it once."""
    key = f"shipment/{shipment_id}"
    while True:
        row = db.get(key)
        if row is None:
            raise ValueError(f"there is no shipment {shipment_id}")
        shipment = json.loads(row.value)
        if STATUSES.index(status) <= STATUSES.index(shipment["status"]):
            raise ValueError(f"shipment {shipment_id} is already {shipment['status']}")
        shipment["status"] = status
        try:
            return db.update(key, json.dumps(shipment), if_version=row.version)
        except varve.ConflictError:
            continue  # Someone else wrote first, so decide again on what they wrote.


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[3] not in STATUSES:
        sys.exit(f"{__doc__}\nSTATUS is one of: {', '.join(STATUSES)}")
    with varve.connect(sys.argv[1]) as cluster:
        try:
            print(f"{sys.argv[3]} at timestamp {advance(cluster, sys.argv[2], sys.argv[3])}")
        except ValueError as refusal:
            sys.exit(str(refusal))
