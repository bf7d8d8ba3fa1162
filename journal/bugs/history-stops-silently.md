# HISTORY stopped at 100,000 versions with no sign

State: fixed

Cost: none

Known from an earlier check of the documents. The default limit cut the reply, which looked whole.

With no `LIMIT` the node now reads one version more, and answers `ERR` if it finds it. Earlier versions can be reached
with `GETAT`.

Test: `test_a_history_that_cannot_be_whole_says_so` in `tests/e2e/limits/test_long_commands.py`.
