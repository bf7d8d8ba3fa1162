# An export that was killed inside a write passed for a whole one

State: fixed

Cost: JSON Lines go to a pipe or to standard output in writes of 4 KiB, not 1 MiB

The second independent review of the clients found it, in [the fix for a failed export](failed-export-looks-whole.md). That
held back the last `}` of each write. But `export` spends most of its time inside a write to a full pipe, and a kill cuts that
write at a page. With lines of 128 bytes, `import` took 512 rows of 50,000 and exited with 0 every time; with lines of random
length, in 3 kills of 150.

The text now goes in pieces of at most `PIPE_BUF`, which a pipe takes whole or not at all, and each ends inside a row. What
happens to the bytes after that is out of reach: a broken `ssh` can still cut at the end of a line. ([Files](killed-export-to-file-looks-whole.md) needed more.)
[A later fix](export-cut-between-rows.md) shows that too.

`test_import_refuses_the_output_of_an_export_that_was_killed_in_a_write` in `tests/e2e/transfer/test_export_output.py` shows it.
