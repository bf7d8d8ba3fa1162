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
SEMICOLONS = 'id;status;note\n7;loaded;"fragile, ""glass"""\n8;booked;"Zoë\nrings first"\n9;lost;\n'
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


AS_SAVED = {
    "clean": CLEAN,
    "bom and crlf": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "no last newline": CLEAN.rstrip(),
    "semicolons": "sep=;\n" + SEMICOLONS,
    "tabs": SEMICOLONS.replace(";", "\t"),
    "blank rows": CLEAN.replace("\n7", "\n\n,,\n \n7") + ",,\n\n",
    "title": 'Shipments by id, 12" pallets\n"Week 1",,\n\n' + CLEAN,
    "padded, with a capital": SEMICOLONS.replace("id", "ID").replace(";", " ; "),
    "empty last columns": CLEAN.replace("note\n", "note,,\n").replace("lost,", "lost,,,"),
    "a title that is the key column's name": "ID\n\n" + SEMICOLONS,
    "that title in a row of cells": "Id,,\n" + CLEAN,
    "details of the export, then a gap": "Exported,2027-01-05,\n,,\n" + CLEAN,
    "copied with its code block": f"```csv\n{CLEAN}```\n",
    "two files joined": CLEAN.replace("lost", "found") + "\ufeff" + CLEAN,
}


@pytest.mark.parametrize("name", AS_SAVED)
def test_csv_as_people_save_it(tool, prefix, name):
    tool("import", "--key=id", "--prefix", prefix, data=AS_SAVED[name])
    assert {key: json.loads(text) for key, text in stored(tool, prefix).items()} == CLEAN_ROWS


def test_a_byte_order_mark_inside_a_cell_is_text(tool, prefix):
    tool("import", "--key=id", "--prefix", prefix, data='id,note\n1,"a\n\ufeffb"\n')
    assert json.loads(stored(tool, prefix)["1"]) == {"note": "a\n\ufeffb"}


def test_a_byte_order_mark_inside_the_only_column_is_text(tool, prefix):
    tool("import", "--key=id", "--prefix", prefix, data='id\n"a\n\ufeffb"\n"a\nb"\n\ufeffc\n')
    assert set(stored(tool, prefix)) == {"a\n\ufeffb", "a\nb", "c"}


@pytest.mark.parametrize(("choice", "extra"), [("skip", []), ("keep", ["Total"])])
def test_a_row_of_totals_is_skipped_or_kept_as_told(tool, prefix, choice, extra):
    tool("import", "--key=id", "--totals", choice, "--prefix", prefix, data=CLEAN + "Total,,3\n")
    assert list(stored(tool, prefix)) == [*CLEAN_ROWS, *extra]


ONLY_DATA = {
    "a country's code": ("id\nIN\nID\nIE\n", "ID IE IN"),
    "that code beside a name": ("id,name\nID,Indonesia\nId,Freud\n", "ID Id"),
    "that code beside years": ("id,2025,2026\nID,281,283\n", "ID"),
    "that code between blank lines": ("id,name\n\nIN,India\n\nID,Indonesia\n", "ID IN"),
    "a name below a gap": ("id,email\nbob42,b@x.org\n\nalice,a@x.org\n", "alice bob42"),
    "that name in a list": ("id\nbob42\ncy7\n\nalice\n", "alice bob42 cy7"),
    "lines that end in two returns": ("id,a\r\r\ns3,x\r\r\nlambda,y\r\r\n", "lambda s3"),
    "columns' names in other columns": ("id,country,port,kind\n2,ID,Jakarta,Port\n", "2"),
    "those names exactly": ("id,language,port,kind\n2,id,Jakarta,port\n", "2"),
    "a column's name as a key": ("id,name\nname,name\n", "name"),
    "punctuation beside text": ("id,name\n-,minus\n#f00,red\n7,---\n", "#f00 - 7"),
}


@pytest.mark.parametrize("name", ONLY_DATA)
def test_a_row_is_not_lost_for_resembling_the_header(tool, prefix, name):
    data, keys = ONLY_DATA[name]
    done = tool("import", "--key=id", "--quiet", "--prefix", prefix, data=data)
    assert (list(stored(tool, prefix)), done.stderr) == (keys.split(), b"")


