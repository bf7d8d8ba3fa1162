# With MinIO's drives away in turn, `restore` gave an older backup as the latest

State: fixed. Release 0.3.0 refuses a backup store once that has a backup in format 4 ([Old releases](../old-releases.md)).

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

**Backups by 0.3.0.** The voucher first lay under `probes/`, which 0.3.0 ignores, so one of its backups that stopped after its root left no sign. But 0.3.0 sweeps before it writes anything, and fails if it cannot.
So the voucher now has the name of a spent delta, which that sweep deletes and this release's spares. On five real drives, with the real 0.3.0, `restore` gave the older backup before this change, and fails with `UNAVAILABLE` after it.
Release 0.2.0 refuses a store once this one has written a root there.

**What is left.** 0.3.0 deletes only what it can list. If drives change just before a voucher is written and again just after, they can later hide it alone. What is visible after 0.3.0's backup is then the same as if that had never run,
so the only cure is the first one in the table.

Tests: `test_a_hidden_root_does_not_bring_back_the_backup_before` in `tests/e2e/backup/test_backup_races.py`, and on five real drives `test_a_backup_that_stopped_after_its_root_is_not_passed_over` in `tests/e2e/backup/test_absent_drives.py`.
For 0.3.0, `tests/e2e/backup/test_mixed_releases.py`, whose second case is expected to fail, and `tests/e2e/try_old_backup.py`, which needs its program.
