# A forked child removed its parent's pin

State: fixed

Cost: none

The independent review of the clients found it. A child left the `with` block that it had inherited, which sent `UNPIN`,
and the parent got `TOOOLD` a retention later.

Only the process that made a pin now removes it. A child that uses the snapshot renews the same pin, and makes its own
only after the parent's has gone. The first idea was a pin for every child, but workers end with `_exit`, and 1,024 of
them in a minute would have used up the cluster's pins. Pinning again after every `NOPIN` was rejected as well: it would
undo an operator's `UNPIN`.

[That left a gap](forked-child-loses-pin.md), and the child no longer pins. `tests/e2e/python_client/test_python_forks.py` shows both directions.
