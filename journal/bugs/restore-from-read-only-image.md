# A backup in a squashfs image could not be restored

State: fixed

Cost: none

The independent review of disks and their faults found it.
A durable get syncs the object's folder, and squashfs has no sync. A store on a read-only file system whose sync gives `EINVAL` now skips it.

Test: `test_a_backup_is_restored_from_a_read_only_image` in `tests/e2e/backup/test_naming_stores.py`, which needs root.
