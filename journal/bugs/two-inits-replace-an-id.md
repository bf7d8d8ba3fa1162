# A slow `init` or first backup could replace the id of a store in use

State: fixed

Cost: on S3 servers other than Amazon's, a few more requests to make a store, and 2.3 s on a MinIO with several drives. An `init` or a `restore` that is killed or loses the store between its bid and its id leaves a bid that an operator must remove.

**Found by** a model of the log, after which it became an assumption.

**How it shows.** Two commands find a store empty. One's create of the id is held up, and lands while MinIO's drives hide the other's id, so it replaces that. Every checksum covers the id.
Behind a proxy that drops the create's condition, both `init`s reported a cluster, and after two first backups the next failed with `CORRUPT`.

**Cause.** Commands of one purpose shared the lock `probes/claim`, so create-if-absent was the only guard between them.

**Fix.** Each writes a bid under a name of its own, and then lists the bids. It sends the id only if its own is listed, no other is, and no drive is reported away. Otherwise it withdraws, and tries again for 15 s.

A later command could have finished a dead bidder's work with the same id. But the bidder may be only slow, and its first root, which has other latches and settings, could then replace theirs.

A tester of that fix found that one 503 failed the command, and that an outage left a bid which stopped every later backup. A command now bids again after a failure, and keeps trying to withdraw, for 15 s each.
No patience outlasts every outage, so a bid also names its id, and a first backup takes up the id of a backup's bid that it finds. Bids for one id are no rivals. That is safe for a backup, whose id holds nothing else,
and whose first root never was under the bid. Two that both leave bids, for different ids, still need an operator.

Drives that hide a bid and are not reported away can still do harm. An empty store has no object that could prove anything by being present.

**Tests.** `test_no_store_is_made_on_a_doubtful_listing`, `test_a_slow_init_replaces_no_cluster`, `test_a_slow_first_backup_replaces_no_backup_store`, `test_a_first_backup_goes_on_from_one_that_lost_the_store` and `test_an_init_bids_again_after_a_failure`.
