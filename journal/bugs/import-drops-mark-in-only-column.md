# `import` still dropped that character in a file of one column

State: fixed

Cost: none

The third independent review of the clients found it, in [the fix for U+FEFF inside a cell](import-drops-mark-inside-cell.md). Two keys could become one.

A header of one column is settled only after 100 lines, and until then the parser never said that a line began inside a cell. It now goes by the header that it would choose.

Test: `test_a_byte_order_mark_inside_the_only_column_is_text` in `tests/e2e/transfer/test_import_export.py`.
