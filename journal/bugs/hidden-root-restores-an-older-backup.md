# With MinIO's drives away in turn, `restore` gave an older backup as the latest

State: fixed, unless the backup that stopped was run with 0.3.0 or earlier, after one of this release

Cost: one more create and delete for each backup to MinIO. A backup fails if the store hides the one before it. Each root takes about seven more small requests. After a backup that stopped as it committed, or one of an earlier release, `backup` and `restore --at LATEST` wait 2.3 s, and fail while a drive is away

A model-made test of backups found it, on five drives with never more than two away. A backup's sweep did not see its predecessor's manifest in a listing.
Later the store hid the new root. The older backup then looked whole and newest: `restore` gave it, and the next `backup` replaced the hidden root.

Only the lack of its manifest shows that a root is out of date. So a backup now reads its predecessor's manifest just before it commits, and erases it by name before it
reports success. A missing object in such a store gives `UNAVAILABLE`, where it gave `CORRUPT`.

In the finder's script, the backup that straddles the change of drives now fails with `UNAVAILABLE`.

The first attempt only deleted the manifest. But in a trial MinIO answered a delete of 20 hidden objects with success, and all 20 came back. So the backup
now creates a stand-in under that name, which succeeds only if the manifest is gone or is replaced by it, and then deletes that.

**That fix fell short.** A model-made test of the tools killed a backup between its root and that erasure, with two of five drives away. Once two others had left, `restore` gave the older backup with exit code 0, and the next `backup` replaced the newer.

The sign must come before the root, and must be an erasure, since anything that is written can be hidden with the root. The manifest itself is still needed then. So each manifest now has a voucher, an empty object that is
erased before the next root is written. A root with its voucher is the newest. One without is believed only between clean reports of the drives.

| Rejected | Why |
| --- | --- |
| Only the report of the drives, which was built first | `restore` had no `LATEST` whenever a drive was away, and `backup` would have had to make none. |
| Let `--list` and `verify` erase the older manifest, on paper | They only read, and nobody need run them in time. |

Earlier releases erase no voucher, so one of theirs that stops after its root leaves no sign.

Tests: `test_a_hidden_root_does_not_bring_back_the_backup_before` in `tests/e2e/backup/test_backup_races.py`, and on five real drives `test_a_backup_that_stopped_after_its_root_is_not_passed_over` in `tests/e2e/backup/test_absent_drives.py`.