# A file, the line that is in doubt, and the keys that each answer gives.
IN_DOUBT = {
    "the only column's name": (
        "id\nen\nid\n",
        3,
        {"--headers=skip": "en", "--headers=keep": "en,id"},
    ),
    "the header in capitals": (
        "id,a\n1,x\nID,A\n",
        3,
        {"--headers=skip": "1", "--headers=keep": "1,ID"},
    ),
    "the key column's name": ("id,name\nid,Indonesian\n", 2, {"--headers=keep": "id"}),
    "another header among numbers": ("id,a\n1,x\nID,b\n", 3, {"--headers=keep": "1,ID"}),
    **{
        f"a header written like the keys, {how}": (data, line, {"--headers=keep": "ID,UK"})
        for how, data, line in [
            ("below a gap", "id,a\nUK,x\n\nID,b\n", 4),
            ("with another column's name", "id,a,b\nUK,x,y\nID,b,c\n", 3),
            ("whose table repeats a key", "id,a\nUK,x\nID,b\nUK,7\n", 4),
        ]
    },
    **{
        f"a header below {keys} and a gap": (
            "id,a\n{},x\n{},y\n\nsku,b\n".format(*keys.split(",")),
            5,
            {"--headers=keep": f"{keys},sku"},
        )
        for keys in ["A1,B2", "item1,item2", "a3f9,c0de"]
    },
    "a header of other names below a gap": (
        "id,a\n1,x\n\nsku,b\n1,7\n",
        4,
        {"--headers=keep": "1,sku"},
    ),
    "free text among numbers": (
        "id\n1\nSee below\n2\n",
        3,
        {"--decoration=skip": "1,2", "--decoration=keep": "1,2,See below"},
    ),
    "an underline": ("id\n--\n1\n", 2, {"--decoration=skip": "1", "--decoration=keep": "--,1"}),
    "a rule in each column": ("id,a\n1,x\n===,───\n", 3, {"--decoration=skip": "1"}),
    "a comment": ("id,a\n# old, unused\n1,x\n", 2, {"--decoration=skip": "1"}),
    "a fence that nothing opened": ("id\n1\n```\n", 3, {"--decoration=skip": "1"}),
    "a Markdown table": ("| id | a |\n|:--|--:|\n| 1 | x |\n", 2, {"--decoration=skip": "1"}),
    "psql's count": ("id\n1\n2\n(2 rows)\n", 4, {"--decoration=skip": "1,2"}),
    "MySQL's frame": (
        "+--+\n|id|\n+--+\n| 1|\n+--+\n1 row in set (0.00 sec)\n",
        3,
        {"--decoration=skip": "1"},
    ),
    "a remark after a code block": (
        "```csv\nid,a\n1,x\n```\nHope this helps, bye\n",
        5,
        {"--decoration=skip": "1", "--decoration=keep": "1,Hope this helps"},
    ),
    "a remark after a block of keys": ("```\nid\n1\n```\nMore?\n", 5, {"--decoration=skip": "1"}),
    "a remark between two code blocks": (
        "```\nid,a\n1,x\n```\nNext, the rest\n```csv\nid,a\n2,y\n```\nDone, bye\n",
        5,
        {"--decoration=skip": "1,2"},
    ),
    "a total in bold": (
        "id,a\n1,x\n**Total**,3\n",
        3,
        {"--decoration=skip": "1", "--decoration=keep": "**Total**,1"},
    ),
    "an ellipsis in each column": ("id,a\n1,x\n…,…\n9,z\n", 3, {"--decoration=skip": "1,9"}),
    **{
        name: (f"id\n1\n{line}\n2\n", 3, {"--decoration=skip": "1,2"})
        for name, line in {
            "SQL Server's count": "(1 row(s) affected)",
            "Db2's count": "  1 record(s) selected.",
            "the count of pandas": "[1 rows x 1 columns]",
            "psql's timing": "Time: 0.412 ms",
            "a page's number": "Page 2",
            "a page among others": "PAGE 2 of 7",
            "a heading": "## Section",
            "a comment in SQL": "-- note",
            "Ctrl-Z": "\x1a",
            "a form feed": "\f",
            "a no-break space": "\xa0",
        }.items()
    },
    **{
        label: (f"id,a\n1,x\n{label},3\n", 3, {"--totals=skip": "1", "--totals=keep": f"1,{label}"})
        for label in ["Total (2)", "Total: 2 rows", "TOTAL 2026", "Sum of a", "East Total"]
    },
    "a spreadsheet's footer": (
        "id,a,b\n1,x,y\nSource: the port,,\n",
        3,
        {"--decoration=skip": "1", "--decoration=keep": "1,Source: the port"},
    ),
    "a title with the key column's name": (
        "ID,A-456\nid,name\n1,x\n",
        2,
        {"--header-line=2": "1", "--headers=keep": "1,id"},
    ),
    "such a title with a number": ("id,456\nName,ID\nx,1\n", 2, {"--header-line=2": "1"}),
    "a header with capitals that no key has": (
        "id,a\nhull,x\nID,b\n",
        3,
        {"--headers=keep": "ID,hull"},
    ),
    **{
        f"{text} below {key}": (f"id\n{key}\n{text}\n", 3, {"--decoration=skip": key})
        for key, text in [
            ("Hull", "Other ports:"),
            ("Hull", "More will follow."),
        ]
    },
    "a count below names that have the first capitals": (
        "id\nadmin\nNew York\n(2 rows)\n",
        4,
        {"--decoration=skip": "New York,admin"},
    ),
    "a note that names the key column": (
        "Sorted by,id\n\nid,port\n1,Hull\n2,Hull\n",
        3,
        {"--header-line=3": "1,2"},
    ),
    "a header with the key moved": ("id,name\n1,Hull\nport,id\n", 3, {"--headers=keep": "1,port"}),
    "a header with the key renamed": ("id,a,b\n1,x,y\nno,b,a\n", 3, {"--headers=keep": "1,no"}),
    "totals beside a key": ("port,id\nHull,1\nTotal,2\n", 3, {"--totals=keep": "1,2"}),
    "totals of something": ("id,a\n1,5\nTotal kg,5\n", 3, {"--totals=keep": "1,Total kg"}),
    "keys above the header": ("IN\nID\nIE\n", 2, {"--header-line=2": "IE"}),
    "rows above the header": ("IN,India\nID,Indonesia\nIE,Ireland\n", 2, {"--header-line=2": "IE"}),
    "a list above a table": (
        "id\n1\nid;a\n2;x\n",
        3,
        {"--header-line=3": "2", "--header-line=1": "1,2;x,id;a"},
    ),
}


