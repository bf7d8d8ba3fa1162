# With MinIO's drives away in turn, `restore` gave an older backup as the latest

State: fixed

Cost: one more create and delete for each backup to MinIO. A backup fails if the store hides the one before it

A model-made test of backups found it, on five drives with never more than two away. A backup's sweep did not see its predecessor's manifest in a listing.
Later the store hid the new root. The older backup then looked whole and newest: `restore` gave it, and the next `backup` replaced the hidden root.

Only the lack of its manifest shows that a root is out of date. So a backup now reads its predecessor's manifest just before it commits, and erases it by name before it
reports success. A missing object in such a store gives `UNAVAILABLE`, where it gave `CORRUPT`.

In the finder's script, the backup that straddles the change of drives now fails with `UNAVAILABLE`.

The first attempt only deleted the manifest. But in a trial MinIO answered a delete of 20 hidden objects with success, and all 20 came back. So the backup
now creates a stand-in under that name, which succeeds only if the manifest is gone or is replaced by it, and then deletes that.

Test: `test_a_hidden_root_does_not_bring_back_the_backup_before` in `tests/e2e/backup/test_backup_races.py`.
