# `status` showed another cluster's health

State: fixed

Cost: one more connection at each tool's start

The independent review of the command-line tools reached a leaderless cluster through a forwarded port. Its node
advertised 127.0.0.1:7400, where a local cluster answered, and `status` exited with 0.

The survey trusted whatever answered. It now compares the cluster's id and the node's name, for the status page too. The
other tools asked for the nodes first and the id later, on a connection that could have changed between. `Discover` now
gets both on one connection, before any other is made.

Test: `test_status_takes_no_other_clusters_node_for_its_own` in `tests/e2e/transfer/test_tools_find_nodes.py`.
