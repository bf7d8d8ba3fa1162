# A balancer's default health check got 405

State: fixed

Cost: none

A model-made test of operations found it. HAProxy checks with `OPTIONS` unless told otherwise, and the HTTP port took only `GET` and `HEAD`. So every node counted as down.

`OPTIONS` now gets the answer that `GET` would. A plain 200 would have passed a node that is not ready.

Test: `test_a_balancer_may_probe_with_options` in `tests/e2e/operating/test_operating.py`.
