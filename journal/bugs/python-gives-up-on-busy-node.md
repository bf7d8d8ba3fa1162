# The Python client could not tell a busy node from a dead one

State: fixed

Cost: a PING on a second connection, for a request that has waited 4 s

The independent test of the clients found two faces of it. A 48 MiB value on a store of 4 MiB/s could never be read,
since every try was dropped after 6 s. And `digest` and `checkpoint` waited an hour for a paused node, and then tried no
other.

Both had a fixed timeout, too short for one and too long for the other. The client now asks a silent node for a `PING`
on another connection, and waits for as long as it answers, up to the longest that the command may take. Doubling the
timeout at each try was rejected: it reaches only 24 s within the patience, and starts the fetch again each time.

`test_a_read_outlasts_the_timeout_while_its_node_runs` and `test_a_digest_moves_on_from_a_paused_node`, in
`tests/e2e/python_client/test_python_failures.py`, show it.
