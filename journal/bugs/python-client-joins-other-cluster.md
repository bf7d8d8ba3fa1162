# The Python client went on with another cluster's node

State: fixed

Cost: one more round trip for each new connection; a client must connect anew to a restored cluster

The independent review of the clients found it. A node of another cluster came up at a dead node's address. A pinned
scan then ended at 3,000 of 20,000 rows with no error, and an insert went to the wrong cluster.

The client never read the cluster's id. Each new connection now begins with `INFO`, and one whose id is not the first
that the client saw counts as unreachable. That also keeps the other cluster's nodes out of the list. A node that
refuses the password is passed over too, unless all do, since it may be the other cluster's.

`tests/e2e/python_client/test_python_nodes.py` shows it, with and without another password.
