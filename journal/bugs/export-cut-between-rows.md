# An export that is cut between two rows looks whole

State: open

[An earlier fix](killed-export-looks-whole.md) left this. An export to a pipe that is killed before its first row, or cut at a line's end by a later stage such as `ssh`,
passes `import`. The stage that failed exits with an error. `export FILE` is not affected.

| Option | Why not |
| --- | --- |
| A closing line | Other readers take every line for a row, and `import` must take files that have none, or a part made with `head` or `grep` |
| Write `{` before asking for rows | An export of no rows could not take it back |

**Test.** `test_import_refuses_an_export_that_was_cut_between_rows` in `tests/e2e/transfer/test_export_output.py` is expected to fail.
