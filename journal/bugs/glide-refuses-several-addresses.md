# Valkey GLIDE cannot be given several nodes' addresses

State: open

Cost: none

**Found by** a model-made test of the clients, with GLIDE 2.6.2. It says that there is more than one primary. One address works, and so does a balancer's.

**Cause.** Every node takes writes, and so says `role:master`.

**Considered.** Followers could call themselves replicas. But tools and balancers' checks that look for a master would then leave them out, which breaks setups that work today. It was not tried.

**No reply suits both uses.** GLIDE's `standalone_client.rs` asks each address by itself, and fails unless exactly one says `role:master`. A node cannot tell which other addresses its client has.
For A alone and B alone to work, both must say it, and then the list of both fails. To answer only GLIDE otherwise would break it behind a balancer, and that is the setup in which it survives a node's loss: it never changes its primary.

**Test.** `test_only_one_node_says_that_it_is_the_primary`, which is expected to fail.
