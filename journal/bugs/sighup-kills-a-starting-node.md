# SIGHUP killed a node that was starting

State: fixed, but for the time that the system's loader takes

Cost: none

A test that failed in CI showed it. A node took up its signals only once it had read its options and opened its ports, about 40 ms after it began.

The program now blocks SIGHUP before the libraries' constructors run, and unblocks it for every subcommand but `serve`.
The system's loader runs before any of the program's code, so a signal in those first milliseconds still ends it, as it does any program.
On a busy machine a signal at 12 ms still did, and one at 20 ms no longer did. Only a parent can close that gap, as `nohup` does.

Test: `test_sighup_does_not_end_a_node_that_is_starting` in `tests/e2e/operating/test_surroundings.py`.
`test_sighup_does_not_end_a_node_that_is_being_loaded` is expected to fail.
