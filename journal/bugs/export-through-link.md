# An export through a link emptied the earlier file

State: fixed

Cost: none

The independent review of the command-line tools found that a failed export to a symbolic link left its target empty. It
also suspected, rightly, that `export /dev/stdout >> FILE` truncates FILE, and that an export widens a file's mode from
0600.

Anything that `lstat` did not call a regular file was opened in place with `O_TRUNC`, and the new file always got mode
0660. `Output` now follows links, dangling ones too, and writes the partial file beside the target. A link in
`/proc/self/fd` is duplicated, which keeps the shell's offset and its append mode. The partial file is private until it
takes the earlier file's owner, group and mode. If the group cannot be kept, the group gets no access.

Tests: those of links, of standard output by name and of modes in `tests/e2e/transfer/test_export_output.py`.
