# In a full store on MinIO, a lower `--keep` dropped backups and made no new one

State: fixed

Cost: such a backup can take half an hour with MinIO's defaults, and holds its pin meanwhile. One that can never fit fails 7 minutes later than it did

**Found by** a model-made test of the tools. On one drive, `--keep 2` dropped four of six backups and failed with `FULL`. Then `--keep 1` dropped another, and failed too.

**Cause.** MinIO moves what is deleted to a trash, which it empties every 5 minutes, or at once only if the drive is over 95% full. That held 40 of the 100 MB. An upload waited 5 s for room.

**Fix.** On MinIO, a backup with a lower `--keep` repeats its steps and its upload every 15 s, until 7 minutes have passed since its last step.
Each step fills the trash again. With the trash emptied every minute, the finder's script took 285 s on one drive and 353 s on three.

**What lost,** on paper. MinIO's forced delete skips the trash, but it removes a whole prefix, and is not part of S3. To have every full backup wait would delay the advice to lower `--keep`.

**Test.** `test_a_lower_keep_waits_for_minio_to_empty_its_trash` in `tests/e2e/space/test_full_backup_store.py`.
