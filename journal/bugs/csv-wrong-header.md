# The wrong row of a CSV file counted as its header

State: fixed

Cost: a file of one column is held back for its first 100 lines. Its rules for a second header [lost rows](import-guesses-what-is-data.md), and were replaced.

The independent review of the command-line tools imported a file whose title was the key column's name, and got whole
lines as keys. Two joined files with their columns in different orders were stored with values swapped. JSON Lines with
`--key` got "there is no header".

A record of one cell is now only a candidate. The lines after it are kept, and a wider record that names the key column
wins. If none does by line 100 they are parsed as keys, unless one has several cells, which is an error. So a parser may
now give several rows for one line. After the header, a repeat in another case is skipped, and a row that looks like
another header is an error. Following the new order was rejected, since a second header can also rename or drop columns.
JSON Lines are named as such.

Running the importer on files saved in many ways found one more: in a file of one column that was copied with its
Markdown code block, the closing fence became a key. It is now skipped if a block opened above the header.

Tests: `test_csv_as_people_save_it` and `test_a_bad_file_gets_its_line_and_cause` in `tests/e2e/transfer/test_import_export.py`.