@pytest.mark.parametrize("name", IN_DOUBT)
def test_a_line_that_may_not_be_data_is_for_the_user_to_settle(tool, prefix, name):
    data, line, answers = IN_DOUBT[name]
    stopped = tool("import", "--key=id", "--prefix", prefix, data=data, check=False)
    assert stopped.returncode == 2
    for answer, keys in answers.items():
        assert re.search(f"line {line}: .*{answer.partition('=')[0]}", stopped.stderr.decode())
        tool("import", "--key=id", answer, "--prefix", prefix + answer, data=data)
        assert list(stored(tool, prefix + answer)) == keys.split(",")


@pytest.mark.xfail(strict=True, reason="journal/bugs/import-stores-words-as-keys.md")
def test_free_text_among_keys_that_are_words_is_not_stored(tool, prefix):
    data = "id\nhull\nSee below\n"
    assert tool("import", "--key=id", "--prefix", prefix, data=data, check=False).returncode == 2


@pytest.mark.parametrize(
    ("header", "given"), [("RÉFÉRENCE", "référence"), ("Шифр", "шифр"), ("ΚΩΔΙΚΌΣ", "κωδικός")]
)
def test_the_key_column_is_found_in_any_case_of_any_alphabet(tool, prefix, header, given):
    tool("import", "--key", given, "--prefix", prefix, data=f"{header};a\n1;x\n")
    assert stored(tool, prefix) == {"1": '{"a":"x"}'}


