"""WHERE and FIELDS through each interface. tests/layers has the rules of comparison."""

import json
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pytest
import redis
import varve
from harness import PATIENCE
from harness import varve as run


def shipment(number: int) -> dict[str, Any]:
    """Every seventh is a large value."""
    row = {"id": number, "kg": str(number % 20), "to": {"zone": number % 3, "city": "Zoë"}}
    return row | ({"papers": "p" * 5000} if number % 7 == 0 else {})


# The keys lie unevenly.
ROWS = {b"s/%s%04d" % (b"\xff" if n % 50 else b"", n): shipment(n) for n in range(600)}
WHERE = [("kg", ">", 9), ("to.zone", "!=", 1)]
KEPT = sorted(key for key, row in ROWS.items() if int(row["kg"]) > 9 and row["to"]["zone"] != 1)


def load(cluster: Any) -> None:
    """Half of the rows are in tables, and some of those have been replaced since."""
    client = cluster.leader().client()
    client.mset(dict.fromkeys(list(ROWS)[::2], json.dumps(shipment(11))))
    cluster.checkpoint()
    client.mset({key: json.dumps(row) for key, row in ROWS.items()})
    client.mset({"s/array": "[1]", "s/bytes": b"\xff" * 5000, "s/cut": '{"kg":11,"to":{"zone":0}'})


@pytest.fixture(scope="module")
def node(shared_cluster: Any) -> Any:
    load(shared_cluster)
    return shared_cluster.follower()


@pytest.fixture
def db(node: Any) -> Iterator[varve.Client]:
    with varve.connect(node.address, patience=PATIENCE) as client:
        yield client


def test_a_stock_client_filters_in_a_pipeline(node: Any) -> None:
    pipeline = node.client().pipeline(transaction=False)
    bounds = "FROM", b"s/\xff0013", "TO", b"s/\xff0015"
    kept = "RANGE", "LATEST", *bounds, "WHERE", "id", "=", 14, "WHERE", "to.city", "=", "Zoë"
    pipeline.execute_command(*kept, "FIELDS", 3, "to.zone", "gone", "id")
    pipeline.execute_command(*kept, "KEYSONLY", "REV")
    pipeline.execute_command(*kept)
    values = [value for _, _, rows in pipeline.execute() for _, value, _ in rows]
    assert values == [b'{"to":{"zone":2},"id":14}', None, json.dumps(shipment(14)).encode()]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("RANGE LATEST WHERE a =", "WHERE takes"),
        ("RANGE LATEST WHERE a == 1", "no comparison"),
        ("RANGE LATEST FIELDS 0", "FIELDS takes"),
        ("RANGE LATEST FIELDS a", "FIELDS takes"),
        ("RANGE LATEST FIELDS 2 a", "FIELDS takes"),
        ("RANGE LATEST FIELDS 1 a FIELDS 1 b", "twice"),
        ("RANGE LATEST FIELDS 1 a KEYSONLY", "KEYSONLY"),
        ("DIGEST LATEST WHERE a = 1", "WHERE"),
    ],
)
def test_bad_filters_are_refused(node: Any, words: str, cause: str) -> None:
    with pytest.raises(redis.ResponseError, match=cause):
        node.call(*words.split())


@pytest.mark.parametrize("parallel", [1, 5])
@pytest.mark.parametrize("reverse", [False, True])
def test_python_scans_equal_the_model(db: varve.Client, parallel: int, reverse: bool) -> None:
    with db.snapshot() as snapshot:
        rows = snapshot.scan(
            "s/", where=WHERE, fields=["id"], reverse=reverse, page_rows=20, parallel=parallel
        )
        assert [(row.key, json.loads(row.value)) for row in rows] == [
            (key, {"id": ROWS[key]["id"]}) for key in sorted(KEPT, reverse=reverse)
        ]


def test_python_values_keep_their_types(db: varve.Client) -> None:
    db.put("t/1", '{"a":"true"}')
    db.put("t/2", '{"a":true}')
    db.put("t/3", '{"a":0.10000000000000000001}')

    def kept(value: Any) -> list[bytes]:
        return [row.key for row in db.range(varve.KeyRange("t/"), where=[("a", "=", value)]).rows]

    assert (kept("true"), kept(True), kept(0.1)) == ([b"t/1"], [b"t/2"], [])
    assert kept(Decimal("0.10000000000000000001")) == [b"t/3"]
    for value in (float("nan"), Decimal("Infinity"), b"a", [1]):
        with pytest.raises((TypeError, ValueError), match="compare"):
            kept(value)
    with pytest.raises(TypeError, match="list"):
        db.range(fields="a")
    with pytest.raises(TypeError, match="list"):
        db.range(where=("a", "=", "b"))


def test_a_split_scan_uses_every_node_and_outlives_one(steady_cluster: Any) -> None:
    load(steady_cluster)
    doomed = steady_cluster.follower()
    with (
        varve.connect(doomed.address, patience=PATIENCE) as db,
        db.snapshot() as snapshot,
    ):
        assert [row.key for row in snapshot.scan(where=WHERE, page_rows=5, parallel=6)] == KEPT
        assert all(node.info()["varve_filter_examined_rows"] for node in steady_cluster.nodes)
        rows = snapshot.scan(where=WHERE, page_rows=5, parallel=6)
        keys = [next(rows).key for _ in range(6)]
        doomed.kill()
        assert keys + [row.key for row in rows] == KEPT


def test_scan_and_export_take_filters(node: Any) -> None:
    options = ["--node", node.address, "--prefix=s/", "--where=kg>9", "--where", " to.zone != 1"]
    scanned = run("scan", *options, "--fields=id,to.city", "--limit=1").stdout
    assert scanned == 's/0050\t{"id":50,"to":{"city":"Zoë"}}\n'
    exported = run("export", *options).stdout.splitlines()
    assert [json.loads(json.loads(line)["value"]) for line in exported] == [ROWS[k] for k in KEPT]
    for bad in (["--where=kg"], ["--where=kg==1"], ["--fields=a,"], ["--fields=a", "--keys-only"]):
        refused = run("scan", "--node", node.address, *bad, check=False)
        assert (refused.returncode, refused.stdout) == (2, "")
