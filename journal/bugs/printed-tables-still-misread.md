# `import` misreads some printed tables

State: partly fixed

Cost: none

**Found by** a model-made test of [the fix for printed tables](printed-tables-misread.md).

**Fixed.** That fix broke four layouts which 0.3.0 read: two of CSV with an underlined header, an indented column, and rows with a bar only at their end. A rule must now mark columns, and gives the indent and the closing bar.

**Open,** as in 0.3.0. The second line of a cell is skipped as a remark, and an escaped bar in a Markdown header splits its column. No fix has been tried.

**Tests.** `test_other_layouts_keep_their_rows`, and `test_a_cell_of_two_lines_is_kept_or_refused`, which is expected to fail.
