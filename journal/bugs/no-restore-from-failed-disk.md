# Backups cannot be read on a disk that an error has made read-only

State: fixed

Cost: none

**Found by** a model-made test of backups.

**How it shows.** A write fails after a finished backup, and ext4 turns read-only. Every file can be read, but `verify`, `restore` and `restore --list` fail with "cannot sync". A plain copy of the folder restores.

**Cause.** These commands ask for durable gets, which sync the folder. Only a read-only image, whose sync gives `EINVAL`, is spared.

**Fix.** A command that only reads still asks for the sync, but goes on if it fails. It no longer marks or renews a file either.

**Test.** `test_backups_are_read_on_a_disk_that_an_error_has_made_read_only` in `tests/e2e/backup/test_damage_beside_the_rows.py`. A preloaded `fsync` stands for the disk.
