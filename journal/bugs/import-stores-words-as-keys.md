# `import` stores another header, or free text, among keys that are words

State: fixed where the line differs from the keys. Elsewhere no reader can tell.

[An earlier fix](import-guesses-what-is-data.md) left two kinds of line as data: a second header that changes the key column's case and renames the other
columns, and free text in a file of one column.

Both now stop the import if every earlier key has a digit, and a header does if it has the first capital. So does text that ends like a sentence. Wider rules were tried: any new mix of cases,
and a colon inside the text. They stopped at `Id,Freud` and `Time: 10:30`, which tests rightly hold to be data. Taking the first capital for a remark too was undone: a model-made test showed
that `--decoration skip` then dropped every name with a blank after one key in lower case.

Among keys that are words like it, the bytes cannot tell: `ID,Indonesia` after `IN,India` is a row, and so is
`New York` after `Hull`. The manual promises to import those. No row is lost, but a stray one is stored.

**Tests.** In `tests/e2e/transfer/test_import_export.py`, `test_a_line_that_may_not_be_data_is_for_the_user_to_settle` has the part that is fixed.
`test_another_header_or_free_text_among_keys_that_are_words_is_not_stored` is expected to fail.
