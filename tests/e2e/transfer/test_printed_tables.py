"""`varve import` of tables that were printed for people to read."""

import json

import pytest
from harness import varve

ROWS = {
    "MSKU 305438": "",
    "# 7": "comes first",
    "-- 8": "",
    "1001": '"Ever Given"',
    '"1002"': '12" pipe',
    "1003": "C:\\ports, a; b",
}


def psql(rows):
    lines = [f" {key:11} | {note}\n" for key, note in rows.items()]
    return f"     id      | note\n-------------+------\n{''.join(lines)}({len(rows)} rows)\n\n"


def mysql(rows):
    rule, lines = "+----+------+\n", [f"| {key} | {note} |\n" for key, note in rows.items()]
    return f"{rule}| id | note |\n{rule}{''.join(lines)}{rule}{len(rows)} rows in set (0.00 sec)\n"


def markdown(rows):
    lines = ["| {} | {} |\n".format(key, note.replace("|", "\\|")) for key, note in rows.items()]
    return "| id | note |\n| :-- | --- |\n" + "".join(lines)


@pytest.fixture
def load(shared_cluster, key):
    """Imports a text, and gives the process and the rows."""
    node = shared_cluster.nodes[0]

    def run(text):
        options = ("--node", node.address, "--prefix", key.decode())
        done = varve("import", "--key=id", "--decoration=skip", *options, input=text, check=False)
        rows = node.call("RANGE", "LATEST", "PREFIX", key)[2]
        return done, {k.removeprefix(key).decode(): json.loads(v).get("note") for k, v, _ in rows}

    return run


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\n\n"], ids=["lf", "crlf", "spaced"])
@pytest.mark.parametrize(
    ("draw", "more"),
    [(psql, {"-": "-"}), (mysql, {"a\\": "..."}), (markdown, {"9": "Hull | Leeds|"})],
)
def test_rows_are_stored_as_they_were_printed(load, draw, more, newline):
    done, rows = load(draw(ROWS | more).replace("\n", newline))
    assert (done.returncode, rows) == (0, ROWS | more), done.stderr


@pytest.mark.parametrize("draw", [psql, mysql, markdown])
def test_two_tables_may_be_joined(load, draw):
    done, rows = load(draw({"1": "a"}) + draw(ROWS))
    assert (done.returncode, rows) == (0, {"1": "a"} | ROWS), done.stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('"id"|"note"\n--------\n"1"|"a"\n', {"1": "a"}),
        ("id|note\n-------\n1|a\n# 2|b\n----|----\n", {"1": "a"}),
        (
            "      id\n    ------\n     A1\n     New York\n    (2 rows)\n",
            {"A1": None, "New York": None},
        ),
        ("id|note|\n--+----+\n 1|a   |\n", {"1": "a"}),
    ],
    ids=["underlined", "commented", "indented", "closed"],
)
def test_other_layouts_keep_their_rows(load, text, expected):
    done, rows = load(text)
    assert (done.returncode, rows) == (0, expected), done.stderr


@pytest.mark.parametrize(
    "text",
    [
        mysql({"1": "Keep dry\nDo not stack"}),
        " id | note\n----+------\n 1  | Keep+\n    | dry\n",
        " id | note\n----+------\n 1  | 中é +\n    | dry\n",
        " id | note\n----+------\n A1+| dry\n B2 |\n",
        " id\n----\n A1+\n B2\n",
    ],
)
def test_a_cell_of_two_lines_is_refused(load, text):
    done, rows = load(text)
    assert (done.returncode, rows) == (2, {})
    assert "several lines" in done.stderr


def test_the_second_line_of_a_cell_in_markdown_is_refused(load):
    done, _ = load(markdown({"1": "Keep dry\nand cool\nDo not stack"}))
    assert (done.returncode, "line 5: a cell" in done.stderr) == (2, True)


def test_a_plus_that_is_not_in_the_margin_is_text(load):
    done, rows = load(" id | note\n----+------\n A+ | éé++\n")
    assert (done.returncode, rows) == (0, {"A+": "éé++"}), done.stderr


def test_an_escaped_bar_in_the_header_is_refused(load):
    done, rows = load("| id | in\\|note |\n|---|---|\n| 1 | x |\n")
    assert (done.returncode, rows) == (2, {})
    assert "line 1: a column's name holds a bar" in done.stderr


def test_psql_prints_one_column_with_no_bars(load):
    done, rows = load('  id\n------\n "a"\n # 7\n 12"\n(3 rows)\n')
    assert (done.returncode, set(rows)) == (0, {'"a"', "# 7", '12"'}), done.stderr


@pytest.mark.parametrize("draw", [psql, mysql])
@pytest.mark.parametrize("note", ["Hull | Leeds", "Hull|"])
def test_a_bar_that_a_shell_printed_inside_a_cell_is_refused(load, draw, note):
    done, rows = load(draw({"# 7": note}))
    assert (done.returncode, rows) == (2, {})
    assert "more bars" in done.stderr


def test_a_skipped_remark_that_turns_out_to_be_like_the_keys_stops_the_import(load):
    done, _ = load("id,note\nMSKU 305438,\nMSKU 305440,held\n")
    assert done.returncode == 2
    assert "line 2, which was skipped" in done.stderr


@pytest.mark.parametrize("draw", [psql, mysql, markdown])
def test_a_table_of_other_columns_overwrites_no_row(load, draw):
    other = draw({"a": "90"}).replace("id", "no").replace("note", "mass")
    done, rows = load(draw({"a": "Hull"}) + "\n" + other)
    assert (done.returncode, rows) == (2, {"a": "Hull"}), done.stderr


def test_a_plus_is_text_in_a_table_with_no_margins(load):
    rule = "+---+----+\n"
    done, rows = load(f"{rule}| id|note|\n{rule}|  1|  A+|\n{rule}")
    assert (done.returncode, rows) == (0, {"1": "A+"}), done.stderr


@pytest.mark.parametrize("keys", [("1", "2"), ("hull", "york")])
@pytest.mark.parametrize(
    "end", ["|---|---|\n", "---\n", "| - | - |\n", "|---|---|\n| **Total** | 2 |\n"]
)
def test_a_closing_rule_makes_no_header_of_the_last_row(load, keys, end):
    rows = dict.fromkeys(keys, "x")
    done, stored = load(markdown(rows) + end)
    assert (done.returncode, stored) == (0, rows)


@pytest.mark.parametrize("rows", [{"1": "x", "2": "y"}, {"hull": "1", "york": "2"}])
def test_nor_does_a_rule_between_groups_of_rows_with_numbers(load, rows):
    done, stored = load(markdown(rows) + "|---|---|\n| 3 | 3 |\n")
    assert (done.returncode, stored) == (0, rows | {"3": "3"})


def test_the_row_above_a_closing_rule_is_imported_before_a_bad_line(load):
    rows = {"hull": "x", "york": "y"}
    done, stored = load(markdown(rows) + "|---|---|\n| a | b | c |\n")
    assert (done.returncode, "line 6:" in done.stderr, stored) == (2, True, rows)


def test_a_table_below_a_closing_rule_does_not_replace_the_last_row(load):
    done, stored = load(
        markdown({"1": "x", "2": "y"}) + "|---|---|\n| sku | n |\n|---|---|\n| 2 | 7 |\n"
    )
    assert (done.returncode, stored["2"]) == (2, "y")
