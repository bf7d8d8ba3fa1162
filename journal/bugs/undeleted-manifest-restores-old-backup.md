# After a failed delete, a lost root made `restore` give an older backup

State: fixed before its release

Cost: backups fail while an older manifest cannot be deleted

**Found by** a model-made test of [the fix for failed deletes](failed-delete-fails-a-backup.md).

**Cause.** That fix took an old manifest for mere garbage. But its absence is the only sign that a later root is missing.

**Fix.** A manifest that stays fails the backup again, and the message names it. Other garbage still does not.

**Test.** `test_no_backup_succeeds_while_an_older_manifest_stays`. The earlier fix's test now holds a blob in place, where it held the manifest.
