# The Python client gave up beside healthy nodes

State: fixed

Cost: none

The independent review of the clients found it. After ten idle minutes, one short `NODES` from a node that was cut off
made the client forget all the others. It measured from when a node was last listed, and not from when it was first left
out. It now does the latter, believes only a list that names a leader, and starts again after any failure.

The sibling, known from the tools, was that five silent nodes at 6 s each used up the patience. New connections after a
failure now share the time that is left among the untried nodes. Going on past `patience` until all had been tried was
rejected, since callers rely on it as a bound.

The last two tests in `tests/e2e/python_client/test_python_nodes.py` show them.
