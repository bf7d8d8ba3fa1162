# `import` took a second table with other names for rows of the first

State: not a bug. Such a line is valid CSV, and is stored as a row. The rules and tests below [were removed](../csv-guesses.md).

Cost: a real row that looks so takes `--headers keep`

**Found by** a model-made test of the tools.

**How it showed.** After `id,port` and `1,Hull` came a blank line, `sku,qty` and `1,7`. The key `sku` was stored and row 1 overwritten, with exit code 0. So it was for two queries of `psql -A`, and two Markdown tables with no gap.

**Cause.** A header needed a name in common with the first, or both a gap above and a rule below.

**Fix.** The import stops at a row with no number below a gap, if it has the first key with no digit, and that is one word. Without that last condition it stopped at real rows of a double-spaced table. In a Markdown table it stops at a row above a rule. Both signs [fit some plain rows too](import-stops-at-plain-rows.md), and there it stops only before a row would be replaced.

**Tests.** `test_a_faint_header_is_neither_stored_nor_skipped` and `test_a_line_that_may_not_be_data_is_for_the_user_to_settle`.
