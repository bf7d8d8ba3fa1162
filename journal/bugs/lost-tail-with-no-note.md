# A directory that loses its last records is served in silence

State: fixed, but for the last second, and for a store that is put back whole

Cost: in a directory or on Amazon's S3, a listing, a create and a delete each second; accepting a loss takes one more `rm`

**Found by** the review of known bugs.

**How it shows.** The log's last records are removed while no node runs. A new node, or one with no cache directory, then serves the values from before them.

**Cause.** Nothing else in a directory says how long the log was. The only witness is [each node's note](k5-lost-log-tail-is-silent.md), which trails by up to 100 ms.

**Fix.** [A review](../review-of-later-proofs.md) saw that the argument below covers only a store that is put back whole. Once a second, the leader now replaces an empty object in `reached/`, whose name is that of
its last confirmed batch. A starting node judges it as it does its own note. No commit waits for it. It is not renewed in a full store, where it would take an inode that was freed for the log.

**Why no fix can exist for the rest.** Put the whole store back to how it was before those records, and start a node with an empty disk. All that it can read is, byte for byte, what it would read had the
leader been killed at that moment. There it must serve, so here it does too. Marks in a directory would catch the last second too, for a second sync in each commit. They would bring no write back, and were not built.

**Marks do not always tell either.** A leader deletes a mark whose write it has sent twice. If a directory copy of a MinIO store lacks its last record, and that record's mark was one of those, `verify` passes.
It was seen once, with that write delayed by 0.6 s, and has no test of its own.

**Tests.** `test_new_node_refuses_a_shortened_log_until_the_loss_is_accepted`. `test_new_node_serves_no_old_value_if_the_last_moment_is_lost` is expected to fail.
