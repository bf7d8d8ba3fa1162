# A killed `export > FILE` could pass for a whole one

State: fixed

Cost: about one row in 250 of a redirected file has a space or two after its brace, so its bytes differ from those of `export FILE`

The independent review of [the fix for pipes](killed-export-looks-whole.md) found it. With lines of 128 bytes, 4 kills of 172 left whole
lines, and `import` took 9,696 rows of 200,000 and exited with 0.

Only a pipe takes a short write whole. A kill or a full disk cuts a write to a file at a page, and that may be at the end of a line.
No choice of pieces helps, since a file that grows in order must pass through that length.

**A first fix that failed.** [It](../patches/export-over-zeros.patch) wrote such a piece as zeros and then overwrote it, to keep every export's bytes the
same. I took the zeros to show only in a rare race. The review of that fix ran `tail -f`, which the append itself wakes, and it read zeros in 9 of
9 exports. `ulimit -f`, which counts in 512 or 1,024 bytes, also still cut at a line's end.

**Fix.** A row that would end at a multiple of 512 bytes is padded, which JSON allows.

Test: `test_import_refuses_a_redirected_export_that_was_cut_at_a_block` in `tests/e2e/transfer/test_export_output.py`.
