# `import` dropped rows and quotes from printed tables

State: gone. Printed tables are [now refused](../csv-guesses.md).

Cost: cells in such a table are no longer unquoted

A model-made test of everyday use imported what `psql` prints, with `--decoration skip`. Two of four rows were dropped, and `"Ever Given"` lost
its quotes, with exit code 0. `12" pipe` and Markdown's `\|` were refused.

**Cause.** The tables were split as CSV. The option that skips their rules also skipped any row that resembled a remark or a comment.

**Fix.** A rule under a header with bars selects a splitter with no quoting. A line with all its bars is then never a remark or a comment. Comparing with
`(4 rows)` was rejected, since it would refuse a table from which the user had removed rows. In plain CSV, a full row that was skipped as a remark now stops the
import once a later key has a blank too.

**Test.** `tests/e2e/transfer/test_printed_tables.py`.
