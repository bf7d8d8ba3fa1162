# SIGHUP killed a node silently

State: fixed

Cost: none

The earlier notes recorded it, and the review of known bugs showed it: no line in the log, and no handover.

`StopSignals` now takes SIGHUP too, unless it is ignored, as under `nohup`. A node logs it and serves on, since a
rotation of logs may send it to every node at once. `up`, `bench` and `demo` belong to their terminal, so they say so,
stop their nodes and clean up.

Test: `test_a_node_serves_on_after_sighup` in `tests/e2e/operating/test_surroundings.py`.
