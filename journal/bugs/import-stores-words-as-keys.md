# `import` stores another header, or free text, among keys that are words

State: not a bug. Such a line is valid CSV, and is stored as a row. The rules and tests below [were removed](../csv-guesses.md).

Cost: a real row that looks so takes `--headers keep`

[An earlier fix](import-guesses-what-is-data.md) left two kinds of line as data: a second header that changes the key column's case and renames the other
columns, and free text in a file of one column.

Both now stop the import if every earlier key has a digit. So does text that ends like a sentence. A wider rule was tried:
a colon inside the text. It stopped at `Time: 10:30`, which a test rightly holds to be data. Taking the first capital for a remark too was undone: a model-made test showed
that `--decoration skip` then dropped every name with a blank after one key in lower case.

The bytes cannot tell a header from the row `ID,Indonesia` after `IN,India`. For a while `import` [stopped at both](../review-of-later-proofs.md), which [broke the manual's promise](import-stops-at-plain-rows.md) to take that row.
It now takes the line for data, unless it has the first capital, names another column too or is below a gap, and stops before a later row replaces one from above it. `--headers skip` never skips such a row.

**What is left.** Free text among keys like it has no such sign: `New York` after `Hull` is a row. Nor has a header that shares no name with the first, if nothing sets it apart.

**Tests.** In `tests/e2e/transfer/test_import_export.py`, `test_a_line_that_may_not_be_data_is_for_the_user_to_settle` and `test_a_faint_header_is_neither_stored_nor_skipped` have the part that is fixed.
`test_free_text_among_keys_that_are_words_is_not_stored` and `test_another_header_among_keys_that_are_written_like_it_is_not_stored` are expected to fail.
