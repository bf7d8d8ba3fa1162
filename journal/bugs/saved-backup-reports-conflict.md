# A backup that was saved said that another had finished first

State: fixed

Cost: none

**Found by** a model-made load of backups, once: two at once both exited with 1, and both were listed. The other's error was [that of a step](backup-step-runs-without-reserve.md).

**Cause.** After its root, a backup checks that it is still the newest. A second backup that had begun from that root, and written its own, was taken for a rival.

**Fix.** If a later checkpoint has the backup, it succeeds.

**Test.** `test_a_backup_succeeds_if_another_builds_on_it_at_once`.
