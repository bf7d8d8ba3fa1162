# The Python client's RECENT missed its own write

State: fixed

Cost: a second read, only when the first was too old

The documents admitted it, and the independent review of the promises showed it: after a move to a follower that was
behind, `RECENT` gave a value older than the client's own write.

A node keeps that promise for one connection, and the client has many. The client now keeps the newest timestamp that it
has written or read at, and reads again at that timestamp if `RECENT` gave an older one. Asking for `LATEST` instead
would have needed a leader. `execute` has no timestamp to learn from, so its writes are not covered.

`test_recent_sees_what_the_client_has_at_a_node_that_is_behind` in `tests/e2e/python_client/test_python_nodes.py` shows it for a
get, a range and a snapshot.
