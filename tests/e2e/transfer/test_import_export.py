"""`varve scan`, `export` and `import`."""

import base64
import json
import os
import random
import re
import subprocess

import pytest
from harness import PATIENCE, varve, wait_until
from rig.nodes import BINARY

CLEAN = 'id,status,note\n7,loaded,"fragile, ""glass"""\n8,booked,"Zoë\nrings first"\n9,lost,\n'
CLEAN_ROWS = {
    "7": {"status": "loaded", "note": 'fragile, "glass"'},
    "8": {"status": "booked", "note": "Zoë\nrings first"},
    "9": {"status": "lost", "note": ""},
}
ROW = '{"key":"a","value":"1"}\n'


@pytest.fixture
def tool(shared_cluster):
    """Runs a subcommand against a follower, with bytes in and out."""
    address = shared_cluster.follower().address

    def run(command, *arguments, data=b"", **options):
        data = data.encode() if isinstance(data, str) else data
        return varve(command, "--node", address, *arguments, input=data, text=False, **options)

    return run


@pytest.fixture
def prefix():
    return os.urandom(8).hex() + "/"


def stored(tool, prefix):
    rows = map(json.loads, tool("export", "--prefix", prefix).stdout.splitlines())
    return {row["key"].removeprefix(prefix): row["value"] for row in rows}


def numbered_rows(count, value="v" * 100):
    return "".join(f'{{"key":"{number:07}","value":"{value}"}}\n' for number in range(count))


def start(command, node, *arguments):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([BINARY, command, "--node", node.address, *arguments], **pipes)


def wait_for_members(node, count):
    wait_until(lambda: len(node.call("NODES")) == count, "every node to join")


def test_export_and_import_lose_no_byte(start_cluster, tmp_path):
    [source], [target] = start_cluster(1).nodes, start_cluster(1).nodes
    chance = random.Random(1)
    pieces = [b"a", b'"', b"\\", b"\r\n", b"\x1b", b"\x7f", "\x9b\ufeffé🚚".encode()]
    rows = {bytes([byte]): bytes([byte]) * byte for byte in range(256)}
    rows |= {b"t%d" % n: b"".join(chance.choices(pieces, k=n * 7)) for n in range(400)}
    rows |= {b"\xff" * 4096: b"", b"half": b"\xed\xa0\x80", b"cut": "é".encode()[:1]}
    rows |= {b"binary": chance.randbytes(64 << 20), b"text": b'"\n\\x' * (16 << 20)}
    for key, value in rows.items():
        source.call("PUT", key, value)

    file = tmp_path / "rows.jsonl"
    assert f"Exported {len(rows)} rows" in varve("export", "--node", source.address, file).stderr
    assert f"Imported {len(rows)} rows" in varve("import", "--node", target.address, file).stdout
    for key, value in rows.items():
        assert target.call("GET", key) == value

    def field(row, name):
        return row[name].encode() if name in row else base64.b64decode(row[name + "_base64"])

    with file.open("rb") as lines:
        assert {field(r, "key"): field(r, "value") for r in map(json.loads, lines)} == rows
    file.unlink()


def test_scan_takes_bounds_and_a_time(tool, prefix, shared_cluster):
    tool("import", "--prefix", prefix, data=numbered_rows(9, "old"))
    ts = shared_cluster.leader().call("NOW")
    tool("import", "--prefix", prefix, data=numbered_rows(10, "new"))

    def scan(*options):
        options = [f"{prefix}{o:07}" if isinstance(o, int) else o for o in options]
        lines = tool("scan", "--prefix", prefix, *options).stdout.decode().splitlines()
        return [line.removeprefix(prefix + "000000") for line in lines]

    assert scan("--at", str(ts), "--after", 6) == ["7\told", "8\told"]
    assert scan("--from", 2, "--before", 4) == ["2\tnew", "3\tnew"]
    assert scan("--to", 5, "--reverse", "--limit=2", "--keys-only") == ["5", "4"]
    assert scan("--at", "-9m") == []
    assert json.loads(scan("--json", "--limit=1")[0])["value"] == "new"
    assert b"is not a time" in tool("scan", "--at", "noon", check=False).stderr


