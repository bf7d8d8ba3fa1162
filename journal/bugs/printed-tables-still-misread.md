# `import` misread some printed tables

State: gone. Printed tables are [now refused](../csv-guesses.md).

Cost: none

**Found by** a model-made test of [the fix for printed tables](printed-tables-misread.md).

**Fixed.** That fix broke four layouts which 0.3.0 read: two of CSV with an underlined header, an indented column, and rows with a bar only at their end. A rule must now mark columns, and gives the indent and the closing bar.

**Also fixed.** As in 0.3.0, the second line of a cell was skipped as a remark, and an escaped bar in a Markdown header split its column. Both are now refused. The signs of such a cell are the plus in psql's margin,
a row of mysql with no closing bar, and in Markdown a later line that supplies that bar. It is not joined up, since psql's padding hides the blanks that ended each line.

**Tests.** `test_other_layouts_keep_their_rows`, `test_a_cell_of_two_lines_is_refused` and `test_an_escaped_bar_in_the_header_is_refused`.
