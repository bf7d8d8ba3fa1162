# One failed delete failed a backup that had counted, and every later one

State: fixed, but for an old manifest that cannot be deleted

Cost: none

A model-made test of backups made one old manifest undeletable. The backup exited with 1, though it had counted and had pushed out an older one. Later ones failed before they copied anything.

**Cause.** A backup returned the error of its sweeps, one of which follows its root.

**Fix.** A failed sweep is a warning. Only on a store that can hide objects, such as MinIO, must a backup still delete the manifest that it replaces.
If it cannot, it fails, and says that it is saved but may not count.

**Test.** `test_garbage_that_cannot_be_deleted_fails_no_backup` in `tests/e2e/backup/test_backup_garbage.py`.

That let [a worse bug](undeleted-manifest-restores-old-backup.md) in, so for manifests it was undone.
