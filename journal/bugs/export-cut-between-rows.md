# An export that was cut between two rows looked whole

State: fixed

Cost: to import the start of an export, as from `head`, takes `--partial`. So does input that rightly holds no rows.

[An earlier fix](killed-export-looks-whole.md) left this. An export that a later stage such as `ssh` cut at a line's end passed `import`, since nothing said that more should follow.

**Fix.** JSON allows blanks before a closing brace. The first row has one there and the last has two, and `import` counts both kinds. Other readers see the same rows, and files with no marks import as before.

| Option that lost | Why |
| --- | --- |
| A closing line | Other readers take every line for a row |
| Mark every row but the last | Nearly any part made with `grep` would be refused |
| Write `{` before asking for rows | An export of no rows could not take it back |
| Write a blank line for no rows | A reader that parses each line fails on it |

**An empty file.** A process can be killed before it writes a byte, and no bytes are the only JSON Lines with no rows. A model-made test of the tools showed the same for a mistyped option.
No reader can tell those apart, so `import` stops and asks. At first it did so only for a pipe, which hides the exit code.

**Tests.** `test_import_refuses_an_export_that_was_cut_between_rows` and `test_import_refuses_the_empty_file_of_a_killed_export` in `tests/e2e/transfer/test_export_output.py`.
