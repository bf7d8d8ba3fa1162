# A copy at the original's address became a second cluster

State: fixed

Cost: a store that is put back from a copy of its objects, or copied to a new volume at the same path, needs one `varve takeover --store-has-moved`

**Found by** a [model-made review](../review-of-the-loss-fixes.md).

**How it showed.** Two containers had the same host name, and each had its own volume at the same path. The second volume was a `cp -a` of the first.
Both nodes led and inserted the same key. The copy's backup job then took the backup store, and the real cluster's was refused.

**Cause.** A copy had to differ from the logged place in both address and birth, so that [objects could be put back where they were](copy-of-store-joins-cluster.md).
But an address is only a name. Staging often has production's host names, paths and endpoint.

**Fix.** Birth alone decides: the inode or the date of the object `cluster`. Nodes that reach one store by different addresses already relied on that.
It stayed the same when MinIO healed a replaced drive. The address is still logged, since 0.4.0 compares it.

**Test.** `test_node_on_a_copy_at_the_same_address_does_not_lead` in `tests/e2e/durability/test_own_store.py`.
