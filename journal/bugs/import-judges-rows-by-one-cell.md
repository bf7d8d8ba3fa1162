# `import` overwrote or dropped rows, and exited with 0

State: gone with [the guesses](../csv-guesses.md). A row that fits the header is data.

Cost: some sound files now need `keep`, such as one whose first column can hold `Total`. In a pipe, a row after a blank line waits for the next line.

**Found by** a model-made test of the tools.

| How it showed | Cause | It now stops at |
| --- | --- | --- |
| A second printed table overwrote rows of the first | Its rule was skipped as decoration | A row between a gap and a rule |
| A second header, `port,id`, gave later rows wrong keys | Only the key's cell was compared | Any column's name beside the first key with no digit |
| `Sorted by,id` was taken for the header | A title was suspected only if it held a number | The key column's name in another cell, at the start of a block |
| `Total,18,3` replaced row 3 | Only the key's cell was compared | A label of totals in the first cell |
| `--decoration skip` dropped `-- none --,3,7` | Any first cell could start a comment | Such a cell in a whole row with a key |
| Two ditto marks in a file with tabs swallowed the rows between them | They were read as quotes | A record in which two lines have a row's tabs or bars. To ask that of every line missed a page's number between them. |

No option skips a row for these signs, since they are weaker than the others. The third at first stopped at `2,id,Jakarta,port` too, so a row with a number is exempt.

It also refused `|  1| A+|` in a table with no margins, taking the plus for psql's mark of a broken line. The header now shows whether there are margins.

**Tests.** `test_ditto_marks_between_tabs_swallow_no_rows`, `test_a_line_that_may_not_be_data_is_for_the_user_to_settle`, `test_no_row_is_skipped_for_a_cell_beside_its_key`, `test_a_table_of_other_columns_overwrites_no_row` and `test_a_plus_is_text_in_a_table_with_no_margins`.
