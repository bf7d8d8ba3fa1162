"""A shipment tracker: scans from depots go in, and customers' questions are answered.

Usage: tracker.py NODES scan EVENT SHIPMENT STATUS   record a scan, once however often it is sent
       tracker.py NODES find CONSIGNEE [LEAST_KG]    list a consignee's shipments
       tracker.py NODES count                        show how many scans each status has had
       tracker.py NODES notify                       print each change, going on from the last run
"""

import json
import sys
from datetime import timedelta

import varve
from varve import KeyRange, ops

SHIPMENTS = "shipment/"
# A depot sends a scan again for no longer than this.
RESEND_WINDOW = timedelta(days=1)


def scan(db: varve.Client, event: str, shipment_id: str, status: str) -> None:
    """One commit changes the shipment, counts the scan and remembers its event."""
    key, event_key = SHIPMENTS + shipment_id, f"event/{event}"
    while True:
        row, seen = db.get_many([key, event_key])
        if seen:
            print("already recorded")
            return
        if row is None:
            sys.exit(f"there is no shipment {shipment_id}")
        shipment = json.loads(row.value) | {"status": status}
        try:
            db.commit(
                [
                    ops.check(key, row.version),
                    ops.put(key, json.dumps(shipment)),
                    ops.increment(f"scans/{status}"),
                    ops.insert(event_key, "", expires=RESEND_WINDOW),
                ]
            )
        except varve.ConflictError:
            continue  # Another scan came first, perhaps a copy of this one.
        print("recorded")
        return


def find(db: varve.Client, consignee: str, least_kg: str = "0") -> None:
    """The index makes this quick. The answer is the same while it is being built."""
    db.create_index("by-consignee", SHIPMENTS, "consignee")
    wanted: list[varve.Condition] = [
        ("consignee", "=", consignee),
        ("weight_kg", ">=", float(least_kg)),
    ]
    with db.snapshot() as snapshot:
        for row in snapshot.scan(SHIPMENTS, where=wanted, fields=["status"]):
            print(row.key.decode(), json.loads(row.value).get("status"))


def count(db: varve.Client) -> None:
    with db.snapshot() as snapshot:
        for row in snapshot.scan("scans/"):
            print(row.key.decode().removeprefix("scans/"), int(row.value))


def notify(db: varve.Client) -> None:
    """The cluster keeps its place. After a crash it may repeat a change, and misses none."""
    pages = db.follow(keys=KeyRange(SHIPMENTS), cursor="notify")
    print("following", flush=True)
    for page in pages:
        for change in page.changes:
            status = json.loads(change.value).get("status") if change.value else "deleted"
            print(change.key.decode(), status, flush=True)


def main(nodes: str = "", *words: str) -> None:
    match words:
        case ["scan", event, shipment_id, status]:
            scan(varve.connect(nodes), event, shipment_id, status)
        case ["find", consignee, *least_kg] if len(least_kg) <= 1:
            find(varve.connect(nodes), consignee, *least_kg)
        case ["count"]:
            count(varve.connect(nodes))
        case ["notify"]:
            notify(varve.connect(nodes))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main(*sys.argv[1:])
