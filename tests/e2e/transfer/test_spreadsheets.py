"""`export --format csv`, and `import --insert-only`."""

import csv
import io
import json

import pytest
from harness import varve


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.follower()


def exported(node, prefix, *options):
    command = [
        "export",
        "--node",
        node.address,
        "--prefix",
        prefix.decode(),
        "--format",
        "csv",
        *options,
    ]
    return varve(*command, text=False).stdout


def table(data):
    return list(csv.reader(io.StringIO(data.decode("utf-8-sig"), newline="")))


def test_each_field_gets_a_column(node, key):
    node.call("SET", key + b"1", '{"port":"Hull, UK","kg":1.10,"to":{"zone":-7,"ok":true}}')
    node.call("SET", key + b"2", '{"kg":null,"tags":[1.0,"a",{"b":[]}],"note":"say \\"hi\\"\\n"}')
    node.call("SET", key + b"3", "not JSON")
    node.call("SET", key + b"4", '{"kg":1,"kg":2}')
    node.call("SET", key + b"5", b"{}\0\xff")
    k = key.decode()
    assert table(exported(node, key)) == [
        ["key", "port", "kg", "to.zone", "to.ok", "tags", "note", "value"],
        [k + "1", "Hull, UK", "1.10", "-7", "true", "", "", ""],
        [k + "2", "", "", "", "", '[1.0,"a",{"b":[]}]', 'say "hi"\n', ""],
        [k + "3", "", "", "", "", "", "", "not JSON"],
        [k + "4", "", "", "", "", "", "", '{"kg":1,"kg":2}'],
        [k + "5", "", "", "", "", "", "", "{}\\x00\\xff"],
    ]
    filtered = exported(node, key, "--where", "kg > 1", "--fields", "to.zone,port")
    assert table(filtered)[:2] == [["key", "to.zone", "port"], [k + "1", "-7", "Hull, UK"]]
    assert exported(node, key + b"none") == b"key\r\n"


def test_text_stays_text_in_a_spreadsheet(node, key):
    texts = ["=1+1", "+44 20", "-2+3", "@SUM(A1)", "\t=1", " -inf", "Zoë"]
    fields = {"=HYPERLINK()": "", "Key": "-1e-3"} | dict(zip("abcdefg", texts, strict=True))
    node.call("SET", key, json.dumps(fields))
    data = exported(node, key)
    assert data.startswith(b"\xef\xbb\xbf")
    header, row = table(data)
    assert header[:3] == ["_key", "'=HYPERLINK()", "Key"]
    assert row[2:] == ["-1e-3", *("'" + text for text in texts[:-1]), "Zoë"]


def test_more_fields_than_a_spreadsheet_has_columns_are_refused(node, key, tmp_path):
    node.call("SET", key, json.dumps(dict.fromkeys(range(16_384), 0)))
    command = ["export", tmp_path / "out.csv", "--node", node.address, "--prefix", key.decode()]
    refused = varve(*command, "--format", "csv", check=False)
    assert (refused.returncode, "--fields" in refused.stderr) == (2, True)
    assert not list(tmp_path.glob("out.csv*"))


def test_an_import_that_only_inserts_overwrites_nothing(node, key):
    rows = [{"key": f"{i:04}", "value": "file"} for i in range(2500)]
    rows[8]["expires"] = node.call("NOW") + 3600 * 10**6
    rows += [{"key": "0001", "value": "again"}, {"key": "2499", "value": "again"}]
    for taken in (b"0000", b"0007", b"2100"):
        node.call("SET", key + taken, "kept")

    def insert():
        command = ["import", "--node", node.address, "--prefix", key.decode(), "--insert-only"]
        return varve(*command, input="\n".join(map(json.dumps, rows))).stdout

    assert insert().startswith("Inserted 2,497 rows, and skipped 5 whose keys existed, readable")
    assert insert() == "Inserted 0 rows, and skipped 2,502 whose keys existed.\n"
    values = node.call("MGET", *(key + b"%04d" % i for i in range(2500)))
    assert values == [b"kept" if i in {0, 7, 2100} else b"file" for i in range(2500)]
    assert node.call("TTL", key + b"0008") > 0
