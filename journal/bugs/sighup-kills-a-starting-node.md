# SIGHUP killed a node that was starting

State: fixed

Cost: none

A test that failed in CI showed it. A node took up its signals only once it had read its options and opened its ports, about 40 ms after it began.

The program now blocks SIGHUP before the libraries' constructors run, and unblocks it for every subcommand but `serve`. Blocking it in `main` would have left most of that time open.
The system's loader runs before any of the program's code, so a signal in those first milliseconds still ends it, as it does any program.

Test: `test_sighup_does_not_end_a_node_that_is_starting` in `tests/e2e/operating/test_surroundings.py`.
