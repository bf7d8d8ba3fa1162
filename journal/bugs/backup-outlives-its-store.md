# A backup that outlived its store destroyed the next one's

State: fixed

Cost: One more get for each object that a backup or a restore writes.

The independent review of backups found it.
A backup was paused, its store was emptied, and a new backup was made there. The first then wrote a root that hid the new
one's, swept away its objects, and exited with 0. It had read the store's id only at its start.

Backups and restores now write through `OwnedStore`, as nodes do. It reads the id back around each create and before each delete,
and takes back a root that has landed in another store. A backup that is killed just between such a root and its removal leaves the
root behind, where it is [passed over](late-root-spoils-the-next-backup-store.md).

Test: `test_a_backup_that_outlives_its_store_spares_the_next` in `tests/e2e/backup/test_backup_races.py` holds up a table, or the root itself.
