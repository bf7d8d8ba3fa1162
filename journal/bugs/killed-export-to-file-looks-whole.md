# A killed `export > FILE` could pass for a whole one

State: fixed

Cost: three more system calls for each 4 KiB that goes to a redirected file, and a piece that has a line's end on a page boundary is written twice

The independent review of [the fix for pipes](killed-export-looks-whole.md) found it. With lines of 128 bytes, 4 kills of 172 left whole
lines, and `import` took 9,696 rows of 200,000 and exited with 0.

Only a pipe takes a short write whole. A kill or a full disk cuts a write to a file at a page, and that may be at the end of a line.

No choice of pieces helps, since a file that grows in order must pass through that length. So such a piece is first written as zeros, and then
overwritten. Wherever either write stops, the file ends in zeros or inside a row. With `>>` the overwrite needs the file opened anew. If that is
refused, as for a file that may only be appended to, the piece is written plainly.

Two other ways were considered. A space in the row would move its end off the boundary, but equal rows would then differ between exports. Growing
the file before every write is simpler, but `tail -f` would read zeros all the time, and not only in a moment's race.

Test: `test_import_refuses_a_redirected_export_that_was_cut_at_a_page` in `tests/e2e/test_export_output.py`.
