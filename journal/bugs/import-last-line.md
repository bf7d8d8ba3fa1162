# The last line of an import had no timestamp, or a misleading count

State: fixed

Cost: `import` remembers up to a million hashes of keys, about 18 MB

The independent review of the command-line tools found that the note about a title came after the summary, and that
`--quiet` dropped both. The earlier notes recorded that two rows with one key were reported as two rows, with no sign
that one was replaced.

The note now goes to standard error, after a failure too, and `--quiet` hides only progress. The summary also counts
keys when some repeat. To find every repeat, memory would have to grow with the file, so only the first million keys are
remembered. Past those the count is an upper bound, and says so.

Tests: `test_the_last_line_has_the_timestamp_even_after_a_title` and `test_rows_with_one_key_are_counted_as_one_key` in
`tests/e2e/transfer/test_import_export.py`.
