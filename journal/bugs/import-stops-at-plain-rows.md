# `import` stopped at plain rows that 0.3.0 read rightly

State: fixed. It came with the fixes for [a second table](import-takes-a-table-of-other-names.md) and [a second header](import-stores-words-as-keys.md).

Cost: a header with only a faint sign is stored as a row again, and so are its table's rows until one repeats a key

**Found by** a model-made test of those fixes.

**How it showed.** Exit code 2 at `alice` below `bob42` and a blank line, at the last row of a Markdown table with a closing rule, and at `ID,Indonesia` under `id,name`, which the manual of 0.3.0 gives as its example of data.

**Cause.** One key with a digit was enough for "every key has one". Any rule in Markdown made a header of the row above. And any key that was its column's name in some case counted as a header.

**Fix.** These signs are now faint, unless more speaks for a header: keys that are numbers, codes or a series; a row with no number that has another row below its rule; a gap, or a second column's name.
A row with a faint sign is data. But a later row that repeats a key from above it stops the import, so a second table still replaces no row of the first.

The first 100,000 keys are remembered for that. If there are more above a faint sign, the import stops there, as it did.

| Considered | Why not |
| --- | --- |
| Undo the two fixes | A second table would overwrite rows again. |
| Ask for several keys with digits | A short first table would be overwritten. |
| Stop at any repeated key below a gap | The manual says that the last row wins. |

**A flaw in the fix.** A later model-made test put a second table directly below a closing rule, and it replaced the first's last row. The doubt was raised at that row's line, and guards only the lines above. It is now raised at the rule.

**What still stops.** A name below a gap, if the keys before it look like codes, as `b0b` does. And a rule between groups of Markdown rows that hold only words, which is byte for byte a second table.

**Tests.** `test_a_row_is_not_lost_for_resembling_the_header`, `test_a_header_that_passes_for_data_lets_no_row_be_replaced`, `test_a_table_below_a_closing_rule_does_not_replace_the_last_row` and `test_a_closing_rule_makes_no_header_of_the_last_row`.
