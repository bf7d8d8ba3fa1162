# One node's malformed address stopped every Python client

State: fixed

Cost: none

The independent test of the clients found it. A node was given a host that ended in a newline, as a secret made with
`echo` does. It joined, and `varve.connect` then raised `ValueError` whichever node it was given.

A node now refuses control characters in a host, and the client leaves out an address that it cannot parse.

`Address.MalformedTextIsRefused` and the last test in `tests/e2e/python_client/test_python_nodes.py` show the two halves.
