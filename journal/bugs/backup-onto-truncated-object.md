# Backups built on a blob that was cut short

State: fixed

Cost: none

The independent review of backups found it.
With one blob cut short, backups went on exiting with 0, and none could be restored. The check before a backup compared only
the listing's names with the manifest. It now compares the sizes too, which takes no further request. Damage that keeps the size
is for `verify` to find.

Test: `test_backup_names_an_object_that_was_cut_short` in `tests/e2e/durability/test_lost_objects.py`.