def test_keys_that_only_start_like_decoration_are_data(tool, prefix):
    keys = ["#fff", "##2", "--force", "-1", "Time: 10:30", "4 record labels", "2 rowers", "…and"]
    keys += ["**Alice**", "sum*", "_total", "\xa0x", "€", "£", "中"]
    keys += ["total:7", "Total Recall", "sum-1", "Page Street", "page/2"]
    tool("import", "--key=id", "--prefix", prefix, data="\n".join(["id", *keys]))
    assert stored(tool, prefix) == dict.fromkeys(keys, "{}")


def test_words_alone_in_a_row_are_a_key_among_keys_like_them(tool, prefix):
    tool("import", "--key=id", "--prefix", prefix, data="id,a\nLe Havre,x\nNew York,\n")
    assert stored(tool, prefix) == {"Le Havre": '{"a":"x"}', "New York": '{"a":""}'}


def test_whatever_is_skipped_is_reported(tool, prefix):
    data = "```\nid,a\n1,x\nid,a\n2,y\nid,a\nTotal,2\n```\n"
    done = tool("import", "--key=id", "--totals=skip", "--quiet", "--prefix", prefix, data=data)
    assert done.stderr.decode().splitlines() == [
        "The header was on line 2. What is above it was skipped.",
        "Skipped as headers: line 4 and 1 more.",
        "Skipped as totals: line 7.",
        "Skipped as decoration: line 8.",
    ]


def test_a_header_with_other_columns_cannot_be_skipped(tool, prefix):
    data = "id,from,to\n1,Hull,York\nid,to,from\n2,York,Hull\n"
    done = tool("import", "--key=id", "--headers=skip", "--prefix", prefix, data=data, check=False)
    assert (done.returncode, list(stored(tool, prefix))) == (2, ["1"])


@pytest.mark.parametrize(
    ("data", "keys"),
    [
        ("id|a\n1|x\n2|y\n(2 rows)\nsku|b\n1|7\n", ["1", "2"]),
        ("| id | a |\n|---|---|\n| hull | x |\n| sku | b |\n|---|---|\n| hull | 7 |\n", ["hull"]),
        ("id,a\nIN,x\n\nID,b\nIE,y\n", ["IN"]),
    ],
)
def test_a_faint_header_is_neither_stored_nor_skipped(tool, prefix, data, keys):
    options = "--key=id", "--headers=skip", "--decoration=skip", "--prefix", prefix
    done = tool("import", *options, data=data, check=False)
    assert (done.returncode, list(stored(tool, prefix))) == (2, keys)


@pytest.mark.parametrize(
    ("data", "key"),
    [
        ("id,a\nUK,x\nID,b\nFR,6\nUK,7\n", "UK"),
        ("id,a\nbob42,x\n\nsku,b\nbob42,7\n", "bob42"),
        ("| id | a |\n|---|---|\n| UK | x |\n| sku | 2026 |\n|---|---|\n| UK | 7 |\n", "UK"),
    ],
)
def test_a_header_that_passes_for_data_lets_no_row_be_replaced(tool, prefix, data, key):
    options = "--key=id", "--decoration=skip", "--prefix", prefix
    done = tool("import", *options, data=data, check=False)
    assert (done.returncode, stored(tool, prefix)[key]) == (2, '{"a":"x"}')


def test_nor_does_it_below_too_many_keys_to_remember(tool, prefix):
    data = "id,a\nUK,x\n" + "".join(f"{key},x\n" for key in range(100_000)) + "ID,b\n99999,7\n"
    done = tool("import", "--key=id", "--prefix", prefix, data=data, check=False)
    assert (done.returncode, b"line 100003:" in done.stderr) == (2, True)


@pytest.mark.xfail(strict=True, reason="journal/bugs/import-stores-words-as-keys.md")
def test_another_header_among_keys_that_are_written_like_it_is_not_stored(tool, prefix):
    data = "id,a\nUK,x\nID,b\n"
    assert tool("import", "--key=id", "--prefix", prefix, data=data, check=False).returncode == 2


