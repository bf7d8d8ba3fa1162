# A paused terminal stopped an export and lost its pin

State: fixed

Cost: none

The independent review of the command-line tools paused the terminal that showed an export's progress. The write of the
progress line blocked the loop that renews the pin.

A progress line is now skipped unless `poll` says that standard error has room. That covers `import` and `backup` too.

Test: `test_a_paused_terminal_holds_up_no_row` in `tests/e2e/transfer/test_export_output.py`.
