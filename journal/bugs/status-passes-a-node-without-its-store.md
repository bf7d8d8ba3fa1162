# `status` and `/readyz` passed a follower that had lost the store

State: fixed

Cost: such a follower leaves its balancer, even if its caches hold all that its clients read

**Found by** a model-made test of the operator's tools.

**How it showed.** One follower's packets to MinIO were dropped. Up to 11 of its 30 uncached reads got `UNAVAILABLE`, while
`status` exited with 0, `/readyz` gave 200 and `varve_store` was `ok`.

**Cause.** All three went by the log, which the leader pushes. None looked at the node's own requests to the store.

**Fix.** Every node already reads the store's id once a second. `StoreReach` counts the time in which that fails or hangs
*while the log goes on*. After 5 s, `varve_store` is `unreachable`, `/readyz` says `store unreachable`, and `status` names the node.

The failed reading alone would not do. In an outage that all nodes share, it would empty the balancer during the 30 s
for which deputies keep reads going. In such an outage the log stands still, so nothing is counted. A leader is never counted.

**What it does not see.** A store that gives a node the id, but refuses it tables or blobs.

**Tests.** `test_a_follower_that_alone_has_lost_the_store_is_not_ready` and `test_an_outage_that_all_share_singles_out_no_node`,
in `tests/e2e/operating/test_health.py`.