@pytest.mark.parametrize("line", [1, 3, 900])
def test_a_wrong_header_line_is_refused(tool, prefix, line):
    options = ("--key=id", f"--header-line={line}", "--prefix", prefix)
    done = tool("import", *options, data="Title\n" + CLEAN, check=False)
    assert re.search(f"line {line}: .*no column (is )?named 'id'", done.stderr.decode())
    assert (done.returncode, stored(tool, prefix)) == (2, {})


@pytest.mark.parametrize("count", [2, 300])
def test_a_file_of_one_column_is_a_list_of_keys(tool, prefix, count):
    keys = [f"{number:03}" for number in range(count)]
    tool("import", "--key=id", "--prefix", prefix, data='Keys\n\nid\n"a;b"\n' + "\n".join(keys))
    assert stored(tool, prefix) == dict.fromkeys([*keys, "a;b"], "{}")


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
    ("Title\nref;status\n7;a\n", "line 2: no column is named 'id'.*'ref', 'status'"),
    ("", "line 1: there is no header"),
    ("id,a,a\n", "line 1: two columns are named 'a'"),
    ("ID,Id\n", "line 1: two columns are named 'id' but for case"),
    (CLEAN + "10\n", "line 6: the header on line 1 has 3 columns, and this row has 1"),
    (CLEAN + "10,a,b,c\n", "line 6: .* this row has 4"),
    (CLEAN + ",a,b\n", "line 6: the key column 'id' is empty"),
    (CLEAN + '10,a,"b\n11,c,d\n', "line 6: the quote that opens column 3 is never closed"),
    (CLEAN + '10,"a"b,c\n', "line 6: a quote is out of place in column 2"),
    (CLEAN + "Total,,3\n", "line 6: the key 'Total' looks like a row of totals"),
    (CLEAN + "10,a\0,b\n", "line 6: byte 5 is a NUL"),
    (CLEAN + "id,note,status\n", "line 6: .* another header than the one on line 1"),
    (CLEAN + "Status,ID,note\n", "line 6: .* another header"),
    (CLEAN + "id,state,remark\n", "line 6: .* another header"),
    ("Id\nref;status\n7;a\n", "line 2: this row has several columns, but only line 1 names 'id'"),
    (ROW, "line 1: this looks like JSON Lines, and --key is for CSV"),
    (",id\n0,7\n", "line 2: column 1 holds '0', but has no name"),
    (CLEAN.encode("cp1252"), "line 3: this is not UTF-8 text: byte 13 is 0xeb"),
    (CLEAN.encode("utf-16"), "line 1: this is not UTF-8 text"),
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


@pytest.mark.parametrize("note", ['"# of pallets unknown"', "-- none --", "Total", "**Total**"])
def test_no_row_is_skipped_for_a_cell_beside_its_key(tool, prefix, note):
    options = ("--key=id", "--decoration=skip", "--totals=skip", "--prefix", prefix)
    done = tool("import", *options, data=f"note,id\nok,1\n{note},2\n", check=False)
    assert (done.returncode, b"line 3: this may be data" in done.stderr) == (2, True)


@pytest.mark.parametrize("end", [b"", b"\xff\n", b'3,a"b\n'])
def test_a_row_after_a_blank_line_is_imported_whatever_follows(tool, prefix, end):
    tool("import", "--key=id", "--prefix", prefix, data=b"id,a\n1,x\n\n2,y\n" + end, check=False)
    assert list(stored(tool, prefix)) == ["1", "2"]


@pytest.mark.parametrize("delimiter", "\t|")
def test_ditto_marks_between_tabs_swallow_no_rows(tool, prefix, delimiter):
    data = 'id,note\n1,"a\nb"\n2,"\n3,c\nPage 2\n4,"\n'.replace(",", delimiter)
    done = tool("import", "--key=id", "--prefix", prefix, data=data, check=False)
    assert (done.returncode, b"line 4: a quote" in done.stderr) == (2, True)
    assert list(stored(tool, prefix)) == ["1"]
