# Backups kept getting `FULL` in a store that was under half full

State: fixed, at [the second attempt](backup-step-runs-without-reserve.md)

Cost: a backup store holds 64 KiB of filler, and up to four times its manifest

A model-made test of backups found two ways, beside [the known one](full-backup-store-stays-full.md).

| Trigger | Cause | Fix |
| --- | --- | --- |
| A backup is killed, and another program takes the disk's last free block | Deleting the leftovers takes a manifest and a root first, and a backup store had no reserve | It keeps a piece of filler, and gives it up for that root |
| Half of the rows change, with 2.4 times the room that the store uses | The old tables, the new run and the merge's output all took room at once | A root for each step, as for the known one |

**Tests.** The last two in `tests/e2e/backup/test_backup_garbage.py`.
