# `import` dropped a character after a line break in a quoted cell

State: fixed

Cost: none

The second independent review of the clients suspected it. The reader of lines removed U+FEFF from the start of every line, for files that
were joined, and did not know that a line can begin inside a cell. The parser now tells it.

`test_a_byte_order_mark_inside_a_cell_is_text` in `tests/e2e/transfer/test_import_export.py` shows it.
