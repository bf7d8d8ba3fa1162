# A node that started before its network advertised loopback for good

State: fixed

Cost: on a machine with no network, a wildcard listener needs `--advertise`

A tester of the operator's tools started three nodes on `0.0.0.0` two seconds before their switch. Each advertised
127.0.0.1, the followers dialled themselves, and the cluster never healed.

With no running interface, the choice of an address fell back to loopback in silence. The node now exits with 1, as it
does for an address that the machine lacks, so its service starts it again a second later.

Test: `test_a_node_with_no_network_yet_advertises_no_loopback` in `tests/e2e/operating/test_surroundings.py`.