def test_no_control_byte_reaches_the_output(tool, prefix, shared_cluster):
    hostile = b"\x1b[2J\t\n\x7f\\" + "\x9bé".encode()
    shared_cluster.leader().call("PUT", prefix.encode() + b"\x9b", hostile)
    text = tool("scan", "--prefix", prefix).stdout.decode()
    assert text == prefix + r"\x9b" + "\t" + r"\x1b[2J\t\n\x7f\\\xc2\x9bé" + "\n"
    assert tool("export", "--prefix", prefix).stdout.decode().rstrip("\n").isprintable()
    for options in ([], ["--key=id"]):
        message = tool("import", *options, data=hostile, check=False).stderr.decode()
        assert r"\x1b[2J" in message
        assert message.replace("\n", "").isprintable()


@pytest.mark.parametrize(("command", "code"), [("scan", 0), ("export", 1)])
def test_a_closed_pipe_fails_only_an_export_and_unpins(tool, prefix, shared_cluster, command, code):
    tool("import", "--prefix", prefix, data=numbered_rows(30_000))
    with start(command, shared_cluster.follower(), "--prefix", prefix) as process:
        assert prefix.encode() in process.stdout.readline()
        process.stdout.close()
        assert process.wait(PATIENCE) == code
        assert (b"varve" in process.stderr.read()) == bool(code)
    assert shared_cluster.leader().call("PINS") == []


def test_a_failed_export_leaves_the_earlier_file(tool, tmp_path):
    file = tmp_path / "rows.jsonl"
    file.write_text(ROW)
    assert b"TOOOLD" in tool("export", file, "--at=1", check=False).stderr
    assert [(path, path.read_text()) for path in tmp_path.iterdir()] == [(file, ROW)]


def test_a_slow_scan_stays_pinned_and_outlives_its_node(start_cluster):
    cluster = start_cluster(retention="1s", checkpoint_interval="100ms")
    victim, survivor = cluster.followers()
    wait_for_members(victim, 3)
    varve("import", "--node", victim.address, input=numbered_rows(60_000, "old"))
    with start("scan", victim) as process:
        first = process.stdout.readline()
        [[_, ts, _]] = survivor.call("PINS")
        varve("import", "--node", victim.address, input=numbered_rows(60_000, "new"))
        wait_until(lambda: survivor.info()["varve_horizon_ts"] == ts, "the horizon to meet the pin")
        victim.kill()
        rows = (first + process.stdout.read()).decode().splitlines()
        assert process.wait(PATIENCE) == 0
    assert rows == [f"{number:07}\told" for number in range(60_000)]


def test_an_import_keeps_the_files_order_while_the_leader_dies(cluster):
    leader, survivor = cluster.leader(), cluster.follower()
    wait_for_members(leader, 3)
    chance, last = random.Random(2), {}
    with start("import", leader) as process:
        for number in range(100_000):
            key = f"{chance.randrange(30_000):05}"
            last[key] = str(number)
            process.stdin.write(b'{"key":"%s","value":"%d"}\n' % (key.encode(), number))
            if number == 50_000:
                leader.kill()
        output, errors = process.communicate(timeout=5 * PATIENCE)
    assert output.startswith(b"Imported 100,000 rows"), errors
    rows = varve("scan", "--node", survivor.address).stdout.splitlines()
    assert dict(row.split("\t") for row in rows) == last


def test_rows_from_a_slow_pipe_are_not_held_back(shared_cluster, prefix):
    node = shared_cluster.follower()
    with start("import", node, "--prefix", prefix) as process:
        process.stdin.write(ROW.replace("\n", "\r\n").encode())
        process.stdin.flush()
        wait_until(lambda: node.call("GET", prefix + "a") == b"1", "the first row")
        assert process.communicate(timeout=PATIENCE)[0].startswith(b"Imported 1 row,")


def test_a_bad_line_stops_the_import_exactly_there(tool, prefix):
    done = tool("import", "--prefix", prefix, data=numbered_rows(5000) + "{\n" + ROW, check=False)
    assert done.returncode == 2
    assert b"line 5001: " in done.stderr
    assert b"the 5,000 before that line" in done.stderr
    assert list(stored(tool, prefix)) == [f"{number:07}" for number in range(5000)]


