# A failed export passed for a whole one

State: fixed

Cost: `export` to a closed pipe now exits with 1, and the output of a failed export is not valid JSON Lines

The independent review of the command-line tools suspected that `export | import` hides a failed export. It did: the
output ended at a whole line, so `import` exited with 0. And `export` itself exited with 0 when its reader had gone,
which the earlier notes recorded.

The last `}` of JSON Lines is now held back until the export is whole, and one that fails before its first row writes a
lone `{`. A closing line of its own would have changed the format, and a line that reports the error would miss an
export that is killed. One that is killed before its first row still writes nothing, which reads as no rows. `export` to
a closed pipe exits with 1. `scan` keeps 0, for `head`.

Tests: the two `test_import_refuses_the_output_...` in `tests/e2e/transfer/test_export_output.py`, and
`test_a_closed_pipe_fails_only_an_export_and_unpins` in `tests/e2e/transfer/test_import_export.py`.
