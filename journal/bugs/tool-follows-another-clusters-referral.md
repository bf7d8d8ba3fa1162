# A tool kept another cluster's referral, and then exited in a short outage

State: fixed. It came with [the fix that lets tools follow renamed nodes](login-locks-client-out.md).

Cost: if a node and the address that it referred to are both silent, a survey of the nodes takes 4 s, not 2

**Found by** a model-made test of that fix.

**How it showed.** A retired node's address led to another cluster with the same password. `import` took that node's referral. When its own nodes were down for 5 s, it exited with 2, and named an address that its cluster never had. Nothing was written there, since each connection checks the cluster's id first.

**Cause.** A referral proves the password, but names no cluster. The address joined the list at once and for good, and another cluster at a listed address ends a tool.

**Fix.** The tool first asks the node at the new address, and lists it only if it is of the same cluster.

That fix dropped a referral whose address did not answer yet. A later model-made test then took the old address away, and `import` exited with 1. The tool now keeps a node's last referral while that node is silent, and asks there again.

The Python client has no such fault. It lists the address too, but passes over any node of another cluster, before it sends a request.

**Tests.** `test_a_tool_keeps_a_referral_to_an_address_that_answers_only_later`, `test_a_tool_outlasts_an_outage_in_which_another_cluster_refers_it` and `test_a_client_passes_over_another_cluster_that_refers_it`.
