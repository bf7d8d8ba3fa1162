# The tools and the Python client failed behind a working balancer

State: fixed

Cost: a tool that is given one silent address gives up after 12 s, not 6

**Found by** a model-made test of the clients, with haproxy.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a firewall before the nodes, one fault cost a Python call 18 to 30 s, or failed it. | It tried every listed node before the balancer again. | After a node that takes no connection, it goes back to a given address that does. So it loses one timeout. | `test_a_client_returns_to_the_balancer_if_it_cannot_reach_the_nodes` |
| A tool exited if its first connection met a stopping node. | It tried each address once. | A lone address is tried twice. | `test_a_tool_tries_a_balancer_again_if_its_first_node_fails` |
| With a firewall before the nodes, `import` stayed on a follower that was cut off, and exited after 30 s. | It kept its connection to the balancer after `NOLEADER` or `LAGGING`. | It hangs up then, unless a node advertises that address. Other commits on the connection are sent again. | `test_a_tool_dials_a_balancer_again_if_its_node_is_out_of_touch` |
| With TLS, tools got the wrong certificate or no route. | Their hello named no server. | It names any host that is not a number. | `test_a_tool_names_the_server_that_it_wants` |