def test_json_lines_as_windows_saves_them(tool, prefix):
    data = '\ufeff{"key":"a","value":"1"}\r\n \r\n{ "value": "\\u00e9", "key_base64": "Yg==" }'
    tool("import", "--prefix", prefix, data=data)
    assert stored(tool, prefix) == {"a": "1", "b": "é"}


def test_csv_as_a_spreadsheet_saves_it(tool, prefix):
    data = "\ufeff" + f"Shipments,,\n,,\n{CLEAN},,\n".replace("\n", "\r\n")
    tool("import", "--key=id", "--prefix", prefix, data=data)
    assert {key: json.loads(text) for key, text in stored(tool, prefix).items()} == CLEAN_ROWS


@pytest.mark.parametrize(
    ("options", "code", "last", "said"),
    [
        ([], 2, [], b"line 5: the last row has 'Total'"),
        (["--totals=skip"], 0, [], b"Skipped as totals: line 5"),
        (["--totals=keep"], 0, ["Total"], b""),
    ],
)
def test_only_the_last_row_may_be_one_of_totals(tool, prefix, options, code, last, said):
    data = "id,berths\nSUL,1\nSUM,2\nSUN,3\nTotal,6\n"
    done = tool("import", "--key=id", *options, "--prefix", prefix, data=data, check=False)
    assert (done.returncode, list(stored(tool, prefix))) == (code, ["SUL", "SUM", "SUN", *last])
    assert said in done.stderr


def test_the_user_can_say_where_the_header_is(tool, prefix):
    data = "Sorted by,id\nid,port\n1,Hull\n"
    tool("import", "--key=id", "--header-line=2", "--prefix", prefix, data=data)
    assert stored(tool, prefix) == {"1": '{"port":"Hull"}'}


@pytest.mark.parametrize("options", [[], ["--quiet"]])
def test_the_last_line_has_the_timestamp_even_after_a_title(tool, prefix, options):
    done = tool("import", "--key=id", "--prefix", prefix, *options, data="Title\n" + CLEAN)
    assert re.fullmatch(rb"Imported 3 rows, readable from timestamp \d+\.\n", done.stdout)
    assert b"The header was on line 2" in done.stderr


def test_rows_with_one_key_are_counted_as_one_key(tool, prefix):
    data = ROW + ROW + numbered_rows(5000) + ROW
    said = tool("import", "--prefix", prefix, data=data).stdout
    assert said.startswith(b"Imported 5,003 rows into 5,001 keys (")


BAD_CSV = [
    ("", "line 1: there is no header"),
    (CLEAN + "10\n", "line 6: the header on line 1 has 3 columns, and this row has 1"),
]
BAD_JSON = [
    (CLEAN, "line 1: .* For CSV, name the key column with --key"),
    (f"[{ROW}]", "line 1: this is a JSON array"),
    (ROW + '{"key":"a",\n', "line 2: it ends inside an object"),
    (ROW.strip() + ROW, "line 1: bad JSON at byte 24"),
    ('{"key":"a"}', 'the object has no "value"'),
    ('{"key":7,"value":""}', '"key" must be a string'),
    ('{"key":"a","value":{}}', '"value" must be a string'),
    ('{"key":"a","key_base64":"YQ=="}', "the key is given twice"),
    ('{"key":"a","value":"","ttl":1}', "but not 'ttl'"),
    ('{"key":"a","value_base64":"!"}', "is not base64"),
    ('{"key":"a","value":"\\udc00"}', "surrogate"),
    (json.dumps({"key": "k" * 4096, "value": ""}), "a key must have 1 to 4096 bytes"),
]


@pytest.mark.parametrize(
    ("options", "data", "message"),
    [(["--key=id"], *case) for case in BAD_CSV] + [([], *case) for case in BAD_JSON],
    ids=lambda value: str(value)[-30:],
)
def test_a_bad_file_gets_its_line_and_cause(tool, prefix, options, data, message):
    done = tool("import", "--prefix", prefix, *options, data=data, check=False)
    assert done.returncode == 2
    assert re.search(message, done.stderr.decode()), done.stderr
