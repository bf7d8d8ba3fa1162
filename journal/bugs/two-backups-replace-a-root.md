# Two backups at once could destroy their store on MinIO

State: fixed

Cost: about 20 more small requests for each root of a backup, with three readings of its manifest, and one more root after a race

The guarantees admitted it as an assumption. MinIO can let a create replace an object while its drives fail. Two backups then both won one root, and each
swept what the other had uploaded. No backup in the store could be restored.

A backup's manifest has a name of its own, so it now serves as a bid. A backup saves it, checks that its starting root is still the newest, writes its
root, and then lists the manifests. Each of two rivals writes before it looks, so one sees the other. One that sees the rival's root writes none. One that
sees the rival's manifest deletes nothing, and commits again under the next number, which hides the contested root whoever ends up with it.

Waiting for the rival would not do, since it may be dead. Only skipping the sweep would keep the store whole, but could lose a backup that had been reported.

A store that replaces the root and also hides the rival's manifest from that one listing can still be damaged.

Test: `test_two_backups_at_once_spare_a_store_whose_creates_replace` in `tests/e2e/backup/test_backup_races.py`.
