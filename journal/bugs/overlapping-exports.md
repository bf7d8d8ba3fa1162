# Two exports to one file spoiled it

State: fixed

Cost: none

The independent review of the command-line tools started a second export to a FILE that the first was still writing. The
first exited with 0, and FILE had lost most of its rows to NUL bytes.

Both opened `FILE.partial` with `O_TRUNC` and no lock. `Output` now takes `flock` first, checks that the name still
leads to the file that it locked, and only then truncates. A unique name was the other choice, but each killed export
would leave one behind. The folder is now synced after the rename too.

Test: `test_a_second_export_to_one_file_is_refused` in `tests/e2e/transfer/test_export_output.py`.
