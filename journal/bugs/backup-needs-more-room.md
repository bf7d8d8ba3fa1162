# Backups can keep getting `FULL` in a store that is under half full

State: open

Cost: none yet

A model-made test of backups found two ways, beside [the known one](full-backup-store-stays-full.md). Nothing is lost, and more room cures both. No fix has been tried.

| Trigger | Cause | What to try |
| --- | --- | --- |
| A backup is killed, and another program takes the disk's last free block | Deleting the leftovers takes a manifest and a root first, and a backup store has no reserve | Keep a small object, to give up for that root |
| Half of the rows change, with 2.4 times the room that the store uses | The old tables, the new run and the merge's output all take room at once, which is up to three times | Delete each step's inputs that no root has named |

The manual promised that twice the room is enough. It now adds the size of the changes, which is advice and no fix.

**Tests.** The last two in `tests/e2e/backup/test_backup_garbage.py` are expected to fail.
